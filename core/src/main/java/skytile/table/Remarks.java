package skytile.table;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import skytile.table.Declaration.Aspect;
import skytile.table.Table.Column;
import skytile.world.BadInput;

/**
 * Finds the titles, comments and keywords that put the unit of a column in doubt. Prose is never
 * taken for a declaration: it can only get a table refused, and a declaration settles the doubt.
 * For one thread.
 */
final class Remarks {
  /** Every word that can raise a doubt has one of these in it. */
  private static final Pattern STEM =
      Pattern.compile(
          "zp|zero|jy|jansk|mgy|mag|adu|count|electron|erg|rad|hour|hr|arc|deg|mas|19[057]|fk4|ut|tt|tdb|gps"
              + "|\\bh\\b|\\bdn|\\bcts|w/m|tcb|\\be-|photon|amin|minutes|pix|multipl|divide|scale|ra"
              + " ?(?:[*x\u00d7]|times) ?15|[*x\u00d7] ?ra\\b"
              + "|heures|horas|stunden|\\buren|godzin|bogenma|\u0447\u0430\u0441|\u0440\u0430\u0434|\u5355\u4f4d");

  private static final String BETWEEN_WORDS = " \t,;|#[](){}<>\"'=:/\\";
  private static final Pattern PREFIX = Pattern.compile("(?i)(nano|micro|milli)[- ]");
  private static final Pattern JANSKYS =
      Pattern.compile("(?i)[\\p{L}\\ufffd]{0,5}(jy|jansk(y|ys|ies))|nmgy|nanomagg(y|ies)");
  private static final Pattern NANOJANSKYS = Pattern.compile("(?i)n(ano)?j.*");

  /** After any other number, a unit is that of a quantity, such as a depth. */
  private static final Pattern QUANTITY =
      Pattern.compile("(?!1(\\.0*)?([eE].*)?$|10[-^*])[-+~]?\\.?[0-9].*");

  /** The keywords that may speak of a column. BUNIT is of an image, and TUNIT of another column. */
  private static final Pattern SPEAKING =
      Pattern.compile(
          "(?i)comments?|description|notes?|units?|.*flux.*|(ra|radius|mjd)[-_ ]?units?");

  private static final Pattern OF_FLUX = Pattern.compile(".*flux.*|units?");

  private static final String JOINT =
      "(?: (?:is|are|in|of|the|all|and|as|given|shown|written|[a-z]+ed|units?|values?|columns?|errors?|fluxerr|ab|dec|decimal|time|scale|equinox|frame)){0,6}"
          + " ";
  private static final Pattern OTHER_FLUX =
      statement("(?:psf)?flux(?:es|err|units?)?", "mags?|magnitudes?|adus?|counts|electrons|ergs?");
  private static final Pattern OTHER_ANGLE =
      statement(
          "ra|ascensions?|coordinates|coords|positions|angles|equinox|frame",
          "rad|radians?|hours?|hourangle|hrs?|(?:[bj]|(?<=equinox ))19(?:00|50|75)(?:\\.0)?|fk4");
  private static final Pattern OTHER_RADIUS =
      statement("radius|radii", "arcmin(?:ute)?s?|deg(?:ree)?s?|mas|rad|radians?");
  private static final Pattern OTHER_TIME =
      statement("mjds?|times|timesys|time ?(?:scale|system|standard)", "utc?|tt|tdb|gps");

  /**
   * A column that is read.
   *
   * @param declared its unit, or for a time its scale; empty if it has the default
   */
  record Subject(Field field, String name, String declared) {
    static Subject of(Field field, String name, Declarations all) {
      List<Aspect> aspects =
          switch (field.quantity()) {
            case MJD -> List.of(Aspect.TIME_SCALE);
            case RA -> List.of(Aspect.UNIT, Aspect.FRAME, Aspect.EQUINOX);
            default -> List.of(Aspect.UNIT);
          };
      return new Subject(
          field, name, aspects.stream().flatMap(it -> all.all(it).stream()).findFirst().orElse(""));
    }
  }

  private final Matcher stem = STEM.matcher("");
  private final List<Subject> subjects;
  private final Set<String> otherNames;
  private final Map<Subject, Mentions> undeclared = new LinkedHashMap<>();

  Remarks(List<Column> columns, List<Subject> subjects) {
    this.subjects = subjects;
    otherNames = columns.stream().map(it -> lower(it.name())).collect(Collectors.toSet());
    Set<String> names = Set.copyOf(otherNames);
    subjects.stream()
        .filter(it -> it.declared.isEmpty())
        .forEach(it -> undeclared.put(it, new Mentions(it.field, it.name, names)));
    subjects.forEach(subject -> otherNames.remove(lower(subject.name)));
  }

  private static Pattern statement(String subjects, String units) {
    return Pattern.compile(" (?:%s)%s(%s) ".formatted(subjects, JOINT, units));
  }

  /** A quick test, for a file with millions of comments. */
  boolean mayRaiseDoubt(String text) {
    String lower = lower(text);
    for (Mentions each : undeclared.values()) {
      if (each.mayBeIn(lower)) {
        return true;
      }
    }
    return stem.reset(lower).find();
  }

