package skytile.control;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import skytile.save.access.NodeReport;
import skytile.save.ledger.Ledger;
import skytile.world.Scheduler;

/**
 * What every node should hold by now: all that the ledger had some seconds ago. Nodes are measured
 * against this and not against their own knowledge, so one that has missed something is behind from
 * its first report, whatever the cause. Every voter keeps it, so a new leader knows at once. The
 * control thread owns it.
 */
final class Due {
  private record Seen(long nanos, long filesLogged, long published) {}

  private final Scheduler loop;
  private final Duration grace;
  private final Deque<Seen> recent = new ArrayDeque<>();
  private long filesLogged;
  private long published;

  Due(Scheduler loop, Duration grace) {
    this.loop = loop;
    this.grace = grace;
  }

  /** Called at each tick. A ledger that an operator has cut back owes no more than it has. */
  void observe(Ledger ledger) {
    Seen now = new Seen(loop.nanoTime(), ledger.custody().filesLogged(), ledger.lastPublished());
    recent.add(now);
    while (now.nanos() - recent.getFirst().nanos() >= grace.toNanos()) {
      Seen old = recent.removeFirst();
      filesLogged = old.filesLogged();
      published = old.published();
    }
    filesLogged = Math.min(filesLogged, now.filesLogged());
    published = Math.min(published, now.published());
  }

  boolean isMetBy(NodeReport.Files files) {
    return files.firstMissing() == 0 || files.firstMissing() > filesLogged;
  }

  boolean isMetBy(NodeReport.Replica replica) {
    return replica.current() && replica.applied() >= published;
  }
}
