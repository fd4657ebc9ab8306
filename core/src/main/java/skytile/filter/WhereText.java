package skytile.filter;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.parser.TokenMgrException;
import skytile.world.BadInput;

/**
 * The text of a {@code where} expression, and its parsing.
 *
 * <p>JSqlParser knows every SQL dialect, and some of their syntax takes it exponential time or
 * hides in a node where it would be overlooked. So its tokens are screened first, and it parses
 * only text made of the few words that filters have.
 */
final class WhereText {
  static final int MAX_LENGTH = 16_384;
  static final int MAX_NESTING = 32;
  static final int MAX_OPERATORS = 256;

  private static final Pattern NUMBER =
      Pattern.compile("0X[0-9A-F]{1,16}|(?=.{1,60}$)(\\d+\\.?\\d*|\\.\\d+)(E[-+]?\\d{1,3})?");
  private static final Pattern WORD_OR_QUOTE = Pattern.compile("'[^']*+'|\"[^\"]*+\"|[\\w.]++");
  private static final Pattern OPENING = Pattern.compile("[\\s\\h]*+\\(");
  private static final Pattern NEAR = Pattern.compile("(?i)\\bnear[\\s\\h]*+\\([\\s\\h]*+(\\w++)");
  private static final Set<String> OPERATORS =
      Set.of("+ - * / % & | << >> = <> != < <= > >=".split(" "));
  private static final Map<String, String> HABITS =
      Map.of("&&", "AND", "||", "OR", "!", "NOT", "==", "=", "=>", ">=", "=<", "<=");

  /** The classes of token by which adjacent tokens are checked. */
  private enum Kind {
    VALUE,
    FUNCTION,
    OPEN,
    CLOSE,
    COMMA,
    OPERATOR
  }

  final Names names;
  private final String parameter;
  private final String text;

  /** A field may be named like any word of SQL, so the parser sees each as a row of z's. */
  private final String disguised;

  /** Its mistakes are reported under the parameter's name. */
  WhereText(String parameter, String text, Names names) {
    if (text.length() > MAX_LENGTH) {
      throw new BadInput(
          "%s has %s characters, and the limit is %s. Send many positions as a watchlist"
              .formatted(parameter, text.length(), MAX_LENGTH));
    }
    if (text.isBlank()) {
      throw new BadInput("where is empty: give a condition, such as snr > 10, or leave it out");
    }
    this.parameter = parameter;
    this.text = text;
    this.names = names;
    disguised =
        WORD_OR_QUOTE
            .matcher(text)
            .replaceAll(it -> isBareField(it) ? "z".repeat(it.group().length()) : "$0");
  }

  static List<String> catalogNamesIn(String text) {
    return NEAR.matcher(text).results().map(it -> it.group(1)).distinct().toList();
  }

  /** A name that a call of near gives was meant as a catalogue's. */
  private String adviceOn(String unknown) {
    return catalogNamesIn(text).contains(unknown) ? names.catalogAdvice() : names.advice(unknown);
  }

  /** A survey's column may be named like a function that came later. */
  private boolean isBareField(MatchResult found) {
    String word = found.group();
    return !word.startsWith("\"") && names.isValue(word) && !isCall(word, found.end());
  }

  private boolean isCall(String word, int end) {
    return names.functions().stream().anyMatch(word::equalsIgnoreCase)
        && OPENING.matcher(text).region(end, text.length()).lookingAt();
  }

  /** What was written where the parser saw a word, at a character that is counted from 1. */
  String written(String seen, int character) {
    return seen.startsWith("z")
        ? text.substring(character - 1, character - 1 + seen.length())
        : seen;
  }

  Expression parse() {
    screen();
    CCJSqlParser parser = parser();
    try {
      Expression expression = parser.Expression();
      if (parser.getToken(1).kind != CCJSqlParserConstants.EOF) {
        throw unexpected(parser.getToken(1));
      }
      return expression;
    } catch (ParseException e) {
      throw unexpected(e.currentToken == null ? parser.getToken(1) : e.currentToken.next);
    }
  }

