package skytile.peer;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Connections that share out work which is sorted by place, each with a thread. */
final class Database implements AutoCloseable {
  interface Work {
    void on(DatabaseSession session, int from, int to) throws SQLException, IOException;
  }

  private final List<DatabaseSession> sessions;
  private final ExecutorService threads;

  Database(Postgres postgres, int connections, int spanBytes) throws SQLException {
    this(new ArrayList<>(), Executors.newFixedThreadPool(connections));
    for (int i = 0; i < connections; i++) {
      sessions.add(new DatabaseSession(postgres.connect(), spanBytes));
    }
  }

  private Database(List<DatabaseSession> sessions, ExecutorService threads) {
    this.sessions = sessions;
    this.threads = threads;
  }

  /** One share of the connections, which are still this one's to close. */
  Database lane(int index, int of) {
    return new Database(
        sessions.subList(sessions.size() * index / of, sessions.size() * (index + 1) / of),
        threads);
  }

  DatabaseSession any() {
    return sessions.getFirst();
  }

  /**
   * Each connection takes one run of the items, a chunk at a time. So it has the same patch of sky
   * at each visit, and its process has those pages of the shared buffers mapped already.
   */
  void share(int items, int chunk, Work work) throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (DatabaseSession session : sessions) {
      int start = (int) ((long) items * tasks.size() / sessions.size());
      int end = (int) ((long) items * (tasks.size() + 1) / sessions.size());
      tasks.add(
          () -> {
            for (int from = start; from < end; from += chunk) {
              work.on(session, from, Math.min(end, from + chunk));
            }
            return true;
          });
    }
    for (Future<Boolean> task : threads.invokeAll(tasks)) {
      task.get();
    }
  }

  @Override
  public void close() throws SQLException {
    threads.close();
    for (DatabaseSession session : sessions) {
      session.close();
    }
  }
}
