package skytile.coverage;

import skytile.exposure.Coverage;
import skytile.exposure.Withdrawals;

/** Reads exposures' coverage, for one thread. It may block, and is quickest for close ids. */
public interface Coverages extends AutoCloseable {
  /** Of an exposure that has some. */
  Coverage of(long exposureId);

  /** The same, without the chips that the alerts of exposure {@code asOf} leave out. */
  default Coverage standing(long exposureId, Withdrawals withdrawals, long asOf) {
    Coverage all = of(exposureId);
    return withdrawals.touches(exposureId, asOf)
        ? all.without(chip -> withdrawals.has(exposureId, chip, asOf))
        : all;
  }

  @Override
  default void close() {}
}
