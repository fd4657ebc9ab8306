package skytile.node.settings;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.apache.commons.text.similarity.JaroWinklerSimilarity;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Charter;
import skytile.exposure.Ids;
import skytile.heads.HeadLog;
import skytile.serve.topics.ConfiguredTopic;
import skytile.world.BadInput;

/**
 * One key of a node's settings file.
 *
 * @param fallback the text that stands in when the key is absent, or null if none does
 * @param expected what a value must be, to end the sentence "KEY must be ..."
 * @param parser throws IllegalArgumentException at a bad value
 */
public record Setting<T>(
    String key, @Nullable String fallback, String expected, Function<String, T> parser) {
  public static final int MAX_NODES = 1000;

  private static final int MAX_TOPICS = 32;
  private static final List<Setting<?>> ALL = new ArrayList<>();

  public static final Setting<UUID> CLUSTER_ID = of("cluster-id", null, "a UUID", UUID::fromString);
  public static final Setting<Integer> NODE_ID = whole("node-id", null, 0, MAX_NODES - 1);
  public static final Setting<List<Address>> NODES =
      list("nodes", null, "HOST:PORT addresses", Address::parse);
  public static final Setting<Integer> FOUNDERS = whole("founders", null, 1, MAX_NODES);
  public static final Setting<List<String>> ZONES = list("zones", "", "names", zone -> zone);
  public static final Setting<String> LEAD_ZONE =
      of("lead-zone", "", "one of the zones", zone -> zone);
  public static final Setting<List<Integer>> REMOVED_NODES =
      list("removed-nodes", "", "node ids", Integer::parseInt);
  public static final Setting<List<Integer>> STREAM_ONLY_NODES =
      list("stream-only-nodes", "", "node ids", Integer::parseUnsignedInt);
  public static final Setting<List<Integer>> STREAM_ONLY_FOUNDERS =
      list("stream-only-founders", null, "node ids", Integer::parseUnsignedInt);

  public static final Setting<Integer> TILE_ORDER =
      whole("tile-order", "10", 0, Charter.MAX_TILE_ORDER);
  public static final Setting<Double> MATCH_RADIUS_ARCSEC =
      of(
          "match-radius-arcsec",
          "2",
          "a number from 0.1 to 10",
          text -> within(Double.parseDouble(text), 0.1, 10.0));
  public static final Setting<Integer> SHARDS = whole("shards", null, 1, 4096);
  public static final Setting<Integer> REPLICAS = whole("replicas", null, 1, 7);

  /**
   * Keeps status from reporting one or two replicas in a cluster that has grown. It is off because
   * release 3.0.0 wrote such a number by default, so the number alone shows no choice. Turn it on
   * if so few are meant. See journal/bugs/grown-cluster-keeps-one-replica.md.
   */
  public static final Setting<Boolean> REPLICAS_CHOSEN =
      of("replicas-chosen", "false", "true or false", Setting::flag);

  public static final Setting<Integer> MAX_BACKLOG_EXPOSURES =
      whole("max-backlog-exposures", "1200", 1, 100_000);
  public static final Setting<Integer> MAX_BACKLOG_DETECTIONS =
      whole("max-backlog-detections", "50000000", 1, Integer.MAX_VALUE);
  public static final Setting<Integer> DEAD_AFTER_SECONDS =
      whole("dead-after-seconds", "1800", 5, Integer.MAX_VALUE);
  public static final Setting<Integer> LOG_SLACK_MIB = whole("log-slack-mib", "4096", 0, 1 << 20);
  public static final Setting<Integer> HEAD_LOG_NIGHTS =
      whole("head-log-nights", String.valueOf(HeadLog.DEFAULT_NIGHTS), 0, 100_000);
  public static final Setting<Integer> RESERVE_MIB = whole("reserve-mib", "256", 0, 1 << 20);
  public static final Setting<Integer> FLUSH_MIB = whole("flush-mib", "96", 1, 1 << 16);
  public static final Setting<Integer> FLUSH_SECONDS = whole("flush-seconds", "600", 1, 86_400);
  public static final Setting<Integer> SCRUB_MIB_PER_SECOND =
      whole("scrub-mib-per-second", "16", 1, 1 << 16);
  public static final Setting<String> KAFKA =
      of(
          "kafka",
          "",
          "'embedded', or HOST:PORT addresses of the brokers that release 4 published to",
          Setting::kafka);
  public static final Setting<Address> KAFKA_ADDRESS =
      of("kafka-address", null, "HOST:PORT", Address::parse);
  public static final Setting<Integer> KAFKA_PORT = whole("kafka-port", null, 1, 65_535);
  public static final Setting<List<ConfiguredTopic>> KAFKA_TOPICS =
      of(
          "kafka-topics",
          "",
          "'NAME: CONDITION' for each of up to "
              + MAX_TOPICS
              + " different names, with semicolons between them",
          Setting::topics);
  public static final Setting<Integer> KAFKA_PARTITIONS = whole("kafka-partitions", "8", 1, 256);
  public static final Setting<Long> KAFKA_FROM = exposure("kafka-from", "1");
  public static final Setting<Long> KAFKA_HANDOVER = exposure("kafka-handover", null);

  /** Only release 4 reads it, and it may stay in a file through the upgrade. */
  public static final Setting<Path> KAFKA_CLIENT_FILE = path("kafka-client-file", null);

  public static final Setting<String> LISTEN = of("listen", null, "an address", any -> any);
  public static final Setting<Boolean> HTTPS = of("https", null, "true or false", Setting::flag);
  public static final Setting<Path> HTTPS_CERTIFICATE = path("https-certificate", null);
  public static final Setting<Path> HTTPS_KEY = path("https-key", null);
  public static final Setting<Path> DATA_DIR = path("data-dir", "data");
  public static final Setting<Path> RUN_DIR = path("run-dir", ".");
  public static final Setting<Path> MARKS_DIR = path("marks-dir", null);
  public static final Setting<Path> SECRETS_DIR = path("secrets-dir", "secrets");
  public static final Setting<Integer> MEMORY_MIB = whole("memory-mib", "4096", 512, 1 << 20);
  public static final Setting<List<String>> JAVA_OPTIONS =
      of("java-options", "", "options of the java command", text -> split(text, "\\s+"));
  public static final Setting<Boolean> WARM_UP =
      of("warm-up", "true", "true or false", Setting::flag);

  /** What cannot change once a cluster is founded. */
  public static final List<Setting<?>> FIXED =
      List.of(
          CLUSTER_ID, FOUNDERS, ZONES, STREAM_ONLY_NODES, TILE_ORDER, MATCH_RADIUS_ARCSEC, SHARDS);

  public static List<Setting<?>> all() {
    return List.copyOf(ALL);
  }

  static Setting<?> named(String key) {
    Optional<Setting<?>> known = ALL.stream().filter(each -> each.key.equals(key)).findAny();
    return known.orElseThrow(() -> new BadInput("there is no setting '" + key + "'. " + hint(key)));
  }

  public T parse(String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new BadInput("%s must be %s, not '%s'".formatted(key, expected, text));
    }
  }

  private static String hint(String misspelt) {
    List<String> keys = ALL.stream().map(Setting::key).toList();
    Function<String, Double> likeness =
        key -> new JaroWinklerSimilarity().apply(key, misspelt.toLowerCase(Locale.ROOT));
    return keys.stream()
        .max(Comparator.comparing(likeness))
        .filter(key -> likeness.apply(key) > 0.8)
        .map(key -> "Did you mean '" + key + "'?")
        .orElse("There are: " + String.join(", ", keys));
  }

  private static <T> Setting<T> of(
      String key, @Nullable String fallback, String expected, Function<String, T> parser) {
    Setting<T> setting = new Setting<>(key, fallback, expected, parser);
    ALL.add(setting);
    return setting;
  }

  private static Setting<Integer> whole(String key, @Nullable String fallback, int min, int max) {
    String expected = "a whole number from %s to %s".formatted(min, max);
    return of(key, fallback, expected, text -> within(Integer.parseInt(text), min, max));
  }

  private static Setting<Long> exposure(String key, @Nullable String fallback) {
    return of(
        key,
        fallback,
        "an exposure's id",
        text -> within(Long.parseLong(text), 1L, Ids.MAX_EXPOSURE));
  }

  private static Setting<Path> path(String key, @Nullable String fallback) {
    return of(key, fallback, "a path", Path::of);
  }

  private static <T> Setting<List<T>> list(
      String key, @Nullable String fallback, String items, Function<String, T> item) {
    String expected = items + ", with commas between them";
    return of(key, fallback, expected, text -> split(text, ",").stream().map(item).toList());
  }

  private static List<String> split(String text, String separator) {
    return Arrays.stream(text.split(separator))
        .map(String::strip)
        .filter(s -> !s.isEmpty())
        .toList();
  }

  private static <T extends Comparable<T>> T within(T value, T min, T max) {
    if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
      throw new IllegalArgumentException();
    }
    return value;
  }

  private static boolean flag(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException();
    };
  }

  private static List<ConfiguredTopic> topics(String text) {
    List<ConfiguredTopic> topics = split(text, ";").stream().map(ConfiguredTopic::parse).toList();
    if (topics.size() > MAX_TOPICS
        || topics.stream().map(ConfiguredTopic::name).distinct().count() < topics.size()) {
      throw new IllegalArgumentException();
    }
    return topics;
  }

  private static String kafka(String text) {
    if (!text.equals(Settings.EMBEDDED_KAFKA)) {
      split(text, ",").forEach(Address::parse);
    }
    return text;
  }
}
