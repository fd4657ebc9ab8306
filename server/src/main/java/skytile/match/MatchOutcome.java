package skytile.match;

/** What comes of a {@link MatchBatch}, unless its matcher fails. */
public sealed interface MatchOutcome permits MatchedBatch, MatchOutcome.HeldUp {
  /** That node has not given the additions of an earlier batch. */
  record HeldUp(int node, String why) implements MatchOutcome {}
}
