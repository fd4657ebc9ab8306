package skytile.save.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RegisterView;
import skytile.save.ledger.StoredHistory;
import skytile.save.log.MustRestart;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * Restarts a node that remembers exposures which the log has lost, and stops one whose disk holds
 * them. Its tiles would propose objects that no longer exist, and serve old alerts under ids that
 * are used again.
 *
 * <p>A node compares its history with a quorum read when it starts, when the term changes and when
 * the watermarks fall back. After a start, and in a new epoch, it makes and answers no calls until
 * that check has passed. Calls pass only within one epoch, so a node that has not heard of the new
 * one is fenced off too.
 *
 * <p>A new leader that knew the current {@linkplain Epochs epoch} keeps it: it was running
 * throughout, so it would have noticed a loss. A leader that knew none, or that follows a go-on,
 * begins a new epoch. The control thread owns this, but any thread may ask for the epoch.
 */
public final class HistoryCheck {
  /** Asks the leader whether it has decided all these exposures. */
  public record Confirm(Lineage known, StoredHistory stored) implements Request<Confirmed> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }

    public CompletableFuture<Boolean> fits(RegisterView register) {
      return register.continues(known).thenCombine(stored.fits(register), Boolean::logicalAnd);
    }

    /** The last exposure that the asker holds or knows of. */
    public long furthest() {
      return Math.max(known.exposureId(), stored.furthest());
    }
  }

  /** Asks a node what it would have a new leader confirm. */
  public record Recall() implements Request<Confirm> {
    @Override
    public boolean crossesEpochs() {
      return true;
    }
  }

  /** The answer, after a quorum read. */
  public record Confirmed(boolean continues, long term, Lineage decided) {}

  private final Scheduler loop;
  private final Peers peers;
  private final Heartbeat heartbeat;
  private final LedgerStateMachine stateMachine;
  private final DecidedExposures decided;
  private final StoredHistory atStart;
  private final RegisterFollower register;
  private final int random;
  private final Set<Integer> awaited = new HashSet<>();
  private long confirmedTerm;
  private long heardDecided;

  public HistoryCheck(
      World world,
      Peers peers,
      Heartbeat heartbeat,
      LedgerStateMachine stateMachine,
      DecidedExposures decided,
      StoredHistory atStart,
      RegisterFollower register) {
    this.register = register;
    this.atStart = atStart;
    this.loop = world.loop();
    this.random = world.random().nextInt();
    this.peers = peers;
    this.heartbeat = heartbeat;
    this.stateMachine = stateMachine;
    this.decided = decided;
    peers.keepWithin(this::epoch);
    peers.handleOnLoop(Confirm.class, ask -> stateMachine.whenCurrent(() -> answer(ask)));
    peers.handleOnLoop(Recall.class, _ -> completedFuture(question()));
    heartbeat.onAnswer(this::check);
  }

  /** The term that this node announces as the leader, or 0. */
  public long announcedTerm() {
    long term = stateMachine.term();
    if (term == 0) {
      return 0;
    }
    term = Epochs.afterCuts(term, stateMachine.cuts());
    int heard = heartbeat.epoch();
    boolean goesOn = heard != Peers.UNSURE && Epochs.mayHold(heard, term);
    return Epochs.announced(goesOn ? heard : Epochs.begun(term, random), term);
  }

  private int epoch() {
    int heard = heartbeat.epoch();
    long announced = announcedTerm();
    return announced == 0 || Epochs.of(announced) == heard ? heard : Peers.UNSURE;
  }

  private CompletableFuture<Confirmed> answer(Confirm ask) {
    Ledger ledger = stateMachine.ledger();
    long term = announcedTerm();
    Lineage decided = ledger.register().lineage(ledger.lastDecided());
    return ask.fits(stateMachine.register()).thenApply(fits -> new Confirmed(fits, term, decided));
  }

  private Confirm question() {
    return new Confirm(
        decided.lineage(),
        decided.isKnown()
            ? StoredHistory.NONE
            : register.end().map(atStart::completedBy).orElse(atStart));
  }

  private void check() {
    if (heartbeat.watermarks().lastDecided() < heardDecided) {
      confirmedTerm = 0;
    }
    heardDecided = heartbeat.watermarks().lastDecided();
    int leader = heartbeat.leader();
    if (heartbeat.term() != confirmedTerm
        && !question().stored().isPartial()
        && awaited.add(leader)) {
      Confirm ask = question();
      Futures.listen(
          loop,
          peers.call(leader, ask, Timeouts.ANSWER),
          reply -> {
            awaited.remove(leader);
            confirmed(ask, reply);
          },
          _ -> awaited.remove(leader));
    }
  }

  /** Why a node stops whose shards or memory reach this exposure in another history. */
  public static BadInput lost(long exposureId) {
    return new BadInput(
        ("this node holds exposures, up to %s, that the log has lost, or it was loaded with other"
                + " exposures than the cluster was founded with. Bring back the newer log, or send"
                + " the same exposures to the other nodes again, and then start it. Or move its"
                + " 'shards' folder away, and it will copy them from its peers.")
            .formatted(exposureId));
  }

  private void confirmed(Confirm ask, Confirmed reply) {
    if (!reply.continues()) {
      throw decided.isKnown()
          ? new MustRestart(
              "this node has heard of exposures, up to "
                  + ask.furthest()
                  + ", that the log has lost")
          : lost(ask.furthest());
    }
    int newEpoch = Epochs.of(reply.term());
    // What the node has learnt since it asked may be from the old epoch, so it must ask again.
    if (reply.term() != 0
        && (newEpoch == heartbeat.epoch() || decided.lineage().equals(ask.known()))) {
      heartbeat.enter(newEpoch);
      confirmedTerm = reply.term();
      if (!decided.isKnown()) {
        decided.begin(reply.decided());
      }
    }
  }
}
