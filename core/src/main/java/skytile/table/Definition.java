package skytile.table;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A clause that says what a column is or is in, as "flux in Crab" and "ra holds the declination"
 * do. Unlike a remark on where values come from, it must be known to agree with the column: a word
 * that is missing here costs a refusal, and never a wrong value. The words are in lower case.
 */
final class Definition {
  /** Stands for a unit that was read, and is held against the column's by its value. */
  static final String READ_UNIT = "njy";

  /** No sentence is longer. Without a bound, the time would grow with the square of a text. */
  private static final int MAX_WORDS = 100;

  private static final String OF_A_PLACE = "centroid|position|coord(inate)?|cent(er|re)|angle";

  /** A column's names, and the nouns that it may be said to be. */
  private record Meaning(Field quantity, Pattern names, Pattern nouns) {}

  private static final List<Meaning> MEANINGS =
      List.of(
          new Meaning(
              Field.FLUX,
              words("(psf?)?flux(es)?|brightness(es)?|bunit|f(lux)?units?"),
              nouns(
                  "\\w*flux(es|density)?|density|brightness|photometry|amplitude|sum|difference")),
          new Meaning(
              Field.FLUX,
              words("(psf?)?fluxerr(ors?)?"),
              nouns("\\w*err(or)?|uncertaint(y|ies)|sigma|deviation|noise|rms")),
          new Meaning(Field.RA, words("ra"), nouns("ra|ascension|" + OF_A_PLACE)),
          new Meaning(Field.RA, words("dec"), nouns("dec|declination|" + OF_A_PLACE)),
          new Meaning(
              Field.RA,
              words("positions?|coord(s|inates?)"),
              nouns("ra|dec|ascension|declination|" + OF_A_PLACE)),
          new Meaning(
              Field.MJD,
              words("mjds?|times|timestamps"),
              nouns("mjd|time(stamp)?|date|mid(point|dle)?|cent(er|re)|epoch|exposure")));

  private static final Pattern NAME = words("flux(es|err)?|ra|dec|mjd|and|/");

  /** These say no more than that a column has values. */
  private static final Pattern ANY_MEANING =
      nouns(
          "same|those|one|value|number|column|measurement|estimate|result|output|mean|average|median"
              + "|fit|best|placeholder|nan|null|float|double|real|string|key|name|njy|degree|\\w*[0-9]");

  /** The words before these say which one is meant, as in "Unix time". */
  private static final Pattern FRAME =
      nouns("unit|system|frame|scale|zone|clock|plane|time|coord(inate)?|position|angle|value");

  /** Plain words that make a unit or a frame of their own. */
  private static final Pattern MEASURE =
      nouns("pixel|sigma|snr|noise|detector|chip|ccd|instrument|camera|gain|physical");

  private static final Pattern COPULA = words("is|are|was|were|be|been|=");
  private static final Pattern HOLDS = nouns("hold|contain|mean|give|store|represent|denote");

  /** These may stand between a column and what is said of it. */
  private static final Pattern BETWEEN =
      words(
          "values?|columns?|has|have|really|actually|still|here|all|both|now|given|expressed|stored"
              + "|measured|reported|recorded|written|quoted|kept|specified");

  /** "A negative flux" is not the column. */
  private static final Pattern SOME_VALUES =
      words("negative|positive|zero|null|nan|missing|blank|empty|no|high|low|large|small|bad");

  private static final Pattern ARTICLE = words("the|an?|its|their|this|these|each|every|our");

  /** Each ends a phrase. */
  private static final Pattern JOINT =
      words(
          "of|in|on|at|to|for|from|with|without|by|via|per|as|using|against|near|within|over|between"
              + "|above|below|after|before|if|when|where|which|that|because|but|or|and|not|is|are|was"
              + "|were|only|[/=<>]");

  /** Arithmetic in words, wherever it stands in what is said of a column. */
  private static final Pattern AMOUNT =
      words(
          "half|twice|(tenth|hundredth|thousandth|millionth|ratio|fraction)s?|square|cubed?|root"
              + "|inverse|reciprocal|asinh|sqrt|logged|pedestal|multiplied|divided|scaled|factor");

  private static final Pattern BEFORE_AN_AMOUNT = words("by|add|subtract|away|plus|minus");
  private static final Pattern AFTER_AN_AMOUNT = words("added|subtracted|plus|minus|too");

  private final List<String> words;
  private final Field quantity;

  private Definition(List<String> words, Field quantity) {
    this.quantity = quantity;
    this.words = words;
  }

