package skytile.publish.offsets;

import java.math.BigDecimal;

/** What a client that holds offsets as doubles does to the high ones that release 5.0 began. */
public final class RoundedOffsets {
  /** A double holds every offset below it. */
  public static final long EXACT = 1L << 53;

  private RoundedOffsets() {}

  /**
   * The lowest offset that a client may have meant. That is this one, unless it is the value of a
   * double that stands for several, or that double's shortest digits.
   */
  public static long lowestMeant(long offset) {
    double held = (double) offset;
    boolean mayBeRounded =
        offset >= EXACT
            && (offset == (long) held || offset == BigDecimal.valueOf(held).longValue());
    // Where doubles lie 2 apart, adding 1 to a rounded offset rounds up once more.
    return mayBeRounded ? (long) held - Math.max(2, (long) Math.ulp(held) / 2) : offset;
  }
}
