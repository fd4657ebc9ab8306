package skytile.world;

import java.util.concurrent.Executor;

/** Threads whose time is shared among clients. A plain {@link #execute} uses the node's share. */
public interface SharedPool extends Executor {
  /**
   * Runs tasks in one client's share, so that its backlog holds up no other client.
   *
   * @param client any value that names it. Equal values have one share
   */
  default Executor shareOf(Object client) {
    return this;
  }

  /** The same in a share that gets so many times the time of others. Each weight has its own. */
  default Executor shareOf(Object client, int weight) {
    return shareOf(client);
  }

  /**
   * Runs each task in a share of its own. It is for work that many clients wait for, which one
   * share among theirs would starve, and which is bounded in another way.
   */
  default Executor forMany() {
    return task -> shareOf(new Object()).execute(task);
  }

  /**
   * Runs tasks before all others. It is for the few short steps that every client waits for, one
   * after another, each of which would otherwise wait a whole round of the clients.
   */
  default Executor first() {
    return this;
  }
}
