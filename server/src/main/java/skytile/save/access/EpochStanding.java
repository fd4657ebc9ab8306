package skytile.save.access;

import skytile.cluster.Peers;
import skytile.world.Invariants;

/**
 * Where a node stands to the {@linkplain Epochs epochs}. The legal moves are:
 *
 * <pre>
 * UNSURE    -> CONFIRMED   a leader confirms that its log holds all that the node remembers
 * CONFIRMED -> SETTLED     a leader of that epoch gives its map
 * CONFIRMED -> CONFIRMED   a leader of another epoch confirms
 * SETTLED   -> CONFIRMED   the same
 * </pre>
 *
 * A node whose history is not confirmed stops, so no move leads back to unsure.
 */
record EpochStanding(Stage stage, int epoch) {
  enum Stage {
    /** Since the node's start, no leader has confirmed its history. */
    UNSURE,
    /** Its map may still be one that the log has lost. */
    CONFIRMED,
    /** It may exchange calls with the epoch's other nodes. */
    SETTLED
  }

  static final EpochStanding AT_START = new EpochStanding(Stage.UNSURE, Peers.UNSURE);

  EpochStanding confirmed(int next) {
    Invariants.check(next != epoch, "a node enters an epoch that it is not in");
    return new EpochStanding(Stage.CONFIRMED, next);
  }

  EpochStanding settled() {
    Invariants.check(stage == Stage.CONFIRMED, "a node settles in an epoch that it has entered");
    return new EpochStanding(Stage.SETTLED, epoch);
  }

  boolean is(Stage wanted) {
    return stage == wanted;
  }

  /** Whether a leader that announces this term is of the node's epoch. */
  boolean includes(long announcedTerm) {
    return announcedTerm != 0 && Epochs.of(announcedTerm) == epoch;
  }

  /** The epoch that the node's calls carry, while the leader announces this term. */
  int forCalls(long announcedTerm) {
    return is(Stage.SETTLED) && includes(announcedTerm) ? epoch : Peers.UNSURE;
  }
}
