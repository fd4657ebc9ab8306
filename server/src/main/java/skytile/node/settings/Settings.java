package skytile.node.settings;

import static skytile.world.BadInput.require;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import skytile.cluster.Charter;
import skytile.cluster.Member;
import skytile.cluster.Replication;
import skytile.cluster.security.NodeIdentity;
import skytile.cluster.security.Tokens;
import skytile.serve.topics.TopicSettings;
import skytile.world.BadInput;

/** One node's settings. An instance has been checked, key by key and as a whole. */
public final class Settings {
  /** Stands in a list of zones for a node that has none. */
  public static final String NO_ZONE = "-";

  public static final String EMBEDDED_KAFKA = "embedded";

  private static final int USUAL_REPLICAS = 3;

  /** Shards are never split. These spread evenly over a hundred nodes. */
  private static final int USUAL_SHARDS = 256;

  /** For a cluster with too few nodes to keep the usual replicas. */
  private static final int TRIAL_SHARDS = 64;

  private final Path file;
  private final Map<String, String> values;

  /** So that a list of a thousand nodes is not parsed again for each of them. */
  private final Map<String, Optional<?>> parsed = new ConcurrentHashMap<>();

  public Settings(Path file, Map<String, String> values) {
    this.file = file.toAbsolutePath().normalize();
    this.values = new TreeMap<>(values);
    this.values.forEach((key, text) -> Setting.named(key).parse(text));
    checkTogether();
  }

  public static Settings read(Path file) throws IOException {
    Map<String, String> values = SettingsFile.read(file);
    try {
      return new Settings(file, values);
    } catch (BadInput mistake) {
      throw new BadInput(file + ": " + mistake.getMessage());
    }
  }

  public void write() throws IOException {
    SettingsFile.write(file, values);
  }

  public Settings with(Map<String, String> changes) {
    Map<String, String> changed = values();
    changed.putAll(changes);
    return new Settings(file, changed);
  }

  public Map<String, String> values() {
    return new TreeMap<>(values);
  }

  public Path file() {
    return file;
  }

  @SuppressWarnings("unchecked") // A key goes with its setting's type.
  public <T> Optional<T> find(Setting<T> setting) {
    return (Optional<T>)
        parsed.computeIfAbsent(
            setting.key(),
            key ->
                Optional.ofNullable(values.getOrDefault(key, setting.fallback()))
                    .map(setting::parse));
  }

  public <T> T get(Setting<T> setting) {
    return find(setting).orElseThrow(() -> new BadInput(setting.key() + " must be set"));
  }

  public Path path(Setting<Path> setting) {
    return file.resolveSibling(get(setting)).normalize();
  }

  public int nodeId() {
    return get(Setting.NODE_ID);
  }

  public Member self() {
    return member(nodeId());
  }

  public boolean isInLeadZone() {
    return !self().zone().isEmpty() && self().zone().equals(get(Setting.LEAD_ZONE));
  }

  /** Of any id that this file lists, even a removed node's. */
  public Member member(int id) {
    return member(id, get(Setting.STREAM_ONLY_NODES));
  }

  private Member member(int id, List<Integer> streamOnly) {
    Address address = get(Setting.NODES).get(id);
    List<String> zones = get(Setting.ZONES);
    String zone = zones.isEmpty() ? NO_ZONE : zones.get(id % zones.size());
    return new Member(
        id,
        address.host(),
        address.port(),
        zone.equals(NO_ZONE) ? "" : zone,
        !streamOnly.contains(id));
  }

  /** The nodes that this file lists. Once a cluster runs, the map in its log overrides them. */
  public List<Member> members() {
    List<Integer> removed = get(Setting.REMOVED_NODES);
    return IntStream.range(0, get(Setting.NODES).size())
        .filter(id -> !removed.contains(id))
        .mapToObj(this::member)
        .toList();
  }

  /** In the roles that they had then, which give the first voters and the fewest replicas. */
  public List<Member> founders() {
    int end = get(Setting.FOUNDERS);
    List<Integer> streamOnly =
        find(Setting.STREAM_ONLY_FOUNDERS).orElseGet(() -> get(Setting.STREAM_ONLY_NODES));
    return members().stream()
        .filter(member -> member.id() < end)
        .map(member -> member(member.id(), streamOnly))
        .toList();
  }

  public Charter charter() {
    int owners = tileOwners();
    // With a dozen shard replicas or more on each node, the load evens out.
    int shards =
        owners < USUAL_REPLICAS
            ? TRIAL_SHARDS
            : Math.max(USUAL_SHARDS, 4 * Integer.highestOneBit(2 * owners - 1));
    return new Charter(
        get(Setting.TILE_ORDER),
        get(Setting.MATCH_RADIUS_ARCSEC),
        find(Setting.SHARDS).orElse(shards),
        replication().atFounding());
  }

  /** The settings under which a cluster can use this charter's shards. */
  public static Map<String, String> valuesOf(Charter charter) {
    return Map.of(
        Setting.TILE_ORDER.key(), String.valueOf(charter.tileOrder()),
        Setting.MATCH_RADIUS_ARCSEC.key(), String.valueOf(charter.matchRadiusArcsec()),
        Setting.SHARDS.key(), String.valueOf(charter.shards()));
  }

  public Replication replication() {
    int wanted = find(Setting.REPLICAS).orElse(USUAL_REPLICAS);
    return new Replication(
        wanted,
        Math.min(wanted, tileOwners()),
        wanted < USUAL_REPLICAS && wanted == tileOwners() && !get(Setting.REPLICAS_CHOSEN));
  }

