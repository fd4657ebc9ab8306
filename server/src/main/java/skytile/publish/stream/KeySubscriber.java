package skytile.publish.stream;

import skytile.owner.AlertKeys;
import skytile.publish.chunk.ChunkBytes;

/** A subscriber that is told which alerts it would get, and for which none is built. */
public interface KeySubscriber extends Subscriber {
  /** Gives consecutive alerts of one exposure, at least one. */
  void take(AlertKeys alerts, int from, int to);

  @Override
  default int take(ChunkBytes alerts, int from, int to) {
    throw new UnsupportedOperationException("this subscriber takes only keys");
  }
}
