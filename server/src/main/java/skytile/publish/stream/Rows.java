package skytile.publish.stream;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import skytile.owner.AlertKeys;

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

  /** Moves the first of them, at least one, to a chunk of their own that has a bounded cost. */
  Rows splitOff(long maxBytes) {
    AlertKeys keys = chunk.keys();
    BitSet first = new BitSet();
    long bytes = 0;
    for (int row = wanted.nextSetBit(0); row >= 0; row = wanted.nextSetBit(row + 1)) {
      bytes += keys.cost(row);
      if (bytes > maxBytes && !first.isEmpty()) {
        break;
      }
      first.set(row);
    }
    wanted.andNot(first);
    AlertKeys some = keys.select(first);
    return new Rows(new Chunk(some, chunk.recipe(), chunk.history()), some.all());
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
