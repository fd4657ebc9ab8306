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
import java.util.OptionalInt;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.exposure.Ids;
import skytile.table.Field;

/**
 * What the names of files say. Paths are made by way of URIs, which keep a name's bytes in any
 * locale.
 */
final class FileNames {
  static final String DONE = ".done";
  static final String SKIP = ".skip";
  static final String MISSING = ".missing";

  private static final Pattern TABLE =
      Pattern.compile(
          "(?i).*\\.(csv|tsv|ecsv|tbl|ipac|ldac|avro|fits?|vot|votable|xml|parquet|parq|pq)(\\.gz)?");
  private static final Pattern CHIP =
      Pattern.compile("(?i)(?<![a-z])(?:chip|ccd|det|detector)[-_=]?([0-9]+)");
  private static final Pattern RAFT =
      Pattern.compile("(?<![A-Za-z])(?:R|(?i:raft)[-_=]?)([0-9]{1,2})(?![0-9])");
  private static final Pattern EXPOSURE =
      Pattern.compile("(?i)(?:e|exp|exposure|visit|20[0-9]{2}[01][0-9][0-3][0-9][-_.])[-_]?[0-9]+");
  private static final Pattern VALUE =
      Pattern.compile("(?i)(?<![a-z])(exposureId|mjd|band)=([0-9]+(?:\\.[0-9]+)?|[a-z]+)");
  private static final Pattern COVERAGE = Pattern.compile("(?i)(.*[-_.])?coverage");
  private static final Pattern ENDINGS = Pattern.compile("(?i)\\.[a-z]+(\\.gz)?(\\.missing)?$");
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /**
   * A decimal point, as in a time. After a date, or after a word's small number as in night3.10, a
   * dot comes before a counter.
   */
  static final String POINT =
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

  static boolean isBefore(String name, String other) {
    return sortKey(name).compareTo(sortKey(other)) < 0;
  }

  static boolean isTable(Path file) {
    return isTable(nameOf(file));
  }

  static boolean isTable(String name) {
    return TABLE.matcher(name).matches();
  }

  static boolean isText(Path file) {
    return nameOf(file).matches("(?i).*\\.(e?csv|tsv|tbl|ipac)");
  }

  static boolean isSkipped(Path path) {
    return nameOf(path).endsWith(SKIP);
  }

  /** The name that a file had before it was given up. */
  static Path unskipped(Path skip) {
    return withoutEnding(skip, SKIP);
  }

  static Path withoutEnding(Path path, String ending) {
    return nameOf(path).endsWith(ending)
        ? Path.of(
            URI.create(path.toUri().toString().replaceFirst(Pattern.quote(ending) + "/?$", "")))
        : path;
  }

  static boolean isMissingChip(Path path) {
    return nameOf(path).endsWith(MISSING);
  }

  /** Such as {@code e7-chip2.fits.missing} for {@code e7.fits}. */
  static Path missingFrom(Path file, int chip) {
    String named = "-chip" + chip + "$0" + MISSING;
    return Path.of(
        URI.create(file.toUri().toString().replaceFirst("(?i)(\\.[a-z]+(\\.gz)?)?$", named)));
  }

  /** Such as {@code R0.csv} or {@code e7-raft22.csv}. */
  static boolean isRaft(Path file) {
    return raft(file).isPresent();
  }

  static OptionalInt raft(Path file) {
    return RAFT.matcher(nameOf(file))
        .results()
        .mapToInt(it -> Integer.parseInt(it.group(1)))
        .reduce((_, last) -> last);
  }

  /** Whether it names a raft with no further number, such as a chip has in {@code R22_S11.csv}. */
  static boolean isOnlyARaft(Path file) {
    return RAFT.matcher(nameOf(file))
        .results()
        .anyMatch(raft -> !NUMBER.matcher(nameOf(file)).find(raft.end()));
  }

  /**
   * The folder, for a file such as {@code raft5/sources.csv} that has no number; or else the file.
   */
  static Path raftOrFile(Path file) {
    return chip(file).isEmpty() && isOnlyARaft(folderOf(file)) ? folderOf(file) : file;
  }

  /** The same for all the chip files of one exposure. */
  static String setOf(Path file) {
    String stem = withoutChip(nameOf(file)).replace(MISSING, "");
    return file.toAbsolutePath().getParent() + "/" + (stem.contains("*") ? stem : "");
  }

  /** Such as {@code e7.csv}, {@code exp_007.csv} or {@code 20270105_0007.csv}. */
  static boolean countsExposures(Path file) {
    return EXPOSURE.matcher(bare(file)).matches();
  }

  /** Its name without the ending of its format. */
  static String bare(Path file) {
    return ENDINGS.matcher(nameOf(file)).replaceFirst("");
  }

  static boolean standsForAChip(Path file) {
    return isTable(file) || isMissingChip(file);
  }

  /** Such as {@code coverage.csv}, {@code e7-coverage.fits} or {@code e7-coverage.csv.missing}. */
  static boolean isCoverage(Path file) {
    return isCoverage(nameOf(file));
  }

  static boolean isCoverage(String name) {
    return (isTable(name) || name.endsWith(MISSING))
        && COVERAGE.matcher(ENDINGS.matcher(name).replaceFirst("")).matches();
  }

  /**
   * What the files of one exposure share: the path of {@code e7} for {@code e7.csv}, {@code
   * e7-chip3.csv}, {@code e7-coverage.csv} and {@code e7/coverage.csv}.
   */
  static String stem(Path file) {
    String stem = stemOf(nameOf(file));
    return folderOf(file) + (stem.isEmpty() ? "" : "/" + stem);
  }

  /** The stem as a path, which a seal may be named for. */
  static Path stemPath(Path file) {
    String name = bytesOf(file).replaceFirst("(?s).*/(?=.)", "");
    return resolveBytes(folderOf(file), stemOf(name));
  }

  private static String stemOf(String name) {
    String bare =
        isTable(name) || name.endsWith(MISSING) ? ENDINGS.matcher(name).replaceFirst("") : name;
    return CHIP.matcher(bare).replaceAll("").replaceAll("(?i)^[-_.]+|[-_.]*(coverage)?$", "");
  }

  /** Whether a name's stem is that of the other, or sorts before it. */
  static boolean isNoLater(String name, String other) {
    return !isBefore(
        stemOf(other.replace("chip*", "chip0")), stemOf(name.replace("chip*", "chip0")));
  }

  static Path folderOf(Path file) {
    return Objects.requireNonNull(absolute(file).getParent());
  }

  static Path absolute(Path path) {
    return path.toAbsolutePath().normalize();
  }

  /** Whether it is named as a seal or a marker. */
  static boolean isSeal(Path path) {
    return nameOf(path).endsWith(DONE) && !nameOf(path).equals(DONE);
  }

  static Path sealOf(Path path) {
    return Path.of(URI.create(path.toUri().toString().replaceFirst("/?$", DONE)));
  }

  /** What a seal is named for. Any other path stays as it is. */
  static Path sealed(Path seal) {
    return isSeal(seal) ? withoutEnding(seal, DONE) : seal;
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

  static boolean isOfChips(Path file, List<Integer> chips) {
    return !chips.isEmpty() && chip(file).stream().anyMatch(chips::contains);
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
    boolean isChipsOwnFile =
        nameOf(file).matches("[0-9]+\\.[^0-9]*") && !nameOf(folderOf(file)).contains("=");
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
