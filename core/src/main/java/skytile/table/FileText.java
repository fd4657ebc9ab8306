package skytile.table;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/**
 * What the free text of a file puts in doubt. It is given all of that text, keeps none of it but
 * the first word of each {@link Doubt} and its {@link Claims}, and takes time in proportion to it.
 * For one thread.
 */
public final class FileText {
  /**
   * A word that raises a doubt.
   *
   * @param context the text around it
   */
  record Finding(String word, String context) {}

  /** The digits in a name such as FK5 are none, but those of J2000 are. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "(?<![\\p{L}0-9&&[^Jj]])[0-9]{1,20}+(\\.[0-9]{1,20}+)?([eE][-+]?[0-9]{1,3})?");

  private static final JsonFactory JSON = new JsonFactory();
  private static final Set<String> OF_A_COLUMN =
      Set.of("name", "field_name", "aliases", "type", "size", "unit", "units");
  private static final int CHARS_BEFORE = 20;

  /** A 32-bit float holds 31.4 no better. */
  private static final double TOLERANCE = 1e-5;

  private static final WordTree<String> HARMLESS = new WordTree<>();
  private static final WordTree<Doubt> WORDS = new WordTree<>();

  static {
    Doubt.HARMLESS.forEach(phrase -> HARMLESS.put(phrase, phrase));
    for (Doubt doubt : Doubt.values()) {
      doubt.words.forEach(word -> WORDS.put(word, doubt));
    }
  }

  private final Map<Doubt, Finding> findings = new EnumMap<>(Doubt.class);
  private final WordTree.Visitor<Doubt> noting = this::note;

  /** Of the text that is being scanned: whether it is a title, and which doubts are decided. */
  private boolean isTitle;

  private boolean hasAWord;

  private final Set<Doubt> decided = EnumSet.noneOf(Doubt.class);

  private final Claims claims = new Claims();

  /** Those in the columns' own descriptions, by their names. */
  private final Map<String, Claims> described = new HashMap<>();

  private String column = "";

  /** Says that the text from now on describes this column, or none if the title is empty. */
  public void speakOf(String title) {
    column = title;
  }

  Claims claims() {
    return claims;
  }

  Claims claimsOf(String title) {
    return described.getOrDefault(keyOf(title), new Claims());
  }

  private static String keyOf(String title) {
    return ColumnNames.lastPart(Table.Column.titled(title.strip()).name());
  }

  public Map<Doubt, Finding> findings() {
    return findings;
  }

  /** Takes a comment, a card, a description or any other text that belongs together. */
  public void add(String text) {
    scan(text, false);
    claim(text);
  }

  /** Takes a cell of a column that is not read. Its title says what it is about. */
  void addCell(String title, String cell) {
    scan(cell, false);
    scan(title + " " + cell, true);
    claim(title + " " + cell);
  }

  /** Follows the scan of the same text, and allocates nothing for most. */
  private void claim(String text) {
    if (!hasAWord && !Claims.hasACue(text)) {
      return;
    } else if (column.isEmpty()) {
      claims.add(text, false);
      return;
    }
    Claims own = new Claims();
    own.add(text, true);
    if (!own.isEmpty()) {
      addDescribed(keyOf(column), own);
    }
  }

  private void addDescribed(String key, Claims more) {
    described.computeIfAbsent(key, _ -> new Claims()).addAll(more);
  }

  /** Takes the name or the unit of a column that is not read. */
  public void addTitle(String title) {
    scan(title, true);
  }

  public void addAll(FileText other) {
    other.findings.forEach(findings::putIfAbsent);
    claims.addAll(other.claims);
    other.described.forEach(this::addDescribed);
  }

  /** Takes an entry of a file's metadata, whose value may be JSON. */
  public void addNote(String key, String value) {
    if (!value.stripLeading().startsWith("{")) {
      add(key + ": " + value);
      return;
    }
    String outer = column;
    try (JsonParser ahead = JSON.createParser(value);
        JsonParser json = JSON.createParser(value)) {
      addJson(key, json, namesOfObjects(ahead));
    } catch (IOException notJson) {
      column = outer;
      add(key + ": " + value);
    }
  }