  /** The first word that gives the quantity a unit or a meaning that is not known. */
  static Optional<String> oddWord(List<String> words, Field quantity) {
    List<String> first = words.stream().limit(MAX_WORDS).map(Row::shortened).toList();
    Definition clause = new Definition(first, quantity);
    return IntStream.range(0, first.size())
        .filter(clause::beginsASubject)
        .mapToObj(clause::ofSubject)
        .flatMap(Optional::stream)
        .findFirst()
        .or(clause::amount);
  }

  private boolean isAColumn(int at) {
    return MEANINGS.stream().anyMatch(column -> is(at, column.names));
  }

  private boolean isOfTheQuantity(int at) {
    return MEANINGS.stream().anyMatch(it -> it.quantity == quantity && is(at, it.names));
  }

  /** In "the scatter of the flux is", the subject is the scatter. */
  private boolean beginsASubject(int at) {
    int before = is(at - 1, ARTICLE) ? at - 2 : at - 1;
    boolean isAnObject =
        is(before, JOINT) && !word(before - 1).matches("units?|values?") && !isMark(before);
    return isAColumn(at)
        && !isAnObject
        && !isAColumn(at - 1)
        && !is(at - 1, SOME_VALUES)
        && !Clause.isOfAnotherThing(words, at);
  }

  private Optional<String> ofSubject(int first) {
    int at = first;
    while (isAColumn(at) || (word(at).matches("and|/") && isAColumn(at + 1))) {
      at++;
    }
    if (IntStream.range(first, at).noneMatch(this::isOfTheQuantity)) {
      return Optional.empty();
    }
    List<String> subjects = words.subList(first, at);
    boolean isAUnit = word(at - 1).matches(".*units?") || word(first - 2).matches("units?");
    boolean isLinked = false;
    boolean isHeld = false;
    for (; is(at, BETWEEN) || is(at, COPULA) || is(at, HOLDS) || word(at).matches("units?"); at++) {
      isAUnit |= word(at).matches("units?");
      isLinked |= is(at, COPULA);
      // In "flux mean" it is a noun.
      isHeld |= is(at, HOLDS) && is(at + 1, ARTICLE);
    }
    if (word(at).matches("in|on|per")) {
      return unit(at + 1, !word(at).equals("on"));
    } else if (isAUnit && (isLinked || word(at).equals("of") || at == words.size() - 1)) {
      return unit(word(at).equals("of") ? at + 1 : at, true);
    } else if (isHeld || (isLinked && (is(at, ARTICLE) || isAColumn(at)))) {
      return meaning(is(at, ARTICLE) ? at + 1 : at, subjects);
    } else if (word(at).equals("as") && is(at - 1, BETWEEN)) {
      return unit(at + 1, true);
    }
    Optional<String> odd = isLinked ? state(at) : Optional.empty();
    int rest = at;
    boolean isItsTopic =
        first == (is(0, ARTICLE) ? 1 : 0)
            && subjects.stream().allMatch(NAME.asMatchPredicate())
            && subjects.size() <= (subjects.contains("and") ? 3 : 2);
    return isItsTopic ? odd.or(() -> sequel(rest)) : odd;
  }

  /** A unit has no article, and so is told from the place in "flux in a circular aperture". */
  private Optional<String> unit(int from, boolean mayBeAUnit) {
    boolean hasAnArticle = is(from, ARTICLE);
    int start = hasAnArticle ? from + 1 : from;
    int head = end(start) - 1;
    if (head < start || word(start).equals(READ_UNIT)) {
      return Optional.empty();
    } else if (word(start).matches("units?") && word(start + 1).equals("of")) {
      return unit(start + 2, mayBeAUnit);
    } else if (is(head, FRAME)) {
      return firstUnknown(start, head + 1);
    } else if (isAMultipleOfItsUnit(start, head)) {
      return Optional.of(word(start));
    }
    boolean isAUnit = mayBeAUnit && !hasAnArticle && !isNumber(start) && !isNumber(start + 1);
    return isAUnit ? firstUnknown(head, head + 1) : Optional.empty();
  }

  /** As in "1e-3 deg" and "log degrees". */
  private boolean isAMultipleOfItsUnit(int start, int head) {
    return head > start
        && word(start).matches("(?!1$|(19|20)[0-9]{2}(\\.0)?$)[0-9].*|log|ln|square")
        && word(head).matches(quantity == Field.MJD ? "d|days?" : "deg(rees?)?")
        && quantity != Field.FLUX;
  }

  private Optional<String> meaning(int start, List<String> subjects) {
    int head = end(start) - 1;
    boolean agrees =
        head < start
            || is(head, ANY_MEANING)
            || MEANINGS.stream()
                .filter(column -> subjects.stream().anyMatch(column.names.asMatchPredicate()))
                .anyMatch(column -> is(head, column.nouns));
    if (!agrees) {
      return Optional.of(word(head));
    }
    return is(head, FRAME) ? firstUnknown(start, head) : Optional.empty();
  }

