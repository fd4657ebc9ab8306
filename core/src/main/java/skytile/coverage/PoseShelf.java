package skytile.coverage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the poses that one index has no memory for, by their exposure's id. It may lose any of
 * them, but gives back only the very bytes that it was given. Calls block, on any thread.
 */
public interface PoseShelf {
  /** Of each: its camera, its slack, whether it has a warp, and 29 floats. */
  int BYTES = Long.BYTES + Double.BYTES + 1 + 29 * Float.BYTES;

  PoseShelf NONE =
      new PoseShelf() {
        @Override
        public void put(long exposureId, ByteBuffer pose) {}

        @Override
        public @Nullable ByteBuffer get(long exposureId) {
          return null;
        }
      };

  void put(long exposureId, ByteBuffer pose);

  @Nullable ByteBuffer get(long exposureId);
}
