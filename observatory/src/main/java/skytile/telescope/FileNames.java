package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigInteger;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.exposure.Ids;
import skytile.table.Field;

/**
 * What the names of files say, which is never whether an exposure is whole or next. Paths are made
 * by way of URIs, which keep a name's bytes in any locale.
 */
final class FileNames {
  static final String DONE = ".done";
  static final String SKIP = ".skip";
  static final String MISSING = ".missing";

  private static final Pattern TABLE =
      Pattern.compile(
          "(?i).*\\.(csv|tsv|ecsv|tbl|ipac|ldac|avro|fits?|vot|votable|xml|parquet|parq|pq)(\\.gz)?");
  private static final Pattern PACKED =
      Pattern.compile("(?is)(.*)\\.(bz2|xz|zst|lz4|zip|z|fz|tar|tgz|tar\\.gz)");
  private static final Pattern CHIP =
      Pattern.compile("(?i)(?<![a-z])(?:chip|ccd|det|detector)[-_=]?([0-9]+)");
  private static final Pattern VALUE =
      Pattern.compile("(?i)(?<![a-z])(exposureId|mjd|band)=([0-9]+(?:\\.[0-9]+)?|[a-z]+)");
  private static final Pattern COVERAGE = Pattern.compile("(?i)(.*[-_.])?coverage");
  private static final Pattern ENDINGS = Pattern.compile("(?i)\\.[a-z]+(\\.gz)?(\\.missing)?$");
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /**
   * A decimal point, as in a time. After a date, or after a word's small number as in night3.10, a
   * dot comes before a counter.
   */
  private static final String POINT =
      "(?<=[0-9])(?<!(?<![0-9])20[0-9]{2}[-_]?[01][0-9][-_]?[0-3][0-9])(?<![a-z][1-9][0-9]{0,2})\\.";

  private static final Pattern FRACTION_OR_NUMBER = Pattern.compile("(" + POINT + ")?[0-9]+");

  private FileNames() {}

