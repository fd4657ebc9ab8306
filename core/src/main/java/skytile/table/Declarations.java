package skytile.table;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.table.Table.Metadata;
import skytile.table.Table.Parameter;
import skytile.world.BadInput;

/**
 * All that is declared about one column, by aspect. The user's word replaces the column's, and the
 * column's replaces the table's. Statements of equal rank must agree.
 */
public final class Declarations {
  private static final Pattern EQUINOX = Pattern.compile("[JB]?(1[89]|20)[0-9]{2}(\\.[0-9]*)?");
  private static final Pattern FRAME =
      Pattern.compile(
          "(EQ_)?(ICRS|FK[45]|(SUPER)?GALACT(IC|OCENTRIC)).*|.*ECLIPTIC.*|CIRS|TETE|TEME|[GH]CRS|ITRS"
              + "|PRECESSEDGEOCENTRIC|HADEC|ALTAZ|GAPPT|APPARENT|B19[05]0");
  private static final Pattern SCALE = Pattern.compile("TAI|UTC?|UT1|TT|TDB|TC[BG]|GPS");

  private static final int MAX_WORDS = 4;

  private final String title;
  private final Map<Aspect, List<String>> values = new EnumMap<>(Aspect.class);

  /** What the column or the user says, and not just the table. */
  private final Set<Aspect> stated = EnumSet.noneOf(Aspect.class);

  /** What only the survey says. */
  private final Set<Aspect> ofSurvey = EnumSet.noneOf(Aspect.class);

  /**
   * @param given what the user says, in the words that may stand in a title's brackets
   */
  public Declarations(
      Field field, Column column, List<Declaration> tableWide, @Nullable String given) {
    title = column.title();
    overlay(tableWide);
    List<Declaration> own = new ArrayList<>();
    for (Declaration each : column.declarations()) {
      own.addAll(each.aspect() == Aspect.UNIT ? words(each.value()) : List.of(each));
    }
    own.addAll(NameDeclarations.of(field, column.name()));
    state(own);
    state(given == null ? List.of() : words(given));
  }

  private void state(List<Declaration> declarations) {
    overlay(declarations);
    declarations.forEach(each -> stated.add(each.aspect()));
  }

  /** Takes the user's words on another column, for the aspects that nothing states of this one. */
  void assume(@Nullable String given) {
    if (given != null) {
      boolean isPlaced = stated.contains(Aspect.FRAME) || stated.contains(Aspect.EQUINOX);
      overlay(
          words(given).stream()
              .filter(
                  each ->
                      !stated.contains(each.aspect())
                          && (!isPlaced || each.aspect() == Aspect.UNIT))
              .toList());
    }
  }

  /** Takes the survey's words, for the aspects that nothing else declares. */
  public void fallBackOn(@Nullable String given) {
    if (given != null) {
      boolean isPlaced = isPlaced();
      List<Declaration> open =
          words(given).stream()
              .filter(each -> all(each.aspect()).isEmpty())
              .filter(each -> !isPlaced || each.aspect() == Aspect.UNIT)
              .toList();
      overlay(open);
      open.forEach(each -> ofSurvey.add(each.aspect()));
    }
  }

  boolean isOfSurvey(Aspect aspect) {
    return ofSurvey.contains(aspect);
  }

  boolean isPlaced() {
    return !all(Aspect.FRAME).isEmpty() || !all(Aspect.EQUINOX).isEmpty();
  }

  boolean isStated(Aspect aspect) {
    return stated.contains(aspect);
  }

  /** What a table's keywords, by their names in FITS, declare for all of its columns. */
  public static List<Declaration> tableWide(Metadata metadata) {
    List<Declaration> all = new ArrayList<>(metadata.declarations());
    Set<String> seen = new HashSet<>();
    for (Parameter parameter : metadata.parameters()) {
      String key = ColumnNames.key(parameter.column().name());
      List<Declaration> declared =
          parameter.values().stream()
              .filter(value -> !value.isEmpty())
              .map(value -> ofKeyword(key, value))
              .filter(Objects::nonNull)
              .toList();
      if (!declared.isEmpty() && seen.add(key)) {
        all.addAll(declared);
      }
    }
    return all;
  }

