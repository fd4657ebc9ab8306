package skytile.exposure;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** One chip's rows of an exposure, which may be none, with a hash of them and its time and band. */
public record ChipRows(int chip, DetectionRows rows, ContentHash hash) {
  /** Those of each of these chips, in order. */
  public static List<ChipRows> of(Exposure exposure, BitSet chips) {
    return chips.stream().mapToObj(chip -> of(exposure, chip)).toList();
  }

  private static ChipRows of(Exposure whole, int chip) {
    int[] own = IntStream.range(start(whole, chip), start(whole, chip + 1)).toArray();
    DetectionRows rows = whole.rows().select(own);
    return new ChipRows(
        chip, rows, ContentHash.of(new Exposure(whole.id(), whole.mjd(), whole.band(), rows)));
  }

  private static int start(Exposure exposure, int chip) {
    int found = Arrays.binarySearch(exposure.keys(), Ids.key(chip, 0));
    return found >= 0 ? found : -found - 1;
  }

  public long bytes() {
    return (long) rows.size() * DetectionRows.CORE_BYTES + rows.extras().size();
  }
}
