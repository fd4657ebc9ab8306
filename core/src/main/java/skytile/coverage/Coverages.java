package skytile.coverage;

import skytile.exposure.Coverage;

/** Reads exposures' coverage, for one thread. It may block, and is quickest for close ids. */
public interface Coverages extends AutoCloseable {
  /** Of an exposure that has some. */
  Coverage of(long exposureId);

  @Override
  default void close() {}
}
