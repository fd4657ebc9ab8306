package skytile.exposure;

import java.util.List;
import skytile.world.BadInput;

/**
 * An exposure's metadata: all but its rows.
 *
 * @param missingChips those whose rows never came, rising. They give no limits
 */
public record Heading(long id, double mjd, Band band, List<Integer> missingChips) {
  public Heading {
    if (id < 1 || id > Ids.MAX_EXPOSURE) {
      throw new BadInput("exposureId " + id + " is not within 1 to " + Ids.MAX_EXPOSURE);
    }
    checkMjd(mjd);
    missingChips = missingChips.stream().map(Detection::checkChip).distinct().sorted().toList();
  }

  public Heading(long id, double mjd, Band band) {
    this(id, mjd, band, List.of());
  }

  public static double checkMjd(double mjd) {
    if (!(mjd >= 15_000 && mjd < 100_000)) {
      throw new BadInput(
          "mjd must be a Modified Julian Date from 15000 to below 100000, not " + mjd);
    }
    return mjd;
  }
}
