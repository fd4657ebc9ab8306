package skytile.table;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/** Finds columns by name. Two that fit equally well are a mistake. */
final class ColumnNames {
  private static final int MAX_SHOWN = 20;

  private ColumnNames() {}

  /** The column with this very title, or else another spelling of it; or {@link Row#ABSENT}. */
  static int find(List<Column> columns, String name) {
    int found = only(columns, name, column -> column.title().equals(name));
    return found == Row.ABSENT ? find(columns, name, List.of(), UnaryOperator.identity()) : found;
  }

  /** The column for a field, by its label or else by one of its aliases. */
  static int find(List<Column> columns, Field field) {
    return find(columns, field, UnaryOperator.identity());
  }

  /** The same among the nested columns whose names start with the prefix, such as "source.". */
  static int findWithin(List<Column> columns, Field field, String prefix) {
    return find(
        columns, field, name -> name.startsWith(prefix) ? name.substring(prefix.length()) : "");
  }

  /** The same by the last part of each name. */
  static int findAtAnyDepth(List<Column> columns, Field field) {
    return find(columns, field, ColumnNames::lastPart);
  }

  static String lastPart(String name) {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  private static int find(List<Column> columns, Field field, UnaryOperator<String> part) {
    // VizieR repeats a catalog's RAJ2000 and DEJ2000 in degrees, under names that start with _.
    String computed = field == Field.RA ? "_RAJ2000" : field == Field.DEC ? "_DEJ2000" : "";
    List<String> names =
        computed.isEmpty()
            ? List.of()
            : columns.stream().map(column -> part.apply(column.name())).toList();
    if (names.contains(computed)
        && names.contains(computed.substring(1))
        && byKey(columns, field.label(), List.of(field.label()), part) == Row.ABSENT) {
      return names.indexOf(computed);
    }
    // A plain MJD is often an exposure's start, so a name that says "middle" goes before it.
    int middle =
        field == Field.MJD ? byKey(columns, field.label(), field.aliasKeys(), part) : Row.ABSENT;
    return middle == Row.ABSENT ? find(columns, field.label(), field.aliasKeys(), part) : middle;
  }

  private static int find(
      List<Column> columns, String name, List<String> aliasKeys, UnaryOperator<String> part) {
    int found = only(columns, name, column -> part.apply(column.name()).equals(name));
    if (found == Row.ABSENT) {
      found = byKey(columns, name, List.of(key(name)), part);
    }
    return found == Row.ABSENT ? byKey(columns, name, aliasKeys, part) : found;
  }

  private static int byKey(
      List<Column> columns, String name, List<String> keys, UnaryOperator<String> part) {
    return keys.isEmpty()
        ? Row.ABSENT
        : only(columns, name, column -> keys.contains(key(part.apply(column.name()))));
  }

  /** What the spellings of a name have in common, such as fluxErr, FLUX_ERR and Flux Err. */
  static String key(String name) {
    StringBuilder key = new StringBuilder();
    // No known name is nearly so long, and a file may have very long ones.
    for (int at = 0; at < Math.min(name.length(), Row.MAX_TEXT_BYTES); at++) {
      char letter = name.charAt(at);
      if (letter > ' ' && letter != '_' && letter != '-' && !Character.isSpaceChar(letter)) {
        key.append(Character.toLowerCase(letter));
      }
    }
    return key.toString();
  }

  static BadInput missing(List<Column> columns, String name, String remedy) {
    String names =
        columns.stream()
            .limit(MAX_SHOWN)
            .map(column -> Row.quote(column.title()))
            .collect(Collectors.joining(", ", "", columns.size() > MAX_SHOWN ? ", ..." : ""));
    return new BadInput("there is no column " + name + " among " + names + remedy);
  }

  private static int only(List<Column> columns, String name, Predicate<Column> fits) {
    int found = Row.ABSENT;
    for (int at = 0; at < columns.size(); at++) {
      if (fits.test(columns.get(at))) {
        if (found != Row.ABSENT) {
          throw new BadInput(
              "the columns %s and %s could each be %s; give that name to the right one alone"
                  .formatted(
                      Row.quote(columns.get(found).title()),
                      Row.quote(columns.get(at).title()),
                      name));
        }
        found = at;
      }
    }
    return found;
  }
}