  private static @Nullable Declaration ofKeyword(String key, String value) {
    return switch (key) {
      case "radesys", "radecsys", "coordsys" -> new Declaration(Aspect.FRAME, value);
      // This is as often the number of an image.
      case "frame" ->
          FRAME.matcher(upper(value)).matches() ? new Declaration(Aspect.FRAME, value) : null;
      case "equinox" -> new Declaration(Aspect.EQUINOX, value);
      case "timesys", "timescale" -> new Declaration(Aspect.TIME_SCALE, value);
      case "trefpos" -> new Declaration(Aspect.TIME_PLACE, value);
      // FITS does not say whether these apply to a column of dates, so they are never applied.
      case "mjdref", "mjdrefi", "mjdreff", "timezero", "timeoffs", "jdref", "jdrefi", "bjdrefi" ->
          value.matches(key.contains("jdref") && key.charAt(0) != 'm' ? "2400000\\.5" : "0(\\.0*)?")
              ? null
              : new Declaration(Aspect.TIME_ORIGIN, upper(key) + " = " + value);
      default -> null;
    };
  }

  /** People put a frame or a time scale where a unit belongs, as in "RA (deg, J2000)". */
  static List<Declaration> words(String text) {
    List<Declaration> words = new ArrayList<>();
    for (String part : text.split(",", MAX_WORDS)) {
      String word = upper(part.strip());
      if (word.equals("MJD") || word.equals("JD")) {
        words.add(new Declaration(Aspect.TIME_ORIGIN, word + "-origin"));
      } else if (SCALE.matcher(word).matches()) {
        words.add(new Declaration(Aspect.TIME_SCALE, word));
      } else if (EQUINOX.matcher(word).matches()) {
        words.add(new Declaration(Aspect.EQUINOX, word));
      } else {
        words.add(
            new Declaration(
                FRAME.matcher(word).matches() ? Aspect.FRAME : Aspect.UNIT, part.strip()));
      }
    }
    return words;
  }

  private void overlay(List<Declaration> nearer) {
    for (Declaration each : nearer) {
      values.remove(each.aspect());
      // An equinox means nothing apart from the frame that it was given with.
      if (each.aspect() == Aspect.FRAME || each.aspect() == Aspect.EQUINOX) {
        values.remove(Aspect.FRAME);
        values.remove(Aspect.EQUINOX);
      }
    }
    nearer.forEach(
        each -> values.computeIfAbsent(each.aspect(), _ -> new ArrayList<>()).add(each.value()));
  }

  public List<String> all(Aspect aspect) {
    return values.getOrDefault(aspect, List.of());
  }

  /**
   * What the aspect's declarations mean, if there are any.
   *
   * @param meaning gives null for a value that it does not understand
   * @param refusal what is wrong with such a value, which takes the place of its %s
   */
  public <T> T agreed(
      Aspect aspect, T ifNone, Function<String, @Nullable T> meaning, String refusal) {
    T found = null;
    for (String value : all(aspect)) {
      T meant = meaning.apply(value);
      if (meant == null) {
        throw refuse(refusal.formatted(Row.quote(value)));
      } else if (found != null && !found.equals(meant)) {
        throw refuse(
            "is declared as both %s and %s; remove the one that is wrong"
                .formatted(Row.quote(all(aspect).getFirst()), Row.quote(value)));
      }
      found = meant;
    }
    return found == null ? ifNone : found;
  }

  BadInput refuse(String problem) {
    return new BadInput("column " + Row.quote(title) + " " + problem);
  }

  public static String upper(String text) {
    return text.toUpperCase(Locale.ROOT);
  }
}
