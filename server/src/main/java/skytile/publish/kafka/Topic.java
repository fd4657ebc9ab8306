package skytile.publish.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skytile.exposure.Column;
import skytile.filter.Filter;
import skytile.filter.Where;
import skytile.world.BadInput;

/** A Kafka topic, and which alerts go to it. */
public record Topic(String name, Optional<String> condition) {
  public static final Topic ALL_ALERTS = unfiltered("alerts");

  /** Kafka's own rule, less a leading underscore or dot, which marks its internal topics. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,199}");

  private static final Pattern QUOTED = Pattern.compile("\"(\\w+)\"");

  /** A band in the wrong quotes is no column, though a column may have a band's name. */
  private static final Pattern QUOTED_BANDS =
      Pattern.compile(
          "(?i)\\bband\"?\\s*(?:[=<>!]+\\s*\"\\w\"|(?:not\\s+)?in\\s*\\([^)]*)"
              + "|\"\\w\"\\s*[=<>!]+\\s*\"?band\\b");

  /** Releases up to 4.0 read a few conditions in another way. */
  enum Reading {
    TODAYS,
    EARLIER,
    /** For what a cluster of both releases published: no other is sure to give all of it again. */
    EITHER
  }

  static Topic unfiltered(String name) {
    return of(name, "");
  }

  /** With an empty condition it has all alerts. */
  static Topic of(String name, String condition) {
    return new Topic(name, Optional.of(condition).filter(text -> !text.isEmpty()));
  }

  /** These, after the topic that is always there. */
  public static List<Topic> withAllAlerts(List<Topic> filtered) {
    return Stream.concat(Stream.of(ALL_ALERTS), filtered.stream()).toList();
  }

  /** Reads {@code NAME: CONDITION}. */
  public static Topic parse(String text) {
    String[] halves = text.split(":", 2);
    String name = halves[0].strip();
    if (halves.length < 2 || !NAME.matcher(name).matches()) {
      throw new IllegalArgumentException();
    }
    if (name.equals(ALL_ALERTS.name()) || name.equals(Positions.TOPIC)) {
      throw new BadInput("the Kafka topic '" + name + "' is taken: give the filter another name");
    }
    String condition = halves[1].strip();
    Topic topic = new Topic(name, Optional.of(condition));
    try {
      var _ = Where.parse(condition);
    } catch (Where.UnknownName _) {
      topic.requireUnknownNamesQuoted(condition);
    } catch (BadInput mistake) {
      throw topic.naming(mistake);
    }
    return topic;
  }

  /**
   * Only the publisher knows the survey's columns. So quotes mark one, and any other unknown name
   * is a typing error.
   */
  private void requireUnknownNamesQuoted(String text) {
    List<Column> assumed =
        QUOTED
            .matcher(QUOTED_BANDS.matcher(text).replaceAll(" "))
            .results()
            .map(it -> it.group(1))
            .distinct()
            .map(quoted -> new Column(quoted, Column.Type.DOUBLE, false))
            .toList();
    try {
      var _ = Where.parse(text, assumed);
    } catch (Where.UnknownName mistake) {
      throw naming(
          new BadInput(
              mistake.getMessage() + " (A survey's own column goes in double quotes here.)"));
    } catch (BadInput _) {
      // It may come of the assumed type.
    }
  }

  /** What release 4.0 knows its filter by. */
  String filterId() {
    return condition
        .map(text -> UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString())
        .orElse("");
  }

  /** Its filter, in a survey that has these columns. */
  Optional<Filter> filter(List<Column> declared) {
    try {
      return condition.map(text -> Where.parse(text, declared));
    } catch (BadInput mistake) {
      throw naming(mistake);
    }
  }

  /** The same by any reading. Only today's can be run by the replicas. */
  Optional<Filter> filter(List<Column> declared, Reading reading) {
    Optional<Filter> present = filter(declared);
    if (reading == Reading.TODAYS) {
      return present;
    }
    Optional<Filter> earlier = condition.map(text -> Where.parseAsEarlier(text, declared));
    if (earlier.equals(present)) {
      return present;
    }
    return reading == Reading.EARLIER ? earlier : earlier.map(present.orElseThrow()::or);
  }

  /** Its filter, less any alerts that it did not select under releases up to 4.0. */
  Optional<Filter> filterOfEveryRelease(List<Column> declared) {
    return filter(declared)
        .map(present -> present.and(Where.parseAsEarlier(condition.orElseThrow(), declared)));
  }

  private BadInput naming(BadInput mistake) {
    return new BadInput("the filter of Kafka topic '" + name + "': " + mistake.getMessage());
  }
}
