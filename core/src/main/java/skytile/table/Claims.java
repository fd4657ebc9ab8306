package skytile.table;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.Strings;
import skytile.table.FileText.Finding;

/**
 * What text says of a position, a flux or a time itself, and not of something else. It never gives
 * a unit: it is only held against the one that the survey or the default gives.
 *
 * <p>A claim is a number: a unit in degrees or nJy, or {@link #of(TimeScale)}. If the least and the
 * greatest of a kind agree with a unit, all do, so no others are kept. For one thread.
 */
final class Claims {
  private static final Set<Field> ANY = Set.of(Field.RA, Field.FLUX, Field.MJD);

  /** Of words that no unit agrees with, such as ADU or B1950. */
  private static final double UNREADABLE = Double.POSITIVE_INFINITY;

  /** A zero point is often given to three decimals. */
  private static final double TOLERANCE = 1e-3;

  private static final Pattern NUMBER = Pattern.compile("(?<![\\p{L}0-9.])" + Clause.NUMBER);

  private static final Pattern FLUX_UNIT =
      Pattern.compile(
          "(?i)(?:(?<link>(?:^|\\bin|\\bof|[(\\[:=]|units?|corresponds? to|equals?)"
              + " *+)?(?<![\\p{L}0-9.])(?<factor>"
              + Clause.NUMBER
              + ") *+)?(?<!\\p{L})(?<unit>(?:(?:nano|micro|milli|kilo|mega)[-_ ])?\\p{L}{0,12}"
              + "(?:jy|jansk|mgy|magg(?:y|ies))\\p{L}*+)");

  private static final Pattern ANGLE =
      Pattern.compile(
          "(?i)(?:\\bin |[(\\[:_]|units?:? ) *+(?:decimal"
              + " )?(deg(?:rees?)?|arc(?:sec|min)\\p{L}*+|mas)\\b(?!/\\D)");

  /** Makes another unit of the one before it, as in "nJy * 1000", "deg/15" and "nJy arcsec-2". */
  private static final Pattern AFTER_A_UNIT =
      Pattern.compile(
          "(?i)[\\])]? *+(?:[*/^×·]{1,2}+|x|times|over)[ (]*+(?!1(?![0-9.e^]))"
              + Clause.NUMBER
              + "(?![0-9.]| *+(?:sigma|σ|-))"
              + "|(?:/| per )(?!(?:ab|icrs|j2000|tai|njy|deg\\w*|row|line|source|detection|chip"
              + "|exposure|visit|band)\\b)\\(?\\p{L}++\\S*+"
              + "| *+[/*] *+(?:s|sec(?:ond)?|sr|beam|pix(?:el)?|arc(?:sec|min))(?:\\W{0,2}2|²)?"
              + "(?= *+(?:$|[\\])']))"
              + "|[ .*]\\p{L}{1,6}+(?:\\^|\\*\\*)?\\(?-[12]\\b(?<!(?:dr|ps|ccd|chip|band)-[12])"
              + "|[2²]| squared");

  private static final Pattern BEFORE_A_UNIT =
      Pattern.compile(
          "(?i)(?:\\b(?:log|ln|dex|sqrt|asinh|square|inverse)(?:10)?[ (]*+|\\b1 ?/ ?)$");

  private static final int LONGEST_BEFORE_A_UNIT = 12;

  /** Positions have these in small units. */
  private static final Pattern OF_A_DISTANCE =
      Pattern.compile("(?i)err|uncert|offset|precis|accura|resid|rms|separ|match|radius|motion");

  private static final Pattern DEC = Pattern.compile("(?i)dec(?!imal)");
  private static final String RA = "(?i)(?<!\\p{L})(?:r\\.?a|ascensions?)(?!\\p{L})";
  private static final Pattern NAMES_RA = Pattern.compile(RA);
  private static final Pattern ENDS_IN_RA = Pattern.compile(RA + " *+$");
  private static final Pattern IN_HOURS =
      Pattern.compile("(?i)(?<!\\p{L})(?:hh?|hrs?|hours?|hourangle|hms|sexagesimal)(?!\\p{L})");
  private static final Pattern COLUMN_NUMBERS =
      Pattern.compile("(?i)\\bcolumns? [0-9]++(?:(?: and |-)[0-9]++)?");
  private static final Pattern MAGNITUDE_FORMULA = Pattern.compile("2\\.5[ *]*+log");