  static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }

  /** Sorted by name, with numbers counting by their value, so that 9 comes before 10. */
  static <T> List<T> inOrder(Collection<T> names) {
    return names.stream()
        .map(name -> Map.entry(sortKey(name.toString()), name))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  static boolean isTable(Path file) {
    return isTable(nameOf(file));
  }

  static boolean isTable(String name) {
    return TABLE.matcher(name).matches();
  }

  /** Such as {@code 3.csv.zst} or {@code e7.zip}, whose tables could not be seen. */
  static boolean isPackedTable(Path file) {
    Matcher packed = PACKED.matcher(nameOf(file));
    return packed.matches() && (isTable(packed.group(1)) || !packed.group(1).contains("."));
  }

  static boolean isSkipped(Path path) {
    return nameOf(path).endsWith(SKIP);
  }

  /** The exposure that a name such as {@code 14.skip} or {@code e14.csv.skip} gives up. */
  static Optional<Long> skippedId(Path skip) {
    String name = nameOf(skip).replaceFirst("(?i).*exposureId=([0-9]+).*", "$1");
    Matcher only = Pattern.compile("[^0-9]*([0-9]{1,18})[^0-9]*").matcher(name);
    // To set aside one chip's file, or an attempt that was abandoned, gives up no exposure.
    return only.matches() && !namesAChip(skip) && !Listing.isTemporary(name.replace(SKIP, ""))
        ? Optional.of(Long.valueOf(only.group(1)))
        : Optional.empty();
  }

  /** Such as {@code 17.csv.missing}, which says that a chip will not come. */
  static boolean isMissingChip(Path path) {
    return nameOf(path).endsWith(MISSING);
  }

  /** Its name without the ending of its format. */
  static String bare(Path file) {
    return ENDINGS.matcher(nameOf(file)).replaceFirst("");
  }

  static String endingOf(Path file) {
    return nameOf(file).substring(bare(file).length());
  }

  static boolean standsForAChip(Path file) {
    return isTable(file) || isMissingChip(file);
  }

  /** Such as {@code coverage.csv}, {@code e7-coverage.fits} or {@code e7-coverage.csv.missing}. */
  static boolean isCoverage(Path file) {
    return standsForAChip(file) && COVERAGE.matcher(bare(file)).matches();
  }

  /**
   * What the files of one exposure share: the path of {@code e7} for {@code e7.csv}, {@code
   * e7-chip3.csv}, {@code e7-coverage.csv} and {@code e7/coverage.csv}.
   */
  static String stem(Path file) {
    String stem = stemOf(nameOf(file));
    return folderOf(file) + (stem.isEmpty() ? "" : "/" + stem);
  }

  private static String stemOf(String name) {
    String bare =
        isTable(name) || name.endsWith(MISSING) ? ENDINGS.matcher(name).replaceFirst("") : name;
    return CHIP.matcher(bare).replaceAll("").replaceAll("(?i)^[-_.]+|[-_.]*(coverage)?$", "");
  }

  static Path folderOf(Path file) {
    return Objects.requireNonNull(absolute(file).getParent());
  }

  static Path absolute(Path path) {
    return path.toAbsolutePath().normalize();
  }

  static boolean isManifest(Path path) {
    return nameOf(path).endsWith(DONE);
  }

  /** Where {@code skytile seal} puts the manifest of a file or folder. */
  static Path manifestOf(Path path) {
    return Path.of(URI.create(path.toUri().toString().replaceFirst("/?$", DONE)));
  }

  /** The bytes of an absolute path, each as a character. A folder's end with a slash. */
  static String bytesOf(Path path) {
    return URLDecoder.decode(path.toUri().getRawPath().replace("+", "%2B"), ISO_8859_1);
  }

  /** The file below a folder whose path has these bytes, each given as a character. */
  static Path resolveBytes(Path folder, String bytes) {
    String escaped =
        URLEncoder.encode(bytes.replaceAll("/+", "/"), ISO_8859_1)
            .replace("+", "%20")
            .replace("%2F", "/");
    return Path.of(URI.create(folder.toUri().toString().replaceFirst("/?$", "/") + escaped))
        .normalize();
  }

  /** Such as {@code e7-chip3.csv} or {@code ccd3.fits}. */
  static boolean namesAChip(Path file) {
    return CHIP.matcher(nameOf(file)).find();
  }

  /** Such as {@code 17.csv}, which may be a chip's file or an exposure's. */
  static boolean isOnlyANumber(Path file) {
    return nameOf(file).matches("[0-9]+\\.[^0-9]*");
  }

  /** The 17 of {@code ccd17.log} or {@code 17.h5}. */
  static OptionalInt namedChip(Path file) {
    Matcher number = Pattern.compile("([0-9]{1,3})\\.").matcher(nameOf(file));
    if (number.lookingAt()) {
      return OptionalInt.of(Integer.parseInt(number.group(1)));
    }
    return namesAChip(file) ? chip(file) : OptionalInt.empty();
  }

  /** Values such as {@code band=r} anywhere in the path, and a chip such as {@code ccd17.csv}. */
  static Map<Field, String> values(Path file) {
    Map<Field, String> values = partitions(file);
    for (Matcher each = VALUE.matcher(file.toString()); each.find(); ) {
      values.put(Field.labelled(each.group(1)), each.group(2));
    }
    CHIP.matcher(nameOf(file)).results().forEach(chip -> values.put(Field.CHIP, chip.group(1)));
    return values;
  }

  /** A partitioned data set has columns only in its folders' names, such as {@code detector=17}. */
  private static Map<Field, String> partitions(Path file) {
    Map<Field, String> values = new EnumMap<>(Field.class);
    for (Path folder : folderOf(file)) {
      List<String> pair = List.of(folder.toString().split("=", -1));
      Stream.of(Field.EXPOSURE_ID, Field.MJD, Field.BAND, Field.CHIP)
          .filter(field -> pair.size() == 2 && field.isCalled(pair.getFirst()))
          .forEach(field -> values.put(field, pair.getLast()));
    }
    // detector=ITL is a make, and in ccd=1/e7/3.csv the chip is 3.
    boolean isChipsOwnFile = isOnlyANumber(file) && !nameOf(folderOf(file)).contains("=");
    if (isChipsOwnFile || values.getOrDefault(Field.CHIP, "").matches(".*[A-Za-z]")) {
      values.remove(Field.CHIP);
    }
    return values;
  }

  /** The name with any chip that it names taken out, which is the same for all of an exposure. */
  static String withoutChip(String name) {
    return CHIP.matcher(name).replaceAll("chip*");
  }

  /** What the chip files of one exposure share: their path without the number of {@link #chip}. */
  static String apartFromChip(Path file) {
    String name = bare(file);
    String named = withoutChip(name);
    return folderOf(file)
        + "/"
        + (named.equals(name) ? name.replaceFirst("[0-9]+(?=[^0-9]*$)", "*") : named);
  }

  /**
   * The chip that a file holds if it is one of several: the one its path names, or its last number.
   */
  static OptionalInt chip(Path file) {
    if (isCoverage(file)) {
      return OptionalInt.empty();
    }
    String name = nameOf(file);
    return Stream.of(
            NUMBER.matcher(name).results().map(MatchResult::group),
            Stream.ofNullable(partitions(file).get(Field.CHIP)).filter(NUMBER.asMatchPredicate()),
            CHIP.matcher(name).results().map(chip -> chip.group(1)))
        .flatMap(numbers -> numbers)
        .reduce((_, last) -> last)
        .map(BigInteger::new)
        .filter(number -> number.compareTo(BigInteger.valueOf(Ids.MAX_CHIP)) <= 0)
        .map(number -> OptionalInt.of(number.intValue()))
        .orElse(OptionalInt.empty());
  }

  private static String sortKey(String name) {
    // The digits after a decimal point already sort as text.
    String padded =
        FRACTION_OR_NUMBER
            .matcher(name)
            .replaceAll(
                digits ->
                    "0"
                            .repeat(
                                digits.group(1) == null
                                    ? Math.max(0, 20 - digits.group().length())
                                    : 0)
                        + digits.group());
    return padded + "\0" + name;
  }
}
