package skytile.table.input;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import skytile.table.Table.Column;

/**
 * Names a catalogue's own columns. Filters and Avro take only letters, digits and underscores,
 * after a letter, and filters ignore letter case.
 */
final class CatalogNames {
  private static final int MAX_CHARS = 64;

  /** These have their own meanings in every catalogue. */
  private static final List<String> OF_A_MATCH = List.of("row", "separationArcsec");

  private static final List<String> OF_A_CONE = List.of("ra", "dec", "radius");

  /** Square brackets, or round ones around a unit, unlike those of E(B-V) and log(M*). */
  private static final Pattern UNITS =
      Pattern.compile(
          "( *+(\\[[^]]*+]|\\((?i:(deg(rees?)?|rad|arc(sec|min)|mas|[km]?pc|au|km|cm|nm|um|m|mag|ab"
              + "|vega|[numk]?jy|ergs?|[kmg]?ev|[kmg]?hz|k|dex|[mlr]_?sun|sol(mass|lum|rad)|s|sec|h|d|days?|[mg]?yr|years?|[mj]?jd|adu|pix(els?)?|%|j2000|icrs)(["
              + " /.][^)]*+)?)\\)))++ *+");

  private CatalogNames() {}

  /** A name that is taken gains a number. Those go first that the table has as they are. */
  static List<String> of(List<Column> columns) {
    Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    taken.addAll(OF_A_MATCH);
    taken.addAll(OF_A_CONE);
    String[] names = new String[columns.size()];
    IntStream.range(0, names.length)
        .boxed()
        .sorted(Comparator.comparing(at -> !plain(columns.get(at)).equals(columns.get(at).title())))
        .forEachOrdered(at -> names[at] = unique(plain(columns.get(at)), taken));
    return List.of(names);
  }

  /** It cut a name at any bracket, and refused one that was taken. */
  static List<String> ofRelease50(List<Column> columns) {
    return columns.stream().map(it -> legal(it.name())).toList();
  }

  static boolean isOfAMatch(String name) {
    return OF_A_MATCH.stream().anyMatch(name::equalsIgnoreCase);
  }

  private static String plain(Column column) {
    String brackets = StringUtils.substringAfter(column.title(), column.name());
    String name =
        brackets.isBlank() || UNITS.matcher(brackets).matches()
            ? column.name()
            : column.title().strip();
    return legal(name);
  }

  private static String legal(String name) {
    return StringUtils.left(
        name.replaceAll("\\W", "_").replaceFirst("^(?![A-Za-z])", "c"), MAX_CHARS);
  }

  private static String unique(String wanted, Set<String> taken) {
    String name = wanted;
    for (int number = 2; !taken.add(name); number++) {
      name = StringUtils.left(wanted, MAX_CHARS - ("_" + number).length()) + "_" + number;
    }
    return name;
  }
}
