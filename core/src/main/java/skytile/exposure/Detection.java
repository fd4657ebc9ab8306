package skytile.exposure;

import skytile.sky.Position;
import skytile.world.BadInput;

/**
 * One valid row of an exposure, and the checks of each value.
 *
 * @param chip or {@link RowBatch#UNSTATED_CHIP}
 * @param source or {@link RowBatch#NO_SOURCE}
 * @param extras of one row
 */
public record Detection(
    int chip,
    int source,
    double ra,
    double dec,
    float flux,
    float fluxErr,
    int flags,
    Extras extras) {
  /** One without extras. */
  public Detection(
      int chip, int source, double ra, double dec, float flux, float fluxErr, int flags) {
    this(chip, source, ra, dec, flux, fluxErr, flags, Extras.NONE);
  }

  public Detection onChip(int other) {
    return new Detection(other, source, ra, dec, flux, fluxErr, flags, extras);
  }

  public static int checkChip(long chip) {
    return (int) within(chip, Ids.MAX_CHIP);
  }

  public static int checkSource(long source) {
    return (int) within(source, Ids.MAX_SOURCE);
  }

  public static int checkFlags(long unsigned) {
    return (int) within(unsigned, 0xffff_ffffL);
  }

  /**
   * Wraps the angle into [0, 360), and keeps every bit of one that is there already. One that is
   * more than a turn outside is no angle, but a marker such as -999.
   */
  public static double checkRa(double degrees) {
    if (finite(degrees) < -360 || degrees > 720) {
      throw new BadInput(degrees + " is not within -360 to 720 degrees");
    }
    return Position.wrapRa(degrees);
  }

  public static double checkDec(double degrees) {
    if (Math.abs(finite(degrees)) > 90) {
      throw new BadInput(degrees + " is not within -90 to 90 degrees");
    }
    return degrees;
  }

  /** Checks a flux or its error. Every NaN becomes the same one. */
  public static float checkFlux(double nanojanskys) {
    float flux = (float) nanojanskys;
    if (Float.isInfinite(flux)) {
      throw new BadInput(
          nanojanskys + " is not a finite 32-bit float; leave an unmeasured value empty or NaN");
    }
    return Float.isNaN(flux) ? Float.NaN : flux;
  }

  private static double finite(double degrees) {
    if (!Double.isFinite(degrees)) {
      String found = Double.isNaN(degrees) ? "an empty value or NaN" : String.valueOf(degrees);
      throw new BadInput("a position must be a finite number of degrees, not " + found);
    }
    return degrees;
  }

  private static long within(long value, long max) {
    if (value < 0 || value > max) {
      throw new BadInput(value + " is not within 0 to " + max);
    }
    return value;
  }
}
