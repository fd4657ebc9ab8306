package skytile.publish.stream;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of a chunk, for one thread. If they are to be built by themselves, they are {@linkplain
 * #narrow narrowed} to a chunk of their own.
 */
final class Rows {
  Chunk chunk;
  BitSet wanted;

  /** What they were narrowed from, which nobody changes. */
  @Nullable Rows origin;

  Rows(Chunk chunk, BitSet wanted) {
    this.chunk = chunk;
    this.wanted = wanted;
  }

  /** Their share of the chunk's bytes. */
  double share() {
    return (double) chunk.keys().cost(wanted) / chunk.keys().cost(chunk.keys().all());
  }

  /** Returns the origin. */
  Rows narrow() {
    if (origin == null) {
      origin = new Rows(chunk, wanted);
      chunk = new Chunk(chunk.keys().select(wanted), chunk.recipe(), chunk.history());
      wanted = chunk.keys().all();
    }
    return origin;
  }
}
