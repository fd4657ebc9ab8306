package skytile.table;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/** Finds columns by name. Two that fit equally well are a mistake. */
public final class ColumnNames {
  private static final int MAX_SHOWN = 20;

  /** VizieR gives one source's position under several of these names. The first is read. */
  private static final Map<String, List<String>> VIZIER =
      Map.of(
          "ra", List.of("_RAJ2000", "RA_ICRS", "RAJ2000", "RAdeg", "_RA", "_RA.icrs"),
          "dec", List.of("_DEJ2000", "DE_ICRS", "DEJ2000", "DEdeg", "_DE", "_DE.icrs"));

  /** The keys of an object's position at ALeRCE, Lasair, Pan-STARRS, Fink and ObsCore. */
  private static final Map<String, List<String>> BROKERS =
      Map.of(
          "ra", List.of("meanra", "ramean", "i:ra", "r:ra", "sra"),
          "dec", List.of("meandec", "decmean", "i:dec", "r:dec", "sdec"));

  private static final Map<String, Pattern> UCDS =
      Map.of(
          "ra", Pattern.compile("pos[._]eq[._]ra(; ?meta\\.main|_main)?"),
          "dec", Pattern.compile("pos[._]eq[._]dec(; ?meta\\.main|_main)?"),
          "name", Pattern.compile("meta\\.id; ?meta\\.main|id_main"));

  private ColumnNames() {}

  /** Whether it is VizieR's or a broker's name for a position. */
  static boolean isACatalogues(String name) {
    return VIZIER.values().stream().anyMatch(names -> names.contains(name))
        || BROKERS.values().stream().anyMatch(keys -> keys.contains(key(name)));
  }

  /** The column with this very title, or else another spelling of it; or {@link Row#ABSENT}. */
  public static int find(List<Column> columns, String name) {
    int found = only(columns, name, column -> column.title().equals(name));
    return found == Row.ABSENT ? find(columns, name, List.of(), UnaryOperator.identity()) : found;
  }

  /**
   * The column for a field, by its label, one of its aliases, its UCD, or a broker's name for it.
   */
  public static int find(List<Column> columns, Field field) {
    int found = find(columns, field, UnaryOperator.identity());
    found = found == Row.ABSENT ? findByUcd(columns, field) : found;
    return found == Row.ABSENT
        ? byKey(
            columns,
            field.label(),
            BROKERS.getOrDefault(field.label(), List.of()),
            UnaryOperator.identity())
        : found;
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

  public static String lastPart(String name) {
    return name.substring(name.lastIndexOf('.') + 1);
  }

  private static int find(List<Column> columns, Field field, UnaryOperator<String> part) {
    int viziers =
        VIZIER.containsKey(field.label()) ? findViziers(columns, field, part) : Row.ABSENT;
    if (viziers != Row.ABSENT) {
      return viziers;
    }
    // A plain MJD is often an exposure's start, so a name that says "middle" goes before it.
    int middle =
        field == Field.MJD && !isExport(columns)
            ? byKey(columns, field.label(), field.aliasKeys(), part)
            : Row.ABSENT;
    return middle == Row.ABSENT ? find(columns, field.label(), field.aliasKeys(), part) : middle;
  }

  /**
   * Whether this is an export's table of detections or coverage, of any release. Its values are the
   * saved ones, and any other time in it is one of the survey's own columns.
   */
  static boolean isExport(List<Column> columns) {
    List<String> names = columns.stream().map(Column::name).toList();
    return names.containsAll(List.of("exposureId", "mjd", "band", "chip"))
        && (names.containsAll(List.of("objectId", "detectionId", "fluxErr"))
            || names.containsAll(List.of("limitFlux", "withdrawn")));
  }

  /**
   * Whether this is the table of {@code simulate} or of light curves. As CSV they have bare titles,
   * which programs rely on, but their values are in the saved terms.
   */
  static boolean isOurOwn(List<Column> columns) {
    List<String> titles = columns.stream().map(Column::title).toList();
    return titles.containsAll(List.of("exposureId", "mjd", "band", "ra", "dec", "flux", "fluxErr"))
        && (titles.containsAll(List.of("truthId", "truthKind"))
            || titles.containsAll(List.of("detectionId", "mag", "magErr", "withdrawn")));
  }

  /** The one column that has the field's UCD, or the one of them that is marked as the main one. */
  private static int findByUcd(List<Column> columns, Field field) {
    Pattern ucd = UCDS.get(field.label());
    if (ucd == null) {
      return Row.ABSENT;
    }
    for (String mark : List.of("main", "")) {
      int[] found =
          IntStream.range(0, columns.size())
              .filter(
                  at ->
                      columns.get(at).declarations().stream()
                          .filter(each -> each.aspect() == Declaration.Aspect.UCD)
                          .map(each -> each.value().toLowerCase(Locale.ROOT))
                          .anyMatch(it -> ucd.matcher(it).matches() && it.contains(mark)))
              .toArray();
      if (found.length == 1) {
        return found[0];
      }
    }
    return Row.ABSENT;
  }

  private static int findViziers(List<Column> columns, Field field, UnaryOperator<String> part) {
    List<String> order = Objects.requireNonNull(VIZIER.get(field.label()));
    List<String> names = columns.stream().map(column -> part.apply(column.name())).toList();
    List<String> others =
        names.stream().filter(name -> field.isCalled(name) && !order.contains(name)).toList();
    // _RAJ2000 repeats a catalog's RAJ2000 in degrees, and the two go before any other alias.
    String computed = order.getFirst();
    boolean isFirst =
        others.isEmpty()
            || (names.contains(computed)
                && names.contains(computed.substring(1))
                && others.stream().noneMatch(name -> key(name).equals(field.label())));
    return order.stream()
        .filter(name -> isFirst && names.contains(name))
        .findFirst()
        .map(name -> only(columns, field.label(), each -> part.apply(each.name()).equals(name)))
        .orElse(Row.ABSENT);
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
  public static String key(String name) {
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

  public static BadInput missing(List<Column> columns, String name, String remedy) {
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