  /** By the offsets at which they begin. An object's name may follow what describes it. */
  private static Map<Long, String> namesOfObjects(JsonParser json) throws IOException {
    Map<Long, String> names = new HashMap<>();
    Deque<Long> starts = new ArrayDeque<>();
    for (JsonToken token; (token = json.nextToken()) != null; ) {
      if (token == JsonToken.START_OBJECT) {
        starts.push(json.currentTokenLocation().getCharOffset());
      } else if (token == JsonToken.END_OBJECT) {
        starts.pop();
      } else if (token.isScalarValue() && "name".equals(json.currentName())) {
        names.put(starts.element(), json.getText());
      }
    }
    return names;
  }

  /** Each value is given with its key. Avro, pandas and Spark list the columns here once more. */
  private void addJson(String name, JsonParser json, Map<Long, String> names) throws IOException {
    int depth = 0;
    int columnsDepth = Integer.MAX_VALUE;
    String key = Row.shortened(name);
    Deque<String> outerColumns = new ArrayDeque<>();
    for (JsonToken token; (token = json.nextToken()) != null; ) {
      if (token == JsonToken.FIELD_NAME) {
        key = Row.shortened(json.currentName());
      } else if (token.isStructStart()) {
        depth++;
        outerColumns.push(column);
        if (key.equals("fields") || key.endsWith("columns")) {
          columnsDepth = Math.min(columnsDepth, depth);
        }
        add(key);
        if (depth >= columnsDepth) {
          column = names.getOrDefault(json.currentTokenLocation().getCharOffset(), column);
        }
      } else if (token.isStructEnd()) {
        columnsDepth = depth-- == columnsDepth ? Integer.MAX_VALUE : columnsDepth;
        key = "";
        column = outerColumns.pop();
      } else if (depth < columnsDepth || !OF_A_COLUMN.contains(key)) {
        add(key + ": " + json.getText());
      } else if (key.startsWith("unit")) {
        addTitle(json.getText());
      }
    }
  }

  private void scan(String text, boolean asATitle) {
    isTitle = asATitle;
    hasAWord = false;
    decided.clear();
    findWords(text, noting);
  }

  /** Shows the visitor every word of a doubt that is in no harmless phrase. */
  static void findWords(String text, WordTree.Visitor<Doubt> visitor) {
    for (int at = 0, next; at < text.length(); at = Math.max(next, at + 1)) {
      next = HARMLESS.find(text, at, (_, _, _, _) -> {});
      if (next == at) {
        WORDS.find(text, at, visitor);
      }
    }
  }

  private void note(Doubt doubt, String text, int from, int to) {
    hasAWord = true;
    if (findings.containsKey(doubt)
        || !decided.add(doubt)
        || (isTitle && doubt.isUsualInATitle())
        || hasOnlyTheUsualNumber(doubt, text)) {
      return;
    }
    int start = from;
    int end = to;
    while (WordTree.isInAWord(text, start - 1)) {
      start--;
    }
    while (WordTree.isInAWord(text, end)) {
      end++;
    }
    int shown = end <= 2 * CHARS_BEFORE ? 0 : Math.max(0, start - CHARS_BEFORE);
    findings.put(
        doubt,
        new Finding(
            Row.shortened(text.substring(start, end)),
            StringUtils.normalizeSpace(StringUtils.mid(text, shown, 4 * CHARS_BEFORE))));
  }

  /** A factor with no number is a unit, which has a word of its own if it matters. */
  static boolean hasOnlyTheUsualNumber(Doubt doubt, String text) {
    if (Double.isNaN(doubt.usualNumber)) {
      return false;
    }
    boolean agrees = doubt == Doubt.FACTOR;
    for (Matcher number = NUMBER.matcher(text); number.find(); agrees = true) {
      if (Math.abs(Double.parseDouble(number.group()) - doubt.usualNumber) > TOLERANCE) {
        return false;
      }
    }
    return agrees;
  }
}
