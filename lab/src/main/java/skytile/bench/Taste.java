package skytile.bench;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import skytile.client.Subscription;

/**
 * What one subscriber of a paced run asks for, and how it reads.
 *
 * @param codec of Avro blocks
 * @param bytesPerSecond what a slow one reads
 */
record Taste(
    Group group,
    Selection selection,
    boolean isLight,
    Encoding encoding,
    String codec,
    double bytesPerSecond) {
  /** Those whose waits are reported together. */
  enum Group {
    WHOLE("the whole stream"),
    BROAD("broad filters"),
    NARROW("narrow filters"),
    RECONNECTING("reconnecting readers"),
    SLOW("slow readers");

    final String words;

    Group(String words) {
      this.words = words;
    }

    /** Whether they read at once and at full speed. Only these count in the case's wait. */
    boolean isPrompt() {
      return compareTo(NARROW) <= 0;
    }

    boolean isBulky() {
      return compareTo(BROAD) <= 0;
    }
  }

  /** Those that cost a node alike for each entry. */
  record Kind(Group group, String form) {}

  enum Encoding {
    AVRO("application/avro"),
    JSON("application/x-ndjson"),
    ARROW("application/vnd.apache.arrow.stream");

    final String mediaType;

    Encoding(String mediaType) {
      this.mediaType = mediaType;
    }
  }

  /**
   * Which alerts are wanted.
   *
   * @param passes the same as plain code, to check the server by
   */
  record Selection(
      Map<String, String> query, Optional<Targets> watchlist, Predicate<PlainAlert> passes) {
    static Selection where(String condition, Predicate<PlainAlert> passes) {
      return new Selection(Map.of("where", condition), Optional.empty(), passes);
    }
  }

  static Taste whole(Map<String, String> query, Predicate<PlainAlert> passes, boolean isLight) {
    Selection selection = new Selection(query, Optional.empty(), passes);
    return new Taste(Group.WHOLE, selection, isLight, Encoding.AVRO, "null", 0);
  }

  Kind kind() {
    String form = encoding == Encoding.AVRO && !codec.equals("null") ? codec : encoding.name();
    return new Kind(group, isLight ? "light" : form.toLowerCase(Locale.ROOT));
  }

  boolean hasMatches() {
    return selection.query.containsKey("matches");
  }

  Optional<Subscription.Body> body() {
    return selection.watchlist.map(Targets::body);
  }

  Map<String, String> query() {
    Map<String, String> query = new HashMap<>(selection.query);
    query.put("history", Boolean.toString(!isLight));
    if (!codec.equals("null")) {
      query.put("codec", codec);
    }
    return query;
  }

  @Override
  public String toString() {
    return encoding + " " + query();
  }
}
