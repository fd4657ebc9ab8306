package skytile.telescope;

import static java.util.stream.Collectors.toSet;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The seal of a folder further above the files that ingest is given. It may be a whole night's,
 * whose other exposures and products need not be given. It does not say whose its absent tables
 * are.
 *
 * @param vouchedFor the given files that it lists, and no nearer seal does
 * @param absent the tables that it lists, and that are not there
 */
record SealAbove(Path file, Set<Path> vouchedFor, List<Absent> absent) {
  private static final Pattern WORD = Pattern.compile("[0-9]+|\\p{L}+|/");
  private static final Pattern MAY_BE_AN_IMAGE = Pattern.compile("(?i).*\\.fits?(\\.gz)?");

  record Absent(Path path, String format, List<String> words) {}

  static SealAbove of(Seal seal, Set<Path> vouchedFor) {
    return new SealAbove(
        seal.file(),
        vouchedFor,
        seal.hashes().keySet().stream()
            .filter(it -> FileNames.isTable(it) && !Files.isRegularFile(it))
            .map(it -> new Absent(it, formatOf(it), wordsOf(it)))
            .toList());
  }

  /** An absent table in the format of these files of one exposure, which so may be its part. */
  Optional<Path> absentBeside(List<Path> files) {
    Set<String> formats = ownAmong(files).stream().map(SealAbove::formatOf).collect(toSet());
    return absent.stream().filter(it -> formats.contains(it.format)).map(Absent::path).findFirst();
  }

  /** An absent table whose path shows that it belongs with these files of one exposure. */
  Optional<Path> absentPartOf(List<Path> files) {
    if (absent.isEmpty()) {
      return Optional.empty();
    }
    List<Path> own = ownAmong(files);
    if (own.isEmpty()) {
      return Optional.empty();
    }
    return absent.stream()
        .filter(differsOnlyAsTheyDo(own).or(isANamesakeInItsExposure(own.getFirst())))
        .map(Absent::path)
        .findFirst();
  }

  private List<Path> ownAmong(List<Path> files) {
    return files.stream().map(FileNames::absolute).filter(vouchedFor::contains).toList();
  }

  /** That of a FITS file includes its folder, since one in another folder may well be an image. */
  private static String formatOf(Path table) {
    String name = FileNames.nameOf(table);
    String ending = name.substring(FileNames.bare(table).length());
    String folder = MAY_BE_AN_IMAGE.matcher(name).matches() ? FileNames.folderOf(table) + "/" : "";
    return folder + ending.toLowerCase(Locale.ROOT).replace(".gz", "");
  }

  /** Such as {@code cat/e7_2.csv} for {@code cat/e7_0.csv} and {@code cat/e7_1.csv}. */
  private static Predicate<Absent> differsOnlyAsTheyDo(List<Path> files) {
    List<String> first = wordsOf(files.getFirst());
    List<List<String>> alike =
        files.stream().map(SealAbove::wordsOf).filter(it -> it.size() == first.size()).toList();
    List<Integer> shared =
        IntStream.range(0, first.size())
            .filter(at -> alike.stream().allMatch(it -> it.get(at).equals(first.get(at))))
            .boxed()
            .toList();
    return other ->
        other.words.size() == first.size()
            && shared.stream().allMatch(at -> other.words.get(at).equals(first.get(at)));
  }

  /** Such as {@code e7/south/sources.csv}. A folder that begins with a date may be a run's. */
  private Predicate<Absent> isANamesakeInItsExposure(Path table) {
    Path sealed = FileNames.sealed(file);
    Optional<Path> exposure =
        Stream.iterate(table, it -> it.startsWith(sealed), FileNames::folderOf)
            .filter(FileNames::countsExposures)
            .findFirst()
            .filter(it -> Character.isLetter(FileNames.nameOf(it).charAt(0)));
    return other ->
        exposure.filter(other.path::startsWith).isPresent()
            && kindOf(other.path).equals(kindOf(table));
  }

  /** Only its folder tells {@code img/3.fits} from {@code cat/3.fits}. */
  private static String kindOf(Path table) {
    String name = FileNames.nameOf(table);
    return (MAY_BE_AN_IMAGE.matcher(name).matches() ? table.toString() : name)
        .replaceAll("[0-9]+", "0");
  }

  private static List<String> wordsOf(Path path) {
    return WORD.matcher(path.toString()).results().map(MatchResult::group).toList();
  }
}