  /** A mistake at a character, counted from 1. */
  BadInput mistake(int character, String problem) {
    int at = Math.clamp(character - 1, 0, text.length());
    return new Mistake(parameter + ", " + Excerpt.at(text, at), problem);
  }

  // With tabs for all blanks, empty lines end no statement, and 0x1 AND is not read as 0x1A ND.
  private CCJSqlParser parser() {
    return CCJSqlParserUtil.newParser(disguised.replaceAll("[\\s\\h]", "\t"))
        .withAllowComplexParsing(false);
  }

  private void screen() {
    CCJSqlParser lexer = parser();
    Kind previous = Kind.OPERATOR;
    int nesting = 0;
    int operators = 0;
    for (Token token = next(lexer); token.kind != CCJSqlParserConstants.EOF; token = next(lexer)) {
      Kind kind = kindOf(token);
      boolean startsValue = kind == Kind.VALUE || kind == Kind.FUNCTION || kind == Kind.OPEN;
      if (startsValue && (previous == Kind.VALUE || previous == Kind.CLOSE)) {
        throw mistake(token.beginColumn, "an operator, such as AND, is missing before this");
      }
      if (previous == Kind.FUNCTION && kind != Kind.OPEN) {
        throw mistake(token.beginColumn, "a function's arguments go in parentheses");
      }
      nesting += kind == Kind.OPEN ? 1 : kind == Kind.CLOSE ? -1 : 0;
      if (nesting > MAX_NESTING) {
        throw mistake(token.beginColumn, "parentheses nest at most " + MAX_NESTING + " deep");
      }
      operators += kind == Kind.OPERATOR ? 1 : 0;
      if (operators > MAX_OPERATORS) {
        throw mistake(token.beginColumn, "the limit is " + MAX_OPERATORS + " operators. Try IN");
      }
      previous = kind;
    }
  }

  private Token next(CCJSqlParser lexer) {
    int end = lexer.token.absoluteEnd;
    try {
      Token token = lexer.getNextToken();
      if (token.specialToken != null) {
        throw mistake(token.specialToken.beginColumn, "a filter cannot have comments");
      }
      return token;
    } catch (TokenMgrException e) {
      throw mistake(end, "a quote is not closed after this, or a character is not SQL");
    }
  }

  private Kind kindOf(Token token) {
    String word = token.image.toUpperCase(Locale.ROOT);
    int at = token.beginColumn;
    for (Map.Entry<String, String> habit : HABITS.entrySet()) {
      if (text.startsWith(habit.getKey(), at - 1) && !word.equals("!=")) {
        throw mistake(at, "write " + habit.getValue() + " for " + habit.getKey());
      }
    }
    if (OPERATORS.contains(word) || Names.KEYWORDS.contains(word)) {
      return Kind.OPERATOR;
    }
    if (names.functions().stream().anyMatch(token.image::equalsIgnoreCase)) {
      return Kind.FUNCTION;
    }
    if (names.isValue(written(token.image, at))
        || NUMBER.matcher(word).matches()
        || word.startsWith("'")) {
      return Kind.VALUE;
    }
    return switch (word) {
      case "TRUE", "FALSE", "NULL" -> Kind.VALUE;
      case "(" -> Kind.OPEN;
      case ")" -> Kind.CLOSE;
      case "," -> Kind.COMMA;
      case "DETECTION" -> throw mistake(at, "name the detection's fields alone, as in flux > 0");
      default ->
          throw word.matches("\"?[A-Z_].*")
              ? new Where.UnknownName(
                  String.valueOf(
                      mistake(at, "there is no such name. " + adviceOn(token.image)).getMessage()))
              : unexpected(token);
    };
  }

  private BadInput unexpected(Token token) {
    return token.kind == CCJSqlParserConstants.EOF
        ? mistake(text.length() + 1, "a value or a closing parenthesis is missing at the end")
        : mistake(token.beginColumn, "this was not expected here");
  }
}
