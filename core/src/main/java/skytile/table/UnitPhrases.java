package skytile.table;

import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a unit that is also a common word, such as {@code h} or {@code counts}, by its place in a
 * clause: in brackets, or after "in" or a colon, whatever words lie between it and its subject.
 * Those words clear it only if they show that the clause has turned to something else.
 */
final class UnitPhrases {
  /** A number, another subject, a default unit, or a word for a comparison or a calibration. */
  private static final String TURN =
      "(?!2000\\b)[0-9]|(?:ra|dec|flux(?:err)?|radius|mjd|deg|degrees?|arcsec|njy|tai|and|with|than"
          + "|to|from|against|not|zero|zeropoint|zp|limits?|depth|offsets?|date)\\b";

  private static final String BETWEEN =
      "((?:[ \\t\"'()\\[\\]=:/-]|,(?= ?in )|\\b(?!" + TURN + ")[a-z0-9]++){0,40}?)";
  private static final String OPENING =
      "(?:[\\[(=:]|,(?= ?[a-z]+\\.?$)|\\b(?:in|as|is|are|units?(?: of)?) )["
          + " \"']{0,9}(?:(?:ab|vega|decimal|raw) )?";

  /** "RA [h] = 12.5" gives one value, "RA (h m s)" a form, and "in H band" a filter. */
  private static final String ENDING =
      "(?![a-z0-9])(?![\\]) :=]{0,9}[-+]?[0-9]|[ :-](?:mm?|band)\\b)";

  /** As in "Hours: RA". But "UTC: MJD 61409.2" gives one value. */
  private static final String AS_A_HEADING = "(?:[\\])]? {0,9}(?::|=>?|->| -)|[\\])]) {0,9}";

  private static final String NO_VALUE = "(?![ :=<>~]{0,9}[-+]?[0-9])";

  /** Hours become degrees in this way, whatever the remark calls the column. */
  private static final Pattern BY_15 =
      Pattern.compile(
          "\\bmultiply [^.;]{0,40}by 15\\b|\\bra ?(?:[*x\u00d7]|times) ?15\\b|\\b15(?:\\.0?)?"
              + " ?[*x\u00d7] ?ra\\b");

  /** Any but that of nJy, or that of AB magnitudes themselves. */
  private static final Pattern ZERO_POINT =
      Pattern.compile(
          "(?:(?:zpt?|magzero|zero[-_ ]?(?:point|pt))(?:[_"
              + " ]\\(?(?:ab|vega)\\)?|_[ugrizy])?(?:[\\s:=+]| is| of){1,9}|log(?:10)?"
              + " ?\\(?flux\\)? ?\\+ ?)(?!31\\.40*(?![0-9])|3631)[0-9]");

  /** Beside this, a zero point is the image's. */
  private static final Pattern IN_NANOJANSKYS =
      Pattern.compile("flux(?:es)?(?: is| are)?(?: in | ?[\\[(])njy");

  private static final UnitPhrases FLUX =
      new UnitPhrases(
          "(?:psf)?flux(?:es|err)?",
          "(?:ab)?mags?|magnitudes?|magg(?:y|ies)|adus?|dn|counts?|cts|electrons?|e-|photons?|ergs?|w/m");
  private static final UnitPhrases ANGLE =
      new UnitPhrases(
          "ra|dec|ascensions?|declinations?|coordinates|coords|positions",
          "rad|radians?|hours?|hourangle|hrs?|h(?!,)|[bj]19(?:00|50|75)|fk4");
  private static final UnitPhrases RADIUS =
      new UnitPhrases(
          "radius|radii",
          "arc[ -]?min(?:ute)?s?|amin|minutes|deg(?:ree)?s?|mas|rad|radians?|pix(?:el)?s?");
  private static final UnitPhrases TIME = new UnitPhrases("mjds?", "utc?|ut1|tt|tdb|tcb|gps");

  private final Pattern subjectFirst;
  private final Pattern unitFirst;

  /** Arithmetic that is left to the reader shows another unit, though it names none. */
  private final Pattern conversion;

  private UnitPhrases(String subjects, String units) {
    subjectFirst =
        Pattern.compile(
            "\\b(?:%s)\\b%s%s(%s)%s".formatted(subjects, BETWEEN, OPENING, units, ENDING));
    unitFirst =
        Pattern.compile(
            "(?<![0-9] )\\b(%s)(?:(?: (?:is|are|used)){0,2} for (?:the |all )?(?:%s)\\b|%s(?:the )?(?:%2$s)\\b%s)"
                .formatted(units, subjects, AS_A_HEADING, NO_VALUE));
    conversion =
        Pattern.compile(
            ("\\b(?:multiply|divide|(?:re)?scale) (?:the |all |each )?(?:%s)\\b[^.;0-9]{0,30} by [^"
                    + " ]{1,20}|\\b(?:%1$s)\\b[^.;0-9]{0,30} (?:must|should|to) be"
                    + " (?:multiplied|divided|(?:re)?scaled) by [^ ]{1,20}")
                .formatted(subjects));
  }

  /**
   * The unit, other than the default, that the text seems to give the field.
   *
   * @param otherNames those of the table's other columns, in lower case
   */
  static @Nullable String find(Field field, String text, Set<String> otherNames) {
    String clauses = text.toLowerCase(Locale.ROOT).replace("_unit", " unit");
    return switch (field.quantity()) {
      case FLUX ->
          ZERO_POINT.matcher(clauses).find() && !IN_NANOJANSKYS.matcher(clauses).find()
              ? "counts"
              : FLUX.find(clauses, otherNames);
      case RA -> {
        Matcher inHours = BY_15.matcher(clauses);
        yield inHours.find() ? "hours" : ANGLE.find(clauses, otherNames);
      }
      case RADIUS -> RADIUS.find(clauses, otherNames);
      case MJD -> TIME.find(clauses, otherNames);
      default -> null;
    };
  }

  private @Nullable String find(String text, Set<String> otherNames) {
    for (Matcher found = subjectFirst.matcher(text); found.find(); ) {
      if (!otherNames.contains(found.group(2))
          && Arrays.stream(found.group(1).split("\\W+", -1)).noneMatch(otherNames::contains)) {
        return found.group(2);
      }
    }
    Matcher found = unitFirst.matcher(text);
    if (found.find() && !otherNames.contains(found.group(1))) {
      return found.group(1);
    }
    return conversion.matcher(text).find() ? "another unit" : null;
  }
}
