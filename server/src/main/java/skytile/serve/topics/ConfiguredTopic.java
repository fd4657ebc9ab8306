package skytile.serve.topics;

import java.util.List;
import java.util.regex.Pattern;
import skytile.exposure.Column;
import skytile.filter.Where;
import skytile.world.BadInput;

/** A topic that a node's settings or a mirror's options ask for. */
public record ConfiguredTopic(String name, String condition) {
  private static final Pattern QUOTED = Pattern.compile("\"(\\w+)\"");

  /** A band in the wrong quotes is no column, though a column may have a band's name. */
  private static final Pattern QUOTED_BANDS =
      Pattern.compile(
          "(?i)\\bband\"?\\s*(?:[=<>!]+\\s*\"\\w\"|(?:not\\s+)?in\\s*\\([^)]*)"
              + "|\"\\w\"\\s*[=<>!]+\\s*\"?band\\b");

  /** Reads {@code NAME: CONDITION}. */
  public static ConfiguredTopic parse(String text) {
    String[] halves = text.split(":", 2);
    String name = halves[0].strip();
    if (halves.length < 2 || !DeclaredTopic.NAME.matcher(name).matches()) {
      throw new IllegalArgumentException();
    }
    if (TopicList.BUILT_IN.contains(name)) {
      throw new BadInput("the Kafka topic '" + name + "' is taken: give the filter another name");
    }
    var topic = new ConfiguredTopic(name, halves[1].strip());
    try {
      var _ = Where.parse(topic.condition);
    } catch (Where.UnknownName _) {
      // Only the catalogues can tell what the other names are.
      if (Where.catalogNamesIn(topic.condition).isEmpty()) {
        topic.requireUnknownNamesQuoted();
      }
    } catch (BadInput mistake) {
      throw topic.naming(String.valueOf(mistake.getMessage()));
    }
    return topic;
  }

  /**
   * Settings are read before the survey's columns are known. So quotes mark one, and any other
   * unknown name is a typing error.
   */
  private void requireUnknownNamesQuoted() {
    List<Column> assumed =
        QUOTED
            .matcher(QUOTED_BANDS.matcher(condition).replaceAll(" "))
            .results()
            .map(it -> it.group(1))
            .distinct()
            .map(quoted -> new Column(quoted, Column.Type.DOUBLE, false))
            .toList();
    try {
      var _ = Where.parse(condition, assumed);
    } catch (Where.UnknownName mistake) {
      throw naming(mistake.getMessage() + " (A survey's own column goes in double quotes here.)");
    } catch (BadInput _) {
      // It may come of the assumed type.
    }
  }

  private BadInput naming(String mistake) {
    return new BadInput("the filter of Kafka topic '" + name + "': " + mistake);
  }
}