  /**
   * As in "flux is relative". With a sequel, as in "vetted by eye", it says where values are from.
   */
  private Optional<String> state(int start) {
    int end = end(start);
    if (is(end - 1, FRAME) && end > start + 1) {
      return firstUnknown(start, end - 1);
    }
    boolean hasASequel = end < words.size() && !word(end).matches("and|since");
    return hasASequel || end == start || isNumber(start) || isKnown(end - 1)
        ? Optional.empty()
        : Optional.of(word(end - 1));
  }

  /** Whatever else follows a column's very name, up to where it says whence the values are. */
  private Optional<String> sequel(int start) {
    int end = end(start);
    int head = end - 1;
    Optional<String> odd = Optional.empty();
    if (head >= start && is(head, FRAME)) {
      odd = firstUnknown(start, end);
    } else if (head >= start && !isKnown(head) && !isASource(end)) {
      odd = Optional.of(word(head));
    }
    boolean goesOn = word(end).equals("to") || (is(end, ARTICLE) && end > start);
    return goesOn ? odd.or(() -> sequel(end + 1)) : odd;
  }

  private boolean isASource(int at) {
    return word(at).matches("by|from|with|via|using")
        || (word(at - 1) + word(at)).equals("relativeto");
  }

  /**
   * As in "100 added to flux" and "flux is half the true value", and unlike "half have no flux".
   */
  private Optional<String> amount() {
    int column =
        IntStream.range(0, words.size()).filter(this::isOfTheQuantity).findFirst().orElse(-1);
    boolean isSaidOf = column >= 0 && beginsASubject(column);
    for (int at = 0; at < words.size() && column >= 0; at++) {
      boolean isSaid = isSaidOf && at > column && !word(at - 1).matches("least|chi|mean|not");
      boolean isAnOffset =
          isNumber(at)
              && (is(at - 1, BEFORE_AN_AMOUNT) || is(at + 1, AFTER_AN_AMOUNT))
              && !word(at + 1).matches("sigma|arcsec|mas|pixels?|percent|%");
      if (isAnOffset || (isSaid && (is(at, AMOUNT) || isAnInterval(at) || isAShift(at)))) {
        return Optional.of(word(at));
      }
    }
    return Optional.empty();
  }

  /** As in "fluxErr is 3 sigma". */
  private boolean isAnInterval(int at) {
    int before = is(at - 1, ARTICLE) ? at - 2 : at - 1;
    return (is(before, COPULA) || is(before, HOLDS))
        && word(at + 1).matches("sigma|percent|%")
        && !word(at).matches("1|one|68(\\.[0-9]+)?")
        && !word(at + 2).matches("or|and");
  }

  /** As in "mjd is days since 2000" and "dec is the negative of". */
  private boolean isAShift(int at) {
    return word(at).matches("days|counts|counted|negative")
        && word(at + 1).matches(word(at).equals("negative") ? "of" : "since|from");
  }

  /** Of a phrase. What follows its noun, as in "the flux measured", is no part of it. */
  private int end(int start) {
    int at = start;
    while (at < words.size()
        && !is(at, JOINT)
        && !(at > start && (is(at, ARTICLE) || isAColumn(at - 1) || followsItsNoun(at)))) {
      at++;
    }
    return at;
  }

  private boolean followsItsNoun(int at) {
    return word(at).matches(".+ed|taken|given|found|relative|since") && is(at + 1, JOINT);
  }

  private Optional<String> firstUnknown(int from, int to) {
    return IntStream.range(from, to)
        .filter(at -> !isKnown(at) || is(at, MEASURE))
        .mapToObj(this::word)
        .findFirst();
  }

  private boolean isKnown(int at) {
    return PlainWords.has(word(at))
        || isAColumn(at)
        || word(at)
            .matches(".*[0-9].*|\\w*(zp|zero)\\w*|d|days?|grad|grados|scale|angles?|coords?");
  }

  private boolean isMark(int at) {
    return word(at).matches("[/=]|and|but|because|that");
  }

  private boolean isNumber(int at) {
    return word(at).matches("[0-9].*");
  }

  private boolean is(int at, Pattern pattern) {
    return pattern.matcher(word(at)).matches();
  }

  private String word(int at) {
    return at < 0 || at >= words.size() ? "" : words.get(at);
  }

  private static Pattern words(String any) {
    return Pattern.compile(any);
  }

  private static Pattern nouns(String any) {
    return Pattern.compile("(?:" + any + ")s?");
  }
}
