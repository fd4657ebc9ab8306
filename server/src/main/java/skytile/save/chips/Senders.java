package skytile.save.chips;

import java.util.List;
import java.util.Optional;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Timeouts;
import skytile.save.chips.ChipRequests.KnownSenders;
import skytile.save.ledger.LedgerStateMachine;
import skytile.world.Scheduler;

/**
 * Whom a deadline waits for, carried from one leader to the next: the {@link Watchers}, and the
 * other senders of a coverage. The control thread owns it.
 */
final class Senders {
  final Watchers watchers;

  /** How many requests, other than watchers', brought the last exposure just a coverage. */
  int loneCoverages;

  private final Scheduler loop;
  private final LedgerStateMachine stateMachine;
  private final RosterCopy roster;
  private long term;
  private long askedNanos;
  private boolean areKnown;

  Senders(Scheduler loop, LedgerStateMachine stateMachine, RosterCopy roster) {
    this.loop = loop;
    this.stateMachine = stateMachine;
    this.roster = roster;
    watchers = new Watchers(loop);
  }

  /** Whether this leader has learnt of the last one's. Until then no deadline may pass. */
  boolean areKnown() {
    return areKnown;
  }

  /** To be called before and after anything that concerns them. */
  void review() {
    if (!stateMachine.leads()) {
      return;
    }
    List<Integer> voters = stateMachine.ledger().map().orElseThrow().voters();
    if (term != stateMachine.term()) {
      term = stateMachine.term();
      watchers.forgetAll();
      areKnown = false;
      inherit(voters);
    } else if (!areKnown && loop.hasPassed(Timeouts.LATE, askedNanos)) {
      inherit(voters);
    } else if (areKnown && stateMachine.ledger().has(FeatureLevel.CORRECTIONS)) {
      // What is sent again after a fork does not show that the survey does without anybody.
      if (!stateMachine.ledger().timelines().awaitsReopen()) {
        watchers.review(stateMachine.ledger().register().last());
      }
      roster.share(term, current(), voters);
    }
  }

  /** Empty unless this node leads, and has learnt of the last leader's. */
  Optional<KnownSenders> copy() {
    review();
    return Optional.of(current()).filter(_ -> stateMachine.leads() && areKnown);
  }

  private KnownSenders current() {
    return new KnownSenders(watchers.kept(), loneCoverages);
  }

  private void inherit(List<Integer> voters) {
    if (!stateMachine.ledger().has(FeatureLevel.CORRECTIONS)) {
      areKnown = true;
      return;
    }
    long askedInTerm = term;
    askedNanos = loop.nanoTime();
    roster.fetch(
        voters,
        theirs -> {
          if (term == askedInTerm && !areKnown) {
            areKnown = true;
            watchers.inherit(theirs.watchers());
            loneCoverages = theirs.loneCoverages();
            review();
          }
        });
  }
}
