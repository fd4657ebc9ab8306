package skytile.telescope;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.UploadReceipt;
import skytile.table.TimeScale;
import skytile.world.BadInput;

/**
 * An exposure that was saved, as {@link Receipts} knows it. The oldest logs have no hash of it, and
 * no receipt.
 *
 * @param units the survey's, if this sender had only some of its chips
 */
record Sent(
    String name,
    long id,
    double mjd,
    Optional<String> hash,
    List<Integer> missingChips,
    Optional<String> receipt,
    Optional<String> units) {
  private static final double ROUNDING_DAYS = SpooledExposure.SAME_TIME_DAYS / 1000;

  static String hashOf(Exposure exposure) {
    return textOf(ContentHash.of(exposure));
  }

  static String textOf(ContentHash hash) {
    return HexFormat.of().toHexDigits(hash.high()) + HexFormat.of().toHexDigits(hash.low());
  }

  /**
   * Whether one time in a file gives both of these, under two statements of its scale. The time of
   * an exposure that lacked chips may move by up to a second once those have come.
   */
  static boolean differAsScalesDo(double mjd, double savedMjd, List<Integer> savedWithout) {
    double slack = savedWithout.isEmpty() ? ROUNDING_DAYS : SpooledExposure.SAME_TIME_DAYS;
    double[] shifts =
        Stream.of(TimeScale.values())
            .filter(scale -> scale != TimeScale.UTC || mjd >= TimeScale.FIRST_LEAP_SECOND_ERA_MJD)
            .mapToDouble(scale -> scale.toTai(mjd) - mjd)
            .toArray();
    return Arrays.stream(shifts)
        .flatMap(now -> Arrays.stream(shifts).map(then -> mjd - now + then))
        .anyMatch(then -> Math.abs(then - savedMjd) < slack);
  }

  Sent with(Optional<String> given) {
    return new Sent(name, id, mjd, hash, missingChips, given, units);
  }

  Sent readUnder(String stated) {
    return new Sent(name, id, mjd, hash, missingChips, receipt, Optional.of(stated));
  }

  boolean isAt(double time) {
    return Math.abs(mjd - time) < SpooledExposure.SAME_TIME_DAYS;
  }

  boolean isAtInSomeScale(double time) {
    return differAsScalesDo(time, mjd, missingChips);
  }

  /** False if the receipts show that it was not saved straight after that one. */
  boolean mayFollow(Sent before) {
    return parsed().flatMap(own -> before.parsed().map(own::mayFollow)).orElse(true);
  }

  private Optional<UploadReceipt> parsed() {
    try {
      return receipt.map(text -> UploadReceipt.parse("receipt", text));
    } catch (BadInput ofALaterRelease) {
      return Optional.empty();
    }
  }
}
