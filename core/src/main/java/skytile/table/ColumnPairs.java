package skytile.table;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * Each column is found by its own name, so in a joined table two that must go together could come
 * from different catalogues. A pair is refused if one of the two has a likelier partner.
 */
final class ColumnPairs {
  /** Keeps the patterns cheap. */
  private static final int MAX_NAME_CHARS = 64;

  private static final String DEC = "de(?:c(?:l(?:ination)?)?)?";

  /** Two names, a line each, that differ only in the words for ra and dec. */
  private static final Pattern TWINS =
      Pattern.compile("(?i)(.*)(r)(?:a|ight.?ascension)(.*)\n\\1(" + DEC + ")\\3");

  private static final Pattern LIKE_RA = Pattern.compile("(?i)_?ra([^a-z].*|j2000.*|deg.*)?");
  private static final Pattern LIKE_DEC =
      Pattern.compile("(?i)_?" + DEC + "([^a-z].*|j2000.*|deg.*)?");

  private final List<Column> columns;
  private final Mapping mapping;

  ColumnPairs(List<Column> columns, Mapping mapping) {
    this.columns = columns;
    this.mapping = mapping;
  }

  void checkPosition(int ra, int dec) {
    // The plain names are the way to choose, so only a neighbour on each side speaks against them.
    boolean isPlain = name(ra).equals("ra") && name(dec).equals("dec");
    boolean isSplit =
        dec != ra + 1
            && LIKE_DEC.matcher(name(ra + 1)).matches()
            && LIKE_RA.matcher(name(dec - 1)).matches()
            && (Field.DEC.isCalled(name(ra + 1)) || Field.RA.isCalled(name(dec - 1)))
            && !isNamed(Field.RA)
            && !isNamed(Field.DEC);
    if (isSplit) {
      throw mixed(ra, dec, Field.DEC, ra + 1);
    } else if (!isPlain) {
      int fit = fit(ra, dec);
      check(
          ra,
          dec,
          Field.DEC,
          at -> (Field.DEC.isCalled(name(at)) || areTwins(ra, at)) && fit(ra, at) > fit);
      check(
          ra,
          dec,
          Field.RA,
          at -> (Field.RA.isCalled(name(at)) || areTwins(at, dec)) && fit(at, dec) > fit);
    }
  }

  void checkFlux(int flux, int error) {
    if (!isErrorOf(flux, error)) {
      check(flux, error, Field.FLUX_ERR, at -> isErrorOf(flux, at));
      check(flux, error, Field.FLUX, at -> isErrorOf(at, error));
    }
  }

  private boolean isErrorOf(int flux, int error) {
    return ColumnNames.key(name(error)).equals(ColumnNames.key(name(flux)) + "err");
  }

  /** How much speaks for a pair: its spelling, its letter case, and that it stands side by side. */
  private int fit(int ra, int dec) {
    Matcher twins = twins(ra, dec);
    int spelling = 0;
    if (twins.matches()) {
      spelling = twins.group(2).equals("R") == twins.group(4).startsWith("D") ? 3 : 2;
    }
    return spelling + (dec == ra + 1 ? 2 : 0);
  }

  private boolean areTwins(int ra, int dec) {
    return twins(ra, dec).matches();
  }

  private Matcher twins(int ra, int dec) {
    return TWINS.matcher(name(ra) + "\n" + name(dec));
  }

  /** Refuses the pair if another column fits better as the field, which the user did not name. */
  private void check(int one, int other, Field field, IntPredicate fitsBetter) {
    if (!isNamed(field)) {
      IntStream.range(0, columns.size())
          .filter(fitsBetter)
          .findFirst()
          .ifPresent(
              rival -> {
                throw mixed(one, other, field, rival);
              });
    }
  }

  private boolean isNamed(Field field) {
    return mapping.columns().containsKey(field);
  }

  private BadInput mixed(int one, int other, Field field, int rival) {
    return new BadInput(
        "the columns %s and %s may not belong together, since %s could be %s; leave out the columns that are not meant, or name both with --column"
            .formatted(title(one), title(other), title(rival), field.label()));
  }

  private String title(int column) {
    return Row.quote(columns.get(column).title());
  }

  /** Empty beyond the table's edges. */
  private String name(int column) {
    String name = column < 0 || column >= columns.size() ? "" : columns.get(column).name();
    return name.length() > MAX_NAME_CHARS ? "" : name;
  }
}
