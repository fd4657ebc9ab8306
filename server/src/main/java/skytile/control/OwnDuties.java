package skytile.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.Duties;
import skytile.cluster.Duty;
import skytile.cluster.LinkTrials;
import skytile.limit.MemoryShare;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;

/** The duties that a leader can judge at a glance. The control thread owns this. */
final class OwnDuties {
  private static final String STAY_IN_TOUCH = "stay in touch with a majority";
  private static final String DECIDE = "decide";
  private static final String KEEP_UP = "keep up";
  private static final String SEND = "send fast enough";
  private static final String PUBLISH = "publish";

  private final LedgerStateMachine stateMachine;
  private final Supplier<Optional<String>> tooDense;
  private final Duty inTouch;
  private final Duty fits;
  private final Duty keepsUp;
  private final Duty sends;
  private final Duty publishes;
  private long stalledAfter = -1;

  OwnDuties(
      Duties duties,
      LedgerStateMachine stateMachine,
      Supplier<CompletableFuture<Boolean>> reachesMajority,
      Supplier<Optional<String>> tooDense) {
    this.tooDense = tooDense;
    this.stateMachine = stateMachine;
    inTouch = duties.add(Duty.Kind.LEAD, STAY_IN_TOUCH, reachesMajority);
    fits = duties.add(Duty.Kind.LEAD, DECIDE, () -> completedFuture(lackOfMemory().isEmpty()));
    // It has no trial, since a voter that is behind is a better heir than none.
    keepsUp = duties.add(Duty.Kind.LEAD, KEEP_UP);
    sends = duties.add(Duty.Kind.LEAD, SEND);
    // It comes last, since any other that fails says more of the cause.
    publishes = duties.add(Duty.Kind.LEAD, PUBLISH);
  }

  /** Whether it may be unable to learn which node could do better. */
  static boolean isForTouch(Duty.Failure failure) {
    return failure.job().equals(STAY_IN_TOUCH);
  }

  /** Whether only a node that has caught up could do better. */
  static boolean isForLag(Duty.Failure failure) {
    return failure.job().equals(KEEP_UP);
  }

  /** Whether it may yet do as well as a node that is behind, which is then not worth a try. */
  static boolean isForStall(Duty.Failure failure) {
    return failure.job().equals(PUBLISH) || failure.job().equals(SEND);
  }

  /** Whether only a node with more memory could do better. */
  static boolean isForMemory(Duty.Failure failure) {
    return failure.job().equals(DECIDE);
  }

  /** On the leader, at each tick. */
  void judge(boolean isInTouchWithMajority, boolean isOutdone) {
    if (isOutdone) {
      keepsUp.failed("its files or shards are behind another voter's");
    } else {
      keepsUp.succeeded();
    }
    if (isInTouchWithMajority) {
      inTouch.succeeded();
    } else {
      inTouch.failed("calls between it and most voters get through one way at most");
    }
    lackOfMemory().ifPresentOrElse(fits::failed, fits::succeeded);
  }

  void published() {
    publishes.succeeded();
  }

  /** At each tick while {@link Headway} is overdue, and the shards are not to blame. */
  void stalled() {
    stalledAfter = stateMachine.ledger().lastPublished();
    publishes.overdue("an exposure has waited too long, though every shard has a live replica");
  }

  /** Whether this node has already run out of time for the exposure that is next. */
  boolean hasStalledHere() {
    return stalledAfter == stateMachine.ledger().lastPublished();
  }

  /** Takes the outcome of {@link LinkTrials#shortfall}. */
  void triedLink(Optional<Integer> shortfall) {
    shortfall
        .map(bytes -> bytes / LinkTrials.TIME.toMillis())
        .map("its peers get only %s kB/s from it, and more from each other"::formatted)
        .ifPresentOrElse(sends::overdue, sends::succeeded);
  }

  private Optional<String> lackOfMemory() {
    Ledger ledger = stateMachine.ledger();
    return ledger.held(ledger.lastDecided(), Long.MAX_VALUE, 1, 0).stream()
        .findFirst()
        .flatMap(next -> MemoryShare.tooLittleFor(next.exposure()))
        .or(tooDense);
  }
}
