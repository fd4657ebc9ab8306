package skytile.coverage;

import java.util.List;
import skytile.wire.Tag;

/**
 * Keeps the gaps of a square's large blocks across starts, and its {@link NoLimitRanges}, since
 * finding them reads every visit. It may lose them at any time. Calls block.
 */
public interface GapStore {
  GapStore NONE =
      new GapStore() {
        @Override
        public List<Kept> read(String square) {
          return List.of();
        }

        @Override
        public void write(String square, long throughId, List<Kept> blocks) {}

        @Override
        public long[] readRanges(String square) {
          return new long[0];
        }

        @Override
        public void writeRanges(String square, long throughId, long[] packed) {}
      };

  /**
   * A block of a list of visits, and its gaps.
   *
   * @param shapes as {@link Gaps#pack} gives them
   */
  @Tag("GapsOfBlock")
  record Kept(long list, int level, int index, long lastId, long[] shapes) {}

  /** What was written, if the survey's exposures up to its {@code throughId} are still the same. */
  List<Kept> read(String square);

  /** Replaces a square's blocks. They hold no exposure after this id. */
  void write(String square, long throughId, List<Kept> blocks);

  /** As {@link #read}. */
  long[] readRanges(String square);

  /** As {@link #write}. */
  void writeRanges(String square, long throughId, long[] packed);
}