  /** A number that follows its very name is a zero point, however unusual. */
  private static final Pattern ZERO_POINT_ITSELF =
      Pattern.compile(
          "(?i)(?<![\\w-])(?:(?:mag|phot)?[_-]?(?:zpt?|zero[ _-]?(?:point|pt))|magzero)(?: value)?"
              + " *+(?:[=:]|is)? *+'?([-+]?[0-9]++(?:\\.[0-9]*+)?+(?:e[-+]?[0-9]++)?+)(?![\\w%-])");

  private static final Pattern OF_A_CORRECTION =
      Pattern.compile(
          "(?i)err|unc|rms|sig|scatter|std|precis|accura|offset|corr|delta|drift|resid|stars|version");

  private static final Pattern FORMER_UNIT =
      Pattern.compile("(?i)(?<!be |not |yet )\\b(?:converted|calibrated) from [^\\s)]++");
  private static final Pattern IN = Pattern.compile("(?i) *+(?:in|per) ");
  private static final Pattern TAI = Pattern.compile("(?i)(?<!\\p{L})tai(?!\\p{L})");
  private static final Pattern OF_A_FLUX_SCALE = Pattern.compile("(?i)flu?x|photo");

  /** Text with none of these, and no word of a doubt, makes no claim. */
  private static final WordTree<String> CUES = new WordTree<>();

  static {
    Pattern.compile(" ")
        .splitAsStream(
            "*flux* ra dec mjd* tai *jy *jansk* coord* position* times timestamps brightness* bunit"
                + " funit error* uncertaint*")
        .forEach(cue -> CUES.put(cue, cue));
  }

  private record Claim(double value, Finding finding) {}

  private final Map<Doubt, Claim> least = new EnumMap<>(Doubt.class);
  private final Map<Doubt, Claim> greatest = new EnumMap<>(Doubt.class);

  /** Words beside a column's name that are not known to be plain. */
  private final Map<Doubt, Finding> unclear = new EnumMap<>(Doubt.class);

  static double of(TimeScale scale) {
    return switch (scale) {
      case TAI -> 1;
      case UTC -> 2;
      case TT -> 3;
      case GPS -> 4;
    };
  }

