package skytile.exposure;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import skytile.world.BadInput;

/**
 * The valid rows of an exposure, and those that were left out.
 *
 * @param badRows the first {@link #MAX_LISTED} of them, in the order of the input
 * @param misfit why its coverage seems to be of another place, if it does
 * @param version2Coverage what version 2 saved of the same input, which kept more chips. It serves
 *     only to recognize such an exposure when it is sent again.
 * @param version3Coverage the same for version 3.0
 * @param chipsWithRows good or bad
 * @param givenCoverage for joining it to other chips of its exposure
 */
public record CheckedExposure(
    Exposure exposure,
    List<BadRow> badRows,
    int badRowCount,
    Optional<String> misfit,
    Coverage version2Coverage,
    Coverage version3Coverage,
    BitSet chipsWithRows,
    GivenCoverage givenCoverage) {
  public static final int MAX_LISTED = 1000;

  public BadInput misfitRefusal() {
    return new BadInput(
        misfit.orElseThrow()
            + ". If it leaves out most chips on purpose, add partialCoverage=true");
  }

  /** The exposure, unless a row was left out. */
  public Exposure whole() {
    if (badRowCount > 0) {
      String others = badRowCount == 1 ? "" : " (the first of " + badRowCount + " bad rows)";
      throw new BadInput(badRows.getFirst().message() + others);
    }
    return exposure;
  }
}
