package skytile.adql;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.parser.CCJSqlParser;
import net.sf.jsqlparser.parser.CCJSqlParserConstants;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.statement.select.PlainSelect;
import org.jspecify.annotations.Nullable;
import skytile.filter.Excerpt;
import skytile.world.BadInput;

/**
 * The text of a query, and its parsing.
 *
 * <p>JSqlParser knows the words, quotes and comments of every SQL dialect, and some of their syntax
 * takes it exponential time. So it sees only the few keywords that we support. Each name and string
 * reaches it as a <em>stand-in</em> with its token's number, and each token on a line of its own.
 */
final class AdqlText {
  static final int MAX_LENGTH = 16_000;
  static final int MAX_NESTING = 24;

  /** A pair of parentheses counts as one. */
  static final int MAX_OPERATORS = 512;

  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (?<blank>[\\s\\h\\uFEFF]++|--.*+|/\\*(?s:.*?)\\*/)
          |(?<word>[A-Za-z_]\\w*+)
          |(?<name>"(?:[^"\\p{C}]++|"")++")
          |(?<string>'(?:[^']++|'')*+')
          |(?<number>(?>(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?)(?![\\w.]))
          |(?<mark>[,.;)])
          |<>|!=|<=|>=|\\|\\||[-+*/%&|=<>(]\
          """,
          Pattern.COMMENTS);

  private static final Set<String> OPERATORS = words("AND OR NOT IN IS BETWEEN LIKE");
  private static final Set<String> KEYWORDS =
      words("SELECT TOP AS FROM WHERE ORDER BY ASC DESC NULL TRUE FALSE");
  private static final Set<String> JOINS = words("JOIN NATURAL INNER OUTER LEFT RIGHT FULL CROSS");
  private static final Set<String> UNSUPPORTED =
      words(
          "DISTINCT HAVING UNION INTERSECT EXCEPT OFFSET CASE CAST EXISTS ILIKE INTO ALL ANY SOME"
              + " ESCAPE FETCH ||");

  /** Their first words alone may name a column. */
  private static final Map<String, Pattern> UNSUPPORTED_PHRASES =
      Map.of(
          "GROUP BY", Pattern.compile("(?i)GROUP\\s+BY\\b"),
          "LIMIT (write SELECT TOP n)", Pattern.compile("(?i)LIMIT\\s+\\d"),
          "NULLS FIRST or NULLS LAST", Pattern.compile("(?i)NULLS\\s+(FIRST|LAST)\\b"),
          "OVER", Pattern.compile("(?i)OVER\\s*\\("));

  private final String text;
  private final List<MatchResult> tokens = new ArrayList<>();
  private int nesting;
  private int operators;

  AdqlText(String text) {
    BadInput.require(
        text.length() <= MAX_LENGTH,
        "the query has %s characters, and the limit is %s".formatted(text.length(), MAX_LENGTH));
    this.text = text;
  }

  static BadInput unsupported(String what) {
    return new BadInput(
        what
            + " is not supported. This service takes a SELECT on one table, with TOP, aggregates,"
            + " WHERE, ORDER BY, CONTAINS in a CIRCLE, and DISTANCE");
  }

  PlainSelect parse() {
    CCJSqlParser parser = CCJSqlParserUtil.newParser(screened()).withAllowComplexParsing(false);
    try {
      PlainSelect select = parser.PlainSelect();
      if (parser.getToken(1).kind == CCJSqlParserConstants.ST_SEMICOLON) {
        parser.getNextToken();
      }
      if (parser.getToken(1).kind != CCJSqlParserConstants.EOF) {
        throw unexpected(parser.getToken(1));
      }
      return select;
    } catch (ParseException e) {
      throw unexpected(e.currentToken == null ? parser.getToken(1) : e.currentToken.next);
    }
  }

  /** The name or string behind a stand-in, without its quotes. */
  String of(String standIn) {
    BadInput.require(
        standIn.matches("w\\d+"), "syntax error: a name was expected at " + written(standIn));
    String image = tokens.get(Integer.parseInt(standIn.substring(1))).group();
    String quote = image.substring(0, 1);
    return "'\"".contains(quote)
        ? image.substring(1, image.length() - 1).replace(quote + quote, quote)
        : image;
  }

  Optional<String> of(@Nullable Alias alias) {
    if (alias != null && alias.getAliasColumns() != null) {
      throw unsupported("an alias with a list of columns");
    }
    return Optional.ofNullable(alias).map(it -> of(it.getName()));
  }

  /** The same for stand-ins with dots between. */
  String ofDotted(String standIns) {
    return Arrays.stream(standIns.split("\\.", -1)).map(this::of).collect(joining("."));
  }

  /** A part of the syntax tree, in the user's words. */
  String written(Object node) {
    return Pattern.compile("'?\\bw(\\d+)'?")
        .matcher(node.toString())
        .replaceAll(
            found ->
                Matcher.quoteReplacement(tokens.get(Integer.parseInt(found.group(1))).group()));
  }

  /** The names in a part of the syntax tree that have no dot beside them, and are not called. */
  List<String> plainNamesIn(Object node) {
    return Pattern.compile("(?<![\\w.'])w\\d++(?![.(])")
        .matcher(node.toString())
        .results()
        .map(found -> of(found.group()))
        .toList();
  }

  private String screened() {
    List<String> lines = new ArrayList<>();
    Matcher token = TOKEN.matcher(text);
    for (int at = 0; at < text.length(); at = token.end()) {
      if (!token.region(at, text.length()).lookingAt()) {
        throw mistake(at, "this is no name, number or operator, or its quote is not closed");
      }
      boolean isSelectAll = lines.size() == 1 && token.group().equalsIgnoreCase("ALL");
      if (token.group("blank") == null && !isSelectAll) {
        lines.add(screened(token));
        tokens.add(token.toMatchResult());
      }
    }
    BadInput.require(!lines.isEmpty(), "the query is empty. Try SELECT TOP 10 * FROM objects");
    return String.join("\n ", lines); // Without the space, a line of one slash ends the statement.
  }

  private String screened(MatchResult token) {
    String word = token.group().toUpperCase(Locale.ROOT);
    requireSupported(word, token.start());
    // The parser would take the last.
    if (word.equals("TOP") && tokens.stream().anyMatch(it -> it.group().equalsIgnoreCase(word))) {
      throw mistake(token.start(), "TOP may be given only once");
    }
    nesting += word.equals("(") ? 1 : word.equals(")") ? -1 : 0;
    if (nesting > MAX_NESTING) {
      throw mistake(token.start(), "parentheses nest at most " + MAX_NESTING + " deep");
    }
    if (token.group("string") != null) {
      return "'w" + tokens.size() + "'";
    }
    if (token.group("number") != null || token.group("mark") != null || KEYWORDS.contains(word)) {
      return word;
    }
    if (token.group("name") != null || (token.group("word") != null && !OPERATORS.contains(word))) {
      return "w" + tokens.size();
    }
    if (++operators > MAX_OPERATORS) {
      throw mistake(token.start(), "the limit is " + MAX_OPERATORS + " operators. Try IN");
    }
    return word;
  }

  private void requireSupported(String word, int at) {
    if (tokens.isEmpty() != word.equals("SELECT")) {
      throw unsupported(
          tokens.isEmpty() ? "a statement that begins with " + word : "a subquery (inner SELECT)");
    }
    if (UNSUPPORTED.contains(word) || JOINS.contains(word)) {
      throw unsupported(JOINS.contains(word) ? "JOIN" : word);
    }
    UNSUPPORTED_PHRASES.forEach(
        (name, phrase) -> {
          if (phrase.matcher(text).region(at, text.length()).lookingAt()) {
            throw unsupported(name);
          }
        });
  }

  private BadInput unexpected(Token token) {
    return token.kind == CCJSqlParserConstants.EOF
        ? mistake(text.length(), "syntax error: the query ends too soon")
        : mistake(
            tokens.get(token.beginLine - 1).start(),
            "syntax error: this was not expected, or what follows it is incomplete");
  }

  private BadInput mistake(int at, String problem) {
    return new BadInput(Excerpt.at(text, at) + ": " + problem);
  }

  private static Set<String> words(String list) {
    return Set.of(list.split(" "));
  }
}