  static boolean hasACue(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (CUES.find(text, at, (_, _, _, _) -> {}) > at) {
        return true;
      }
    }
    return false;
  }

  /**
   * A clause that names nothing, as "in uJy", speaks of what the last one did.
   *
   * @param isADescription whether the text is a column's own, and so all about that column
   */
  void add(String text, boolean isADescription) {
    Set<Field> last = ANY;
    boolean followsRa = false;
    for (String words : (Iterable<String>) Clause.BETWEEN.splitAsStream(text)::iterator) {
      Clause clause = new Clause(words);
      Set<Field> named = clause.subjects();
      Reading reading =
          new Reading(
              FORMER_UNIT.matcher(words).replaceAll(""),
              !named.isEmpty() || isADescription,
              followsRa);
      followsRa = ENDS_IN_RA.matcher(words).find();
      boolean isBare = named.isEmpty() && Clause.isFiller(reading.rest.toString());
      if (named.isEmpty()
          && (isADescription || last.size() == 1)
          && IN.matcher(words).lookingAt()) {
        for (Field quantity : isADescription ? ANY : last) {
          noteOdd(quantity, reading.redefiningWord(quantity, quantity.label() + " "), words);
        }
      }
      last = isADescription ? ANY : isBare ? last : named;
      reading.noteAbout(last);
      String unknown = named.isEmpty() ? "" : clause.unclearWord();
      for (Field quantity : named) {
        noteOdd(
            quantity,
            clause.isArithmetic()
                ? Optional.of(words.strip())
                : reading.redefiningWord(quantity, ""),
            words);
        if (!unknown.isEmpty()) {
          unclear.putIfAbsent(Doubt.ofUnit(quantity), finding(unknown, words));
        }
      }
    }
  }

  private void noteOdd(Field quantity, Optional<String> word, String clause) {
    word.ifPresent(it -> note(Doubt.ofUnit(quantity), new Claim(UNREADABLE, finding(it, clause))));
  }

  void addAll(Claims other) {
    addUnits(other);
    other.unclear.forEach(unclear::putIfAbsent);
  }

  /** For a title or a note on one row, which need not be plain. */
  void addUnits(Claims other) {
    other.least.forEach(this::note);
    other.greatest.forEach(this::note);
  }

  boolean isEmpty() {
    return least.isEmpty() && unclear.isEmpty();
  }

  /** A claim of this kind that is not of the given unit. */
  Optional<Finding> against(Doubt doubt, double unit) {
    return Stream.of(least.get(doubt), greatest.get(doubt))
        .filter(claim -> claim != null && Math.abs(claim.value / unit - 1) > TOLERANCE)
        .map(Claim::finding)
        .findFirst();
  }

  Optional<Finding> unclear(Doubt doubt) {
    return Optional.ofNullable(unclear.get(doubt));
  }

  private void note(Doubt doubt, Claim claim) {
    least.merge(doubt, claim, (old, next) -> next.value < old.value ? next : old);
    greatest.merge(doubt, claim, (old, next) -> next.value > old.value ? next : old);
  }

  private static Finding finding(String word, String clause) {
    return new Finding(Row.shortened(word), Row.shortened(StringUtils.normalizeSpace(clause)));
  }

  /** The units in one clause, whatever they are of. */
  private final class Reading {
    private final String text;
    private final List<Map.Entry<Doubt, Claim>> units = new ArrayList<>();

    /** The clause, with blanks in their places. */
    private final StringBuilder rest;

    Reading(String text, boolean hasASubject, boolean followsRa) {
      this.text = text;
      rest = new StringBuilder(text);
      for (Matcher unit = FLUX_UNIT.matcher(text); unit.find(); ) {
        // In "flux > 5 uJy" the unit is only that number's.
        if (unit.group("factor") == null || unit.group("link") != null) {
          takeWhole(Doubt.FLUX_UNIT, nanojanskys(unit), unit.start(), unit.end());
        }
      }
      if (!units.isEmpty()) {
        COLUMN_NUMBERS.matcher(text).results().forEach(it -> blank(it.start(), it.end()));
      }
      for (Matcher scale = TAI.matcher(text); scale.find(); ) {
        take(Doubt.TIME, of(TimeScale.TAI), scale.start(), scale.end());
      }
      Matcher formula = MAGNITUDE_FORMULA.matcher(text);
      if (formula.find()) {
        readZeroPoints(formula.start(), formula.end());
      }
      if (hasASubject && !OF_A_DISTANCE.matcher(text).find()) {
        readAngles(followsRa);
      }
      FileText.findWords(text, (doubt, _, from, to) -> readWord(doubt, from, to));
    }

    /** A dec is in degrees beside an ra in hours too. */
    private void readAngles(boolean followsRa) {
      boolean areDegreesOfDec =
          IN_HOURS.matcher(text).find()
              || (DEC.matcher(text).find() && !followsRa && !NAMES_RA.matcher(text).find());
      for (Matcher unit = ANGLE.matcher(text); unit.find(); ) {
        double degrees =
            Objects.requireNonNullElse(Units.scale(Field.RA, unit.group(1)), UNREADABLE);
        boolean isInDecsName = text.regionMatches(true, unit.start() - 3, "dec_", 0, 4);
        if (degrees != 1 || !(areDegreesOfDec || isInDecsName)) {
          takeWhole(Doubt.ANGLE, degrees, unit.start(1), unit.end(1));
        }
      }
    }

    private void readWord(Doubt doubt, int from, int to) {
      String word = text.substring(from, to).toLowerCase(Locale.ROOT);
      switch (doubt) {
        case HOURS -> take(doubt, Objects.requireNonNull(Units.scale(Field.RA, "h")), from, to);
        case RADIANS -> take(doubt, Math.toDegrees(1), from, to);
        case TIME -> {
          boolean isUtc = word.matches("ut|gmt|universal.time");
          TimeScale scale = TimeScale.named(isUtc ? "UTC" : word);
          take(doubt, scale == null ? UNREADABLE : of(scale), from, to);
        }
        case ZERO_POINT -> readZeroPoints(from, to);
        case EQUINOX -> {
          if (!FileText.hasOnlyTheUsualNumber(doubt, text)) {
            note(doubt, claim(UNREADABLE, from, to));
          }
        }
        case FACTOR -> readFactor(word, from, to);
        case FRAME, MAGNITUDES, FLUX_UNIT -> {
          // Units are read apart, and some phrases only lead up to one.
          boolean isAUnit = FLUX_UNIT.matcher(word).matches();
          boolean leadsToOne =
              word.matches("the.units|flux.in.1.*") && FLUX_UNIT.matcher(text).find();
          if (!isAUnit && !leadsToOne) {
            take(doubt, UNREADABLE, from, to);
          }
        }
        default -> {}
      }
    }

    /** A zero point is about fluxes wherever it stands. Its error or its count is none. */
    private void readZeroPoints(int from, int to) {
      boolean isAFlux = Strings.CI.startsWith(text.substring(from), "flux");
      NUMBER
          .matcher(text)
          .results()
          .map(MatchResult::group)
          .mapToDouble(Conversion::number)
          .map(number -> isAFlux ? 2.5 * Math.log10(number) : number)
          .filter(magnitude -> magnitude > 8 && magnitude < 40)
          .forEach(it -> note(Doubt.ZERO_POINT, claim(Units.ofZeroPoint(it), from, to)));
      Matcher own = ZERO_POINT_ITSELF.matcher(text);
      if (own.find() && !OF_A_CORRECTION.matcher(text).find()) {
        note(Doubt.ZERO_POINT, claim(Units.ofZeroPoint(Conversion.number(own.group(1))), from, to));
      }
    }

    private void readFactor(String word, int from, int to) {
      if (FileText.hasOnlyTheUsualNumber(Doubt.FACTOR, rest.toString())) {
        return;
      } else if (OF_A_FLUX_SCALE.matcher(word).lookingAt()) {
        note(Doubt.FACTOR, claim(UNREADABLE, from, to));
        return;
      }
      take(Doubt.FACTOR, UNREADABLE, from, to);
      NUMBER.matcher(text).results().forEach(number -> blank(number.start(), number.end()));
    }

    /** A unit that is only part of an expression agrees with none. */
    private void takeWhole(Doubt doubt, double value, int from, int to) {
      Matcher before =
          BEFORE_A_UNIT
              .matcher(text)
              .region(Math.max(0, from - LONGEST_BEFORE_A_UNIT), from)
              .useTransparentBounds(true);
      Matcher after = AFTER_A_UNIT.matcher(text).region(to, text.length());
      int start = before.find() ? before.start() : from;
      int end = after.lookingAt() ? after.end() : to;
      take(doubt, start == from && end == to ? value : UNREADABLE, start, end);
    }

    private void take(Doubt doubt, double value, int from, int to) {
      units.add(Map.entry(doubt, claim(value, from, to)));
      blank(from, to);
    }

    private void blank(int from, int to) {
      for (int at = from; at < to; at++) {
        rest.setCharAt(at, ' ');
      }
    }

    private Claim claim(double value, int from, int to) {
      return new Claim(value, finding(text.substring(from, to).strip(), text));
    }

    /** The quantity's units that were read are claims of their own, and so are no odd words. */
    Optional<String> redefiningWord(Field quantity, String subject) {
      boolean hasAUnit = units.stream().anyMatch(unit -> unit.getKey().quantity == quantity);
      return new Clause(subject + (hasAUnit ? withUnitsAsRead() : text)).redefiningWord(quantity);
    }

    private String withUnitsAsRead() {
      StringBuilder all = new StringBuilder();
      for (int at = 0; at < text.length(); at++) {
        if (!isBlanked(at)) {
          all.append(text.charAt(at));
        } else if (at == 0 || !isBlanked(at - 1)) {
          all.append(' ').append(Definition.READ_UNIT).append(' ');
        }
      }
      return all.toString();
    }

    private boolean isBlanked(int at) {
      return rest.charAt(at) != text.charAt(at);
    }

    void noteAbout(Set<Field> quantities) {
      units.stream()
          .filter(unit -> quantities.contains(unit.getKey().quantity))
          .forEach(unit -> note(unit.getKey(), unit.getValue()));
    }
  }

  private static double nanojanskys(Matcher unit) {
    String factor = Objects.requireNonNullElse(unit.group("factor"), "1");
    double times = Conversion.number(factor.replaceFirst("10(\\^|\\*\\*)", "1e"));
    boolean isLarge = Strings.CI.startsWithAny(unit.group("unit"), "kilo", "mega");
    return NameDeclarations.of(Field.FLUX, unit.group("unit")).stream()
        .map(it -> Units.scale(Field.FLUX, it.value()))
        .filter(scale -> scale != null && !isLarge && times > 0)
        .findFirst()
        .map(scale -> scale * times)
        .orElse(UNREADABLE);
  }
}