  /** Why a table with this text cannot be read. */
  Optional<String> doubt(String text) {
    List<String> words = words(text);
    String sentence = " " + lower(String.join(" ", words)) + " ";
    for (Subject subject : subjects) {
      String unit = subject.field.quantity() == Field.FLUX ? otherJanskys(subject, words) : null;
      if (unit == null && subject.declared.isEmpty()) {
        unit = stated(subject.field, sentence);
        unit = unit == null ? UnitPhrases.find(subject.field, text, otherNames) : unit;
        unit = unit == null ? UnnamedUnits.find(subject.field, lower(text), otherNames) : unit;
      }
      if (unit != null) {
        return Optional.of(
            "it gives units that the header does not, so %s may be in %s; %s"
                .formatted(Row.quote(subject.name), Row.quote(unit), remedy(subject)));
      }
    }
    String lower = lower(text);
    for (Map.Entry<Subject, Mentions> each : undeclared.entrySet()) {
      Optional<String> word =
          each.getValue().mayBeIn(lower) ? each.getValue().unknownWord(lower) : Optional.empty();
      if (word.isPresent()) {
        return Optional.of(
            "it may give %s a unit, since %s is not understood there; %s"
                .formatted(
                    Row.quote(each.getKey().name), Row.quote(word.get()), remedy(each.getKey())));
      }
    }
    return Optional.empty();
  }

  private static String remedy(Subject subject) {
    return "remove it, or state the true unit, as in the name %s[UNIT] or ingest's --unit %s=UNIT"
        .formatted(Row.shortened(subject.name), subject.field.label());
  }

  /**
   * Throws if the column's description or a keyword, such as FLUXUNIT or COMMENT, raises a doubt.
   */
  static void check(Table table, Field field, Column source, Declarations declared) {
    Subject subject = Subject.of(field, source.name(), declared);
    if (!field.hasUnits() || !subject.declared.isEmpty()) {
      return;
    }
    Stream<String> keywords =
        table.metadata().parameters().stream()
            .filter(each -> SPEAKING.matcher(each.column().title()).matches())
            .flatMap(each -> each.values().stream().map(it -> each.column().title() + " " + it));
    List<String> texts =
        Stream.concat(
                declared.all(Aspect.REMARK).stream().map(it -> field.label() + " " + it), keywords)
            .filter(Remarks::isOneRemark)
            .toList();
    if (!texts.isEmpty()) {
      Remarks remarks = new Remarks(table.columns(), List.of(subject));
      for (String text : texts.stream().filter(remarks::mayRaiseDoubt).toList()) {
        Optional<String> doubt = remarks.doubt(text);
        if (doubt.isPresent()) {
          throw new BadInput("the remark " + Row.quote(text) + ": " + doubt.get());
        }
      }
    }
  }

  /** A writer's own YAML or JSON describes all columns at once. */
  private static boolean isOneRemark(String text) {
    return text.length() <= Row.MAX_TEXT_BYTES && !StringUtils.containsAny(text, "\n{");
  }

  /** A remark that names only another column is about that one. */
  private @Nullable String otherJanskys(Subject flux, List<String> words) {
    Double used = Units.scale(Field.FLUX, flux.declared);
    boolean namesFlux = false;
    boolean namesOther = false;
    boolean agrees = false;
    String other = null;
    for (int at = 0; at < words.size(); at++) {
      String word = words.get(at);
      String before = at == 0 ? "" : words.get(at - 1);
      if (otherNames.contains(lower(word))) {
        namesOther = true;
      } else if (word.equalsIgnoreCase(flux.name) || OF_FLUX.matcher(lower(word)).matches()) {
        namesFlux |= !namesOther || !lower(word).startsWith("unit");
      } else if (JANSKYS.matcher(word).matches() && !isQuantity(before, namesFlux)) {
        String unit = before.startsWith("1") ? before + " " + word : word;
        Double scale = Units.scale(Field.FLUX, NANOJANSKYS.matcher(unit).matches() ? "nJy" : unit);
        agrees |= Objects.equals(scale, used);
        other = Objects.equals(scale, used) ? other : unit;
      }
    }
    boolean isAboutFlux = namesFlux || (!namesOther && flux.declared.isEmpty());
    return isAboutFlux && !(agrees && !flux.declared.isEmpty()) ? other : null;
  }

  /** A bare 1 is a scale in "units of 1 uJy", and a quantity in "1 uJy depth". */
  private static boolean isQuantity(String number, boolean isOfTheFlux) {
    return QUANTITY.matcher(number).matches() || (!isOfTheFlux && number.matches("1(\\.0*)?"));
  }

  private @Nullable String stated(Field field, String sentence) {
    Pattern statement =
        switch (field.quantity()) {
          case FLUX -> OTHER_FLUX;
          case RA -> OTHER_ANGLE;
          case RADIUS -> OTHER_RADIUS;
          case MJD -> OTHER_TIME;
          default -> null;
        };
    Matcher found = statement == null ? null : statement.matcher(sentence);
    return found != null && found.find() && !otherNames.contains(found.group(1))
        ? found.group(1)
        : null;
  }

  /** A column's name stays one word, and any other is split at its underscores. */
  private List<String> words(String text) {
    return List.of(StringUtils.split(PREFIX.matcher(text).replaceAll("$1"), BETWEEN_WORDS)).stream()
        .map(word -> StringUtils.stripEnd(word, ".!"))
        .flatMap(
            word -> (isName(word) ? List.of(word) : List.of(StringUtils.split(word, '_'))).stream())
        .toList();
  }

  private boolean isName(String word) {
    return otherNames.contains(lower(word))
        || subjects.stream().anyMatch(subject -> subject.name.equalsIgnoreCase(word));
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
