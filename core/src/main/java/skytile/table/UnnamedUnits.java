package skytile.table;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a unit that a remark gives without naming its column, as in "les angles sont en heures". It
 * may be any column's that can have such a unit, unless its clause names something else.
 */
final class UnnamedUnits {
  private static final Pattern CLAUSE_END = Pattern.compile("[;,]|\\. ");
  private static final String OPENING =
      "(?<!\\p{L})(?:in|en|em|w|\u0432|units?|unit\u00e9s?|unidad(?:es?)?|einheit(?:en)?)(?: of)?["
          + " :=]{1,9}";

  /** As in "position and orientation", where another subject only shares the unit. */
  private static final String WITH_THE_POSITION =
      "\\b(positions?|coord[a-z]*|everything) (and|&|including) "
          + "|(\\ball (the )?angles|(\\band|&) (the )?(positions?|coord[a-z]*)\\b(?![- ]angle))"
          + "(?!( are)? in deg)";

  private static final UnnamedUnits ANGLE =
      new UnnamedUnits(
          RemarkWords.OTHER_ANGLES + "|rads?(?! ?/| [ms]\\b)", // But rad/m2 is no angle.
          "|\u5355\u4f4d.{0,3}(?:\u5c0f\u65f6|\u5f27\u5ea6)",
          "^(?!.*(?:"
              + WITH_THE_POSITION
              + ")).*(?:"
              + "time|dura|dur\u00e9e|dauer|p[e\u00e9]riod|cadence|\\bage|delay|temp[so]|tiempo|zeit|expos|lst|(?:position|hour|rotator|parallactic)"
              + " angle|\\b[hp]a\\b|theta|phase|rotation|orientation|azimuth|\u0432\u0440\u0435\u043c|\u65f6\u95f4)");
  private static final UnnamedUnits FLUX =
      new UnnamedUnits(
          RemarkWords.OTHER_FLUXES,
          "",
          "gain|sky|background|noise|saturat|bias|dark|threshold|depth|limit|pixel|image|\\bron\\b|full[-"
              + " ]?well|(?:in|de)crease in");
  private static final UnnamedUnits RADIUS =
      new UnnamedUnits(RemarkWords.OTHER_RADII, "", "offset|separation|distance|field|fov|chart");
  private static final UnnamedUnits TIME =
      new UnnamedUnits(
          RemarkWords.OTHER_TIMES, "", "\\blog|writ|creat|generat|export|file|name|date|night");

  private final Pattern statement;
  private final Pattern otherSubject;

  private UnnamedUnits(String units, String otherForms, String otherSubjects) {
    statement = Pattern.compile(OPENING + "(?<unit>" + units + ")(?!\\p{L})" + otherForms);
    otherSubject = Pattern.compile(otherSubjects);
  }

  /** The text and the names of the table's other columns are in lower case. */
  static @Nullable String find(Field field, String text, Set<String> otherNames) {
    return switch (field.quantity()) {
      case RA -> ANGLE.find(text, otherNames);
      case FLUX -> FLUX.find(text, otherNames);
      case RADIUS -> RADIUS.find(text, otherNames);
      case MJD -> TIME.find(text, otherNames);
      default -> null;
    };
  }

  private @Nullable String find(String text, Set<String> otherNames) {
    for (String clause : CLAUSE_END.split(text, -1)) {
      Matcher found = statement.matcher(clause);
      if (found.find()
          && !otherSubject.matcher(clause).find()
          && Stream.of(clause.split("\\W+", -1)).noneMatch(otherNames::contains)) {
        return found.group("unit") == null ? found.group() : found.group("unit");
      }
    }
    return null;
  }
}
