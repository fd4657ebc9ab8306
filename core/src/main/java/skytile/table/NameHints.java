package skytile.table;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;

/** What a column seems to hold, though it is not read. A hint can only get a file refused. */
public final class NameHints {
  /** A word of a column's name. */
  private static final Pattern COORDINATE =
      Pattern.compile(
          "(ra|dec)([bj]?[0-9]+|h|hms|dms|deg|rad|mean|stack|icrs)?|de([bj][0-9]+|icrs)|ascension"
              + "|(alpha|delta)(win|peak|psf|model)|[ge]l(on|at)");

  /** These say nothing one by one, or in another case: L and B are a luminosity and a magnitude. */
  private static final List<List<String>> PAIRS =
      List.of(
          List.of("l", "b"),
          List.of("lon", "lat"),
          List.of("LON", "LAT"),
          List.of("alpha", "delta"),
          List.of("ALPHA", "DELTA"));

  private static final Set<String> STATISTICS =
      Set.of("e", "err", "error", "rms", "sig", "sigma", "std", "offset", "resid", "scatter");

  private static final Pattern POSITION_UCD =
      Pattern.compile("(?i)pos[._](eq|gal(actic)?|ec(liptic)?)[._](ra|dec|lon|lat)");

  private static final Pattern BRIGHTNESS =
      Pattern.compile(
          "(?i)flux|flx|(?<![ia])mag(?!e(?!rr)|i[cn]|ne|nif)|jy|jansky|mgy|counts|cts|adu\\b|electrons|^phot\\.");

  private NameHints() {}

  /** The first column that seems to give places on the sky. */
  public static Optional<Column> position(List<Column> columns) {
    List<String> names = columns.stream().map(Column::name).toList();
    List<String> paired = PAIRS.stream().filter(names::containsAll).flatMap(List::stream).toList();
    return columns.stream()
        .filter(column -> isPosition(column) || paired.contains(column.name()))
        .findFirst();
  }

  /** How many of the columns seem to give a position or a brightness. */
  public static long measurements(List<Column> columns) {
    long plain = columns.stream().filter(NameHints::isMeasurement).count();
    return plain == 0 && position(columns).isPresent() ? 2 : plain;
  }

  public static boolean isMeasurement(Column column) {
    return isPosition(column) || (isBrightness(column.name()) && !column.name().equals("nJy"));
  }

  public static boolean isPosition(Column column) {
    List<String> words = NameDeclarations.words(column.name());
    return words.stream().noneMatch(STATISTICS::contains)
        && (words.stream().anyMatch(COORDINATE.asMatchPredicate())
            || Field.RA.isCalled(column.name())
            || Field.DEC.isCalled(column.name())
            || column.declarations().stream()
                .anyMatch(
                    each ->
                        each.aspect() == Aspect.FRAME
                            || (each.aspect() == Aspect.UCD
                                && POSITION_UCD.matcher(each.value()).lookingAt())));
  }

  /** Of a name, a unit or a UCD. */
  static boolean isBrightness(String text) {
    return BRIGHTNESS.matcher(text).find();
  }
}
