package skytile.save.raft;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import skytile.save.log.MustRestart;
import skytile.save.log.ReplicatedLog.Listener;
import skytile.save.rejoin.LogPosition;

/**
 * Calls the listener, one call at a time. Ratis replays from its snapshot each time that it starts
 * within this process, and the listener sees none of that twice.
 */
final class ListenerCalls {
  private final Listener listener;
  private final Consumer<Throwable> stopNode;
  private LogPosition given = LogPosition.FOUNDING;
  private boolean leading;

  ListenerCalls(Listener listener, Consumer<Throwable> stopNode) {
    this.listener = listener;
    this.stopNode = stopNode;
  }

  synchronized void restore(LogSnapshot snapshot) {
    give(
        snapshot.position(), () -> listener.restore(snapshot.position().index(), snapshot.state()));
  }

  /** An empty entry is Raft's own, and is not passed on. */
  synchronized void apply(LogPosition at, ByteString entry) {
    give(
        at,
        () -> {
          if (!entry.isEmpty()) {
            listener.apply(at.index(), entry.toByteArray());
          }
        });
  }

  synchronized void committedJustNow(long index) {
    guarded(() -> listener.committedJustNow(index));
  }

  private void give(LogPosition at, Runnable call) {
    guarded(
        () -> {
          if (at.index() > given.index()) {
            call.run();
            given = at;
          } else if (at.term() > given.term()) {
            throw lostEntries();
          }
        });
  }

  /** Restarts the node, whose listener has been given entries that are no longer in the log. */
  void givenUp() {
    guarded(
        () -> {
          throw lostEntries();
        });
  }

  /** The whole log has been given up. */
  synchronized void allGivenUp() {
    if (!given.equals(LogPosition.FOUNDING)) {
      givenUp();
    }
  }

  private static MustRestart lostEntries() {
    return new MustRestart("the log went on without entries that this node had applied");
  }

  /** The lead is checked under the lock, because its loss is announced from another thread. */
  synchronized void leading(long term, BooleanSupplier stillLeads) {
    if (stillLeads.getAsBoolean()) {
      leading = true;
      guarded(() -> listener.leading(term));
    }
  }

  synchronized void following() {
    if (leading) {
      leading = false;
      guarded(listener::following);
    }
  }

  private void guarded(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException | Error bug) {
      stopNode.accept(bug);
      throw bug;
    }
  }
}
