package skytile.table;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A few words of a file's text, between two stops or commas: which of {@link Field#RA} (for any
 * position), {@link Field#FLUX} and {@link Field#MJD} they speak of, and whether all are plain.
 */
final class Clause {
  /** What has fluxes, angles and times of its own, as in "sky flux". */
  private static final String OTHER_THINGS =
      "sky|background|depth|limits?|limiting|threshold|saturation|template|reference|gain"
          + "|noise|seeing|pointing|telescope|boresight|moon|sun|proper|pm|motion|start|creation|exposure";

  static final Pattern BETWEEN =
      Pattern.compile(
          "(?i)[;\\n]|[,.](?![0-9\\p{L}])|,(?=\\p{L})| (?:and|but|with) (?=(?:the )?(?:"
              + OTHER_THINGS
              + ")\\b)");

  static final String NUMBER = "(?:10\\^|10\\*\\*|[0-9]++(?:\\.[0-9]++)?[eE])?-?[0-9][0-9.]*+";

  private static final Pattern TOKEN =
      Pattern.compile("\\p{L}[\\p{L}0-9]*+|[0-9](?:[0-9.]|[eE]-?[0-9]|[-:T][0-9])*+|[*/^×=<>+%]");

  private static final Pattern OTHER_THING = Pattern.compile(OTHER_THINGS);
  private static final Pattern FLUX = Pattern.compile("(psf?|limit)?flux(es|err|errors?)?");
  private static final Pattern COLUMN = Pattern.compile(FLUX + "|ra|dec|mjds?");

  private static final Pattern OF_FLUX =
      Pattern.compile(
          FLUX + "|f(lux)?units?|flx|fluss|flujos?|bunit|photometry|brightness(es)?|(mag|phot)sys");

  private static final Pattern OF_PLACE =
      Pattern.compile(
          "ra|dec|(ra|dec)units?|ascensions?|declinations?|coord(s|inates?|sys)?|positions?|angles"
              + "|equinox|radec?sys|winkel|koordinaten|coordenadas");

  private static final Pattern OF_TIME =
      Pattern.compile("mjds?|times|zeiten|time(stamps?|scale|sys|unit)");

  /** These may stand around a unit, and give it no other subject. */
  private static final Pattern FILLER =
      Pattern.compile(
          "in|en|einheit|on|is|are|all|the|a|of|as|not|given|values?|everything|data|units?|system|frame|scale"
              + "|both|measurements?|photometric|have|has|been|were|was|by"
              + "|errors?|uncertaint(y|ies)|epoch|time|sys|ab|notes?|nb|comments?|history|about|description|doc|meta|keywords|[=/]");

  /** As in a FITS card, where the key says what the rest is about. */
  private static final Pattern PARAMETER =
      Pattern.compile(
          "[^\\p{L}]*+(?:(?:HIERARCH|meta)(?: [\\w-]++){0,6}? )?([\\w-]++)(?: value)?"
              + " *+[=:] *+'?[-+]?[0-9]");

  /** Paths, options, identifiers, a program's name, and the keys above a value in YAML. */
  private static final Pattern OF_A_PROGRAM =
      Pattern.compile(
          "(?i)^meta(?:(?!flux|mjd| ra| dec)[^:]){0,200}:"
              + "|\\b(?:written|made|produced|generated|created|extracted) by [a-z]\\S*+"
              + "|(?<!\\S)(?:--\\w++|/\\w++/\\S*+|[\\w/-]++\\.[a-z]\\S*+"
              + "|(?!flux|ra_|dec_|mjd)[a-z0-9]++_\\w++)(?: [-+]?[0-9][0-9.]*+)?");

  /** A FITS card that holds one word, such as CTYPE1 = 'RA---TAN'. */
  private static final Pattern SETTING = Pattern.compile("[A-Z0-9_-]{1,8} *+= *+'[^' ]*+ *+'");

  /** Names of other things: "(SIMBAD)", a tag of YAML, and FLUX_ISO. */
  private static final Pattern OTHER_NAME =
      Pattern.compile("\\([A-Z]{4,20}+\\)|!\\S++|(?i)\\b[a-z]++_(?!err\\b|units?\\b)\\w++");

  private static final Pattern BRACKETED = Pattern.compile("\\[([^\\[\\]]{1,40}+)]");

  private static final String NAME = "\\b(?:(?:psf?)?flux(?:es|_?err)?|ra|dec|mjd)\\b";

  private static final String TURNED =
      "(?:swapped|switched|(?:inter|ex)changed|transposed|reversed|inverted|flipped|negated"
          + "|mirrored|squared)\\b";

  /** As in "ra and dec are swapped" and "flux has the opposite sign". */
  private static final String REDEFINED =
      NAME
          + "(?: (?:signs?|values?|columns?|is|are|was|were|has|have|been))*+ (?:"
          + TURNED
          + "|its sign "
          + TURNED
          + "|(?:(?:the|an?) )?(?:opposite|wrong|reversed|inverted|flipped) sign)|\\bsigns? of"
          + " (?:the )?"
          + NAME
          + " (?:is|are|was|were) "
          + TURNED
          + "|^\\W*+"
          + TURNED
          + " "
          + NAME;

  /** As in "errors are variances" and "fluxErr: 3-sigma". Errors of nothing else are a flux's. */
  private static final Pattern OTHER_ERROR =
      Pattern.compile(
          "(?i)(?:^\\W*+(?:(?:the|all|quoted|photometric) ){0,3}+|\\bflux[ _]?)"
              + "(?:err(?:ors?)?|uncertaint(?:y|ies))(?: bars| values?| column)?"
              + "(?: *+[:=(\\[]| (?:is|are|was|were|holds?|gives?|in|as)\\b) *+"
              + "(?:(?:the|an?|in|as|at|given|quoted|expressed|stored) ){0,3}+"
              + "(?:%|(?:variances?|inverse|weights|relative(?! to)|fractional|percent(?:ages?)?"
              + "|squared|(?:[2-9](?:\\.[0-9]++)?|two|three|five)[- ]?(?:sigma|σ))(?!\\p{L})"
              + "|9[0-9](?:\\.[0-9]++)? ?(?:%|percent))");

  private static final Pattern ARITHMETIC =
      Pattern.compile(
          "(?i)\\bra *+: *+(?:the )?declination|\\bdec *+: *+(?:the )?right ascension|"
              + REDEFINED
              + "|"
              + NAME
              + "(?: values?| column)?[ (]*+(?:[*/^×]{1,2}=?|x|times|plus|minus|over)"
              + "[ (]*+(?!1(?![0-9.e]))[0-9]"
              + "|[0-9] *+(?:[*×]|x |times) *+"
              + NAME
              + "|"
              + NAME
              + " *+(?:is|[=:]) *+(?:ref(?:erence)?|template) *+(?:-|minus) *+sci"
              + "|\\b(?:ten|hundred|thousand|million) times"
              + "|\\b(?:ra|dec|flux) \\+ [0-9]"
              + "|\\bmjd *+[-+] *+[0-9]{1,7}(?![-0-9])"
              + "|^\\W*+(?:log|ln|sqrt|asinh)[0-9]*+[ (]++"
              + NAME);

  private final String text;
  private final List<String> tokens;
  private final List<String> words;

  Clause(String text) {
    this.text = text;
    tokens = tokensOf(text);
    words = tokens.stream().map(it -> it.toLowerCase(Locale.ROOT)).toList();
  }

  private static List<String> tokensOf(String text) {
    return TOKEN.matcher(text).results().map(MatchResult::group).toList();
  }

  /** The quantities that it names. */
  Set<Field> subjects() {
    var parameter = PARAMETER.matcher(text);
    if (OTHER_ERROR.matcher(text).find()) {
      return Set.of(Field.FLUX);
    } else if (parameter.lookingAt()
        && !FLUX.matcher(ColumnNames.key(parameter.group(1))).matches()) {
      return parameter.group(1).equalsIgnoreCase("mjd") ? Set.of(Field.MJD) : Set.of();
    }
    Set<Field> named = EnumSet.noneOf(Field.class);
    for (int at = 0; at < words.size(); at++) {
      boolean isADate = word(at).equals("dec") && isAValueOfItsOwn(at);
      String word = isADate || isOfAnotherThing(words, at) ? "" : words.get(at);
      if (OF_FLUX.matcher(word).matches()) {
        named.add(Field.FLUX);
      } else if (OF_PLACE.matcher(word).matches()) {
        named.add(Field.RA);
      } else if (OF_TIME.matcher(word).matches() && !isAValueOfItsOwn(at)) {
        named.add(Field.MJD);
      }
    }
    return named;
  }

  /** As in "limiting flux" and "position angle". */
  static boolean isOfAnotherThing(List<String> words, int at) {
    return (at > 0 && OTHER_THING.matcher(words.get(at - 1)).matches())
        || (at + 1 < words.size()
            && words.get(at + 1).matches("limits?|threshold|radius|angles?|ratio"));
  }

  /** A word by which it {@linkplain Definition defines} a column as something else. */
  Optional<String> redefiningWord(Field quantity) {
    String prose = BRACKETED.matcher(text).replaceAll(" in $1 / ");
    prose =
        OTHER_NAME.matcher(OF_A_PROGRAM.matcher(prose).replaceAll(" name ")).replaceAll(" name ");
    return Definition.oddWord(new Clause(prose).words, quantity);
  }

  /** As in "MJD 61409", "5 Dec" and "3 times". */
  private boolean isAValueOfItsOwn(int at) {
    return (isNumber(at - 1) || isNumber(at + 1)) && !isArithmetic();
  }

  /** Whether this, which is a clause less its units, says nothing of what has them. */
  static boolean isFiller(String rest) {
    return tokensOf(rest.toLowerCase(Locale.ROOT)).stream().allMatch(FILLER.asMatchPredicate());
  }

  /** As in "flux * 1000". */
  boolean isArithmetic() {
    return ARITHMETIC.matcher(text).find() || OTHER_ERROR.matcher(text).find();
  }

  /**
   * The first word that is not known to leave a column's meaning alone. It is empty if there is
   * none, or no column is named, or the clause only lists columns or gives a keyword's value.
   */
  String unclearWord() {
    return new Clause(OF_A_PROGRAM.matcher(text).replaceAll(" ")).firstUnclearWord();
  }

  private String firstUnclearWord() {
    long columns = words.stream().filter(COLUMN.asMatchPredicate()).distinct().count();
    boolean isAList =
        columns > 2
            && words.stream()
                .dropWhile(COLUMN.asMatchPredicate().negate())
                .noneMatch(PlainWords::bringsAUnit);
    boolean isAValue =
        (PARAMETER.matcher(text).lookingAt() || SETTING.matcher(text).lookingAt())
            && !FLUX.matcher(word(0)).matches();
    for (int at = 0; at < words.size() && columns > 0 && !isAList && !isAValue; at++) {
      if (!isPlain(at)) {
        return tokens.get(at);
      }
    }
    return "";
  }

  private boolean isPlain(int at) {
    String word = words.get(at);
    if (isNumber(at)) {
      return at == 0
          || word.matches("(19|20)[0-9]{2}(\\.0)?|.*[0-9][-:t][0-9].*")
          || (PlainWords.takesANumber(word(at - 1)) && !isAnOffset(at))
          || word(at + 1).matches("percent|%|arcsec|pixels?|decimals|bits?")
          || (word.equals("1") && word(at + 1).equals("sigma"));
    } else if (word.matches("arcsec|percent|%")) {
      return isNumber(at - 1);
    }
    if (word(at - 1).equals("per") && !word.matches("row|line|source|detection|chip|exposure")) {
      return false;
    }
    boolean isProperName =
        !word.equals(tokens.get(at))
            && !PlainWords.bringsAUnit(word(word(at - 1).matches("the|an?") ? at - 2 : at - 1))
            && !PlainWords.isAVerb(word);
    return isProperName
        || word.matches("\\p{L}++[0-9]\\w*|[/=<>+]")
        || COLUMN.matcher(word).matches()
        || PlainWords.has(word);
  }

  /** As in "dec + 90", and unlike "Dec +30". */
  private boolean isAnOffset(int at) {
    return word(at - 1).equals("+") && text.contains("+ " + tokens.get(at));
  }

  private String word(int at) {
    return at < 0 || at >= words.size() ? "" : words.get(at);
  }

  private boolean isNumber(int at) {
    return !word(at).isEmpty() && Character.isDigit(word(at).charAt(0));
  }
}
