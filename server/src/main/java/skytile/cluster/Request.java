package skytile.cluster;

import skytile.world.Network.Lane;

/**
 * A message that one node sends another. It is a public record with a tag of its own, and both it
 * and its reply {@code R} are made of what {@code Wire} can carry. Any request may arrive twice.
 */
public interface Request<R> {
  /** Whether it may pass between nodes that are not known to share one history. */
  default boolean crossesEpochs() {
    return false;
  }

  /** Whether it waits for news. Its answer then does not show that calls still reach that node. */
  default boolean isLongPoll() {
    return false;
  }

  /** The lane of the request and its reply. One whose reply may be large must name another. */
  default Lane lane() {
    return Lane.CONTROL;
  }

  /** A request in the lane of saving and deciding. */
  interface Saving<R> extends Request<R> {
    @Override
    default Lane lane() {
      return Lane.SAVING;
    }
  }

  /** A request in the lane of live delivery. */
  interface Live<R> extends Request<R> {
    @Override
    default Lane lane() {
      return Lane.DELIVERY;
    }
  }

  /** A request in the lane of look-ups, replays and copies. */
  interface Query<R> extends Request<R> {
    @Override
    default Lane lane() {
      return Lane.QUERIES;
    }
  }
}