  /** Whether the cluster lives on loopback, so that all its nodes are here. */
  public boolean isOnThisMachine() {
    return isLoopback(self().host());
  }

  /** Unless it is told to, a node listens only on loopback: at its own address, if that is one. */
  public String listenHost() {
    return find(Setting.LISTEN).orElse(isOnThisMachine() ? self().host() : Address.LOOPBACK);
  }

  public InetSocketAddress listenAt(int port) {
    return new InetSocketAddress(listenHost(), port);
  }

  /** On by default wherever a token would otherwise cross a network in the clear. */
  public boolean usesHttps() {
    return find(Setting.HTTPS)
        .orElse(!isLoopback(listenHost()) || find(Setting.HTTPS_KEY).isPresent());
  }

  public URI url() {
    return get(Setting.NODES).get(nodeId()).url(usesHttps() ? "https" : "http");
  }

  public NodeIdentity identity() {
    return NodeIdentity.in(path(Setting.SECRETS_DIR));
  }

  /** What HTTPS clients are shown: the operator's certificate if there is one, else the node's. */
  public NodeIdentity httpsIdentity() {
    if (find(Setting.HTTPS_KEY).isEmpty()) {
      return identity();
    }
    Path chain = path(Setting.HTTPS_CERTIFICATE);
    return new NodeIdentity(chain, chain, path(Setting.HTTPS_KEY));
  }

  public Tokens tokens() {
    return new Tokens(path(Setting.SECRETS_DIR));
  }

  /** Where Kafka's consumers are told to find this node. */
  public Address kafkaAddress() {
    return find(Setting.KAFKA_ADDRESS).orElse(get(Setting.NODES).get(nodeId()));
  }

  public TopicSettings topics() {
    return new TopicSettings(
        get(Setting.KAFKA_TOPICS),
        get(Setting.KAFKA_PARTITIONS),
        get(Setting.KAFKA_FROM),
        find(Setting.KAFKA_HANDOVER));
  }

  /**
   * Where all nodes also listen under {@code kafka=embedded}: by default, the last of the founders'
   * ports.
   */
  public Address brokerAddress() {
    int usual = member(get(Setting.FOUNDERS) - 1).port() + Address.PORTS_APART - 1;
    return new Address(Address.LOOPBACK, find(Setting.KAFKA_PORT).orElse(usual));
  }

  public boolean embedsKafka() {
    return get(Setting.KAFKA).equals(EMBEDDED_KAFKA);
  }

  public static boolean isLoopback(String host) {
    try {
      return host.equals("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException aName) {
      return false;
    }
  }

  private static InetAddress loopback(String host) {
    return InetAddress.ofLiteral(host.equals("localhost") ? Address.LOOPBACK : host);
  }

  private int tileOwners() {
    return (int) founders().stream().filter(Member::holdsTiles).count();
  }

  private void checkTogether() {
    var _ = get(Setting.CLUSTER_ID);
    List<Address> nodes = get(Setting.NODES);
    String listed = ", but nodes lists " + nodes.size() + ", with ids from 0";
    require(nodeId() < nodes.size(), "node-id is " + nodeId() + listed);
    require(get(Setting.FOUNDERS) <= nodes.size(), "founders is " + get(Setting.FOUNDERS) + listed);
    for (int id : get(Setting.STREAM_ONLY_NODES)) {
      require(id >= 0 && id < nodes.size(), "stream-only-nodes names " + id + listed);
    }
    require(!get(Setting.REMOVED_NODES).contains(nodeId()), "removed-nodes names this node");
    Address own = nodes.get(nodeId());
    require(
        members().stream()
                .filter(node -> node.host().equals(own.host()))
                .filter(node -> Math.abs(node.port() - own.port()) < Address.PORTS_USED)
                .count()
            == 1,
        "nodes lists another node too near " + own + ": a node uses its port and the next two");
    require(
        !embedsKafka() || isOnThisMachine(),
        "kafka=embedded is for a cluster on one machine: consumers find the nodes at their own"
            + " addresses");
    require(tileOwners() > 0, "stream-only-nodes leaves no node to hold tiles");
    String leadZone = get(Setting.LEAD_ZONE);
    require(
        leadZone.isEmpty() || (!leadZone.equals(NO_ZONE) && get(Setting.ZONES).contains(leadZone)),
        "lead-zone is '%s', which is not among the zones %s"
            .formatted(leadZone, get(Setting.ZONES).stream().distinct().toList()));
    long holders = members().stream().filter(Member::holdsTiles).count();
    require(
        find(Setting.REPLICAS).orElse(1) <= holders,
        "replicas is %s, but only %s nodes hold tiles".formatted(replication().wanted(), holders));
    require(
        find(Setting.HTTPS_KEY).isPresent() == find(Setting.HTTPS_CERTIFICATE).isPresent(),
        "https-certificate and https-key must be set together");
    require(
        !isLoopback(listenHost())
            || (isLoopback(own.host()) && loopback(listenHost()).equals(loopback(own.host()))),
        "nothing could reach %s, because the node listens on %s. Set listen=%s"
            .formatted(own, listenHost(), isOnThisMachine() ? own.host() : "0.0.0.0"));
    require(
        find(Setting.MARKS_DIR).isEmpty()
            || !path(Setting.MARKS_DIR).startsWith(path(Setting.DATA_DIR)),
        "marks-dir must be outside data-dir: it is how a node notices that its data was replaced");
  }
}
