package skytile.coverage;

import java.util.List;
import skytile.wire.Tag;

/**
 * Keeps the gaps of a square's large blocks across starts, since finding them reads every visit. It
 * may lose them at any time. Calls block.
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
}
