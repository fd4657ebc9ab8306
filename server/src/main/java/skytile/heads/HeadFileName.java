package skytile.heads;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a file of the head log, which says all that choosing and pruning files needs. So a
 * start opens none.
 *
 * @param first no exposure in it is earlier
 * @param checksum of its directory, which tells the files of one exposure apart
 */
record HeadFileName(long first, long last, int night, long bytes, int checksum) {
  /** Of every file that the log may delete, drafts and those of other releases too. */
  static final String PREFIX = "heads-";

  /** A release that packs or works out heads otherwise takes the next number. */
  private static final String FORMAT = PREFIX + "2";

  private static final Pattern NAME =
      Pattern.compile(
          FORMAT + "_(\\d{1,18})_(\\d{1,18})_(-?\\d{1,9})_(\\d{1,18})_(\\p{XDigit}{8})");

  static Optional<HeadFileName> parse(String name) {
    return Optional.of(NAME.matcher(name)).filter(Matcher::matches).map(HeadFileName::of);
  }

  private static HeadFileName of(Matcher name) {
    return new HeadFileName(
        Long.parseLong(name.group(1)),
        Long.parseLong(name.group(2)),
        Integer.parseInt(name.group(3)),
        Long.parseLong(name.group(4)),
        Integer.parseUnsignedInt(name.group(5), 16));
  }

  @Override
  public String toString() {
    String sum = HexFormat.of().toHexDigits(checksum);
    return FORMAT + "_" + first + "_" + last + "_" + night + "_" + bytes + "_" + sum;
  }
}
