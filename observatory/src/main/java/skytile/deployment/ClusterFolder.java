package skytile.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import skytile.cluster.Charter;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.cluster.security.Authority;
import skytile.cluster.security.PrivateFiles;
import skytile.cluster.security.Tokens;
import skytile.node.DataFolder;
import skytile.node.Ports;
import skytile.node.settings.Address;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.raft.LogState;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/**
 * Everything that sets up a cluster, on one machine or many.
 *
 * <pre>
 * cluster.json            for clients: the nodes' URLs and the tokens
 * unfinished              is there while the folder is first written
 * adding-node             the address of a node whose add-node has not finished
 * secrets/                the certificate authority and the tokens
 * kubernetes.yaml         with kustomization.yaml, for a cluster of pods
 * node-N/node.properties  with node-N/secrets/, all that one node needs
 * </pre>
 */
public record ClusterFolder(Path dir) {
  private static final List<Setting<?>> MADE_HERE =
      List.of(
          Setting.CLUSTER_ID,
          Setting.NODE_ID,
          Setting.NODES,
          Setting.FOUNDERS,
          Setting.REMOVED_NODES,
          Setting.STREAM_ONLY_FOUNDERS);

  /** The settings that name the members, which grow with the cluster. */
  private static final List<Setting<?>> OF_MEMBERS =
      List.of(
          Setting.NODES, Setting.ZONES, Setting.STREAM_ONLY_NODES, Setting.STREAM_ONLY_FOUNDERS);

  public ClusterFolder {
    dir = dir.toAbsolutePath().normalize();
  }

  public boolean exists() {
    return Files.exists(dir.resolve("cluster.json")) && !Files.exists(unfinished());
  }

  /** Each node's settings for a new cluster. Nothing is written yet. */
  public List<Settings> draft(List<Address> nodes, Map<String, String> chosen) {
    refuseMadeHere(chosen);
    Map<String, String> values = new TreeMap<>();
    List<Address> onLoopback = nodes.stream().filter(it -> Settings.isLoopback(it.host())).toList();
    if (onLoopback.size() < nodes.size()) {
      BadInput.require(
          onLoopback.isEmpty(),
          ("a cluster's nodes are all on loopback or none is, since other machines cannot reach %s."
                  + " Give each node's address as the others will reach it.")
              .formatted(join(onLoopback)));
      values.put(Setting.LISTEN.key(), "0.0.0.0");
    }
    values.putAll(chosen);
    values.put(Setting.CLUSTER_ID.key(), UUID.randomUUID().toString());
    values.put(Setting.NODES.key(), join(nodes));
    values.put(Setting.FOUNDERS.key(), String.valueOf(nodes.size()));
    values.put(Setting.NODE_ID.key(), "0");
    // Written out, so that another version's defaults cannot change them.
    Settings first = new Settings(settingsFile(0), values);
    Charter charter = first.charter();
    Optional<String> objection = Placement.objection(first.founders(), charter);
    if (objection.isPresent()) {
      throw new BadInput(objection.get());
    }
    values.put(Setting.TILE_ORDER.key(), String.valueOf(charter.tileOrder()));
    values.put(Setting.MATCH_RADIUS_ARCSEC.key(), String.valueOf(charter.matchRadiusArcsec()));
    values.put(Setting.SHARDS.key(), String.valueOf(charter.shards()));
    // A cluster that is too small for its replicas gets the rest as it grows.
    if (charter.replicas() == first.replication().wanted()) {
      values.put(Setting.REPLICAS.key(), String.valueOf(charter.replicas()));
    }
    if (first.replication().mayBeUnmeant()) {
      values.put(Setting.REPLICAS_CHOSEN.key(), "true");
    }
    return IntStream.range(0, nodes.size()).mapToObj(id -> forNode(id, values)).toList();
  }

  /**
   * Writes a draft, with new certificates and tokens, in the place of one that was cut short. The
   * cluster exists from {@link #finishCreate} on.
   */
  public void create(List<Settings> draft) throws IOException {
    if (exists()) {
      throw new BadInput(dir + " already holds a cluster");
    } else if (Files.exists(unfinished())) {
      dropUnfinished();
    } else if (Files.exists(secrets()) || !ids().isEmpty()) {
      throw new BadInput(dir + " holds parts of a cluster, but no cluster.json. Use a new folder.");
    }
    PrivateFiles.write(unfinished(), "");
    Authority.create(secrets());
    Tokens.create(secrets());
    for (Settings node : draft) {
      equip(node, draft);
    }
  }

  public void finishCreate() throws IOException {
    describe(readNodes());
    FolderDisk.remove(unfinished());
  }

  private void dropUnfinished() throws IOException {
    List<Settings> written = readNodes();
    for (Settings node : written) {
      BadInput.require(
          LogState.of(DataFolder.logOf(node)) != LogState.USED,
          "%s was never finished, but its node %s has run. To keep it, delete %s"
              .formatted(dir, node.nodeId(), unfinished()));
    }
    for (Settings node : written) {
      FolderDisk.remove(node.file().resolveSibling(".").normalize());
    }
    FolderDisk.remove(secrets());
  }

  private Path unfinished() {
    return dir.resolve("unfinished");
  }

  /**
   * The settings for one more node. An address that is already listed keeps its id, unless a
   * restore has since left it out. Without an address, it is the node whose adding was cut short,
   * or else one on the next ports. Its zone and role go into the settings too, since a restore
   * founds the cluster from those.
   */
  public Settings draftNode(Optional<Address> given, Optional<String> zone, boolean isStreamOnly)
      throws IOException {
    Settings newest = nodes().getLast();
    List<Address> addresses = new ArrayList<>(newest.get(Setting.NODES));
    boolean isOfPods = KubernetesPlan.isIn(dir);
    BadInput.require(given.isEmpty() || !isOfPods, "leave out the address, since a pod's is fixed");
    if (given.isEmpty() && !newest.isOnThisMachine() && !isOfPods) {
      throw new BadInput("give the new node's address, as the other machines will reach it");
    }
    Address highest = Collections.max(addresses.reversed(), Comparator.comparingInt(Address::port));
    Address next =
        isOfPods
            ? KubernetesPlan.nextAddress(nodes())
            : new Address(highest.host(), highest.port() + Address.PORTS_APART);
    Address address = given.orElse(unfinishedAdd().orElse(next));
    if (Settings.isLoopback(address.host()) != newest.isOnThisMachine()) {
      throw new BadInput(
          "a cluster's nodes are all on loopback or none is, so " + address + " cannot join");
    }
    int listed = addresses.lastIndexOf(address);
    if (listed < 0 || newest.get(Setting.REMOVED_NODES).contains(listed)) {
      addresses.add(address);
    }
    Map<String, String> values = newest.values();
    values.put(Setting.NODES.key(), join(addresses));
    int id = addresses.lastIndexOf(address);
    Settings usual = forNode(id, values);
    if (zone.isPresent() && !zone.get().equals(usual.self().zone())) {
      BadInput.require(!zone.get().contains(","), "a zone's name cannot hold a comma");
      values.put(
          Setting.ZONES.key(),
          join(
              IntStream.range(0, addresses.size())
                  .mapToObj(each -> each == id ? zone.get() : usual.member(each).zone())
                  .map(name -> name.isBlank() ? Settings.NO_ZONE : name)
                  .toList()));
    }
    // A member keeps its role, but an address that has left brings none back.
    boolean holdsTiles = !isStreamOnly && (!ids().contains(id) || node(id).self().holdsTiles());
    if (holdsTiles != usual.self().holdsTiles()) {
      if (id < usual.get(Setting.FOUNDERS)) {
        values.put(
            Setting.STREAM_ONLY_FOUNDERS.key(),
            join(
                usual.founders().stream().filter(it -> !it.holdsTiles()).map(Member::id).toList()));
      }
      Stream<Integer> others = usual.get(Setting.STREAM_ONLY_NODES).stream().filter(it -> it != id);
      values.put(
          Setting.STREAM_ONLY_NODES.key(),
          join((holdsTiles ? others : Stream.concat(others, Stream.of(id))).toList()));
    }
    Settings node = forNode(id, values);
    if (node.isOnThisMachine() && !ids().contains(node.nodeId())) {
      Ports.requireFree(node);
    }
    return node;
  }

  /**
   * Writes a drafted node's folder, and lists its address in the other nodes' settings. Until
   * {@link #finishAdd}, {@link #draftNode} gives this node again.
   */
  public void add(Settings node) throws IOException {
    try (var _ = new FolderLock(dir)) {
      PrivateFiles.write(addingNode(), addressOf(node) + "\n");
      if (!ids().contains(node.nodeId())) {
        equip(node, nodes());
      }
      Map<String, String> members = node.values();
      members.keySet().retainAll(OF_MEMBERS.stream().map(Setting::key).toList());
      for (Settings other : nodes()) {
        other.with(members).write();
      }
      describe();
    }
  }

  public void finishAdd() throws IOException {
    FolderDisk.remove(addingNode());
  }

  /** Refuses a node whose removal would leave a gap among pods. */
  public void requireRemovable(Settings node) throws IOException {
    if (KubernetesPlan.isIn(dir)) {
      KubernetesPlan.requireLast(node, nodes());
    }
  }

  /**
   * Sets a node's settings aside, so that it is not started again. Its data stays. The settings go
   * last, since a removal that is run again needs them.
   */
  public void remove(Settings node) throws IOException {
    try (var _ = new FolderLock(dir)) {
      if (unfinishedAdd().equals(Optional.of(addressOf(node)))) {
        finishAdd();
      }
      describe(nodes().stream().filter(other -> other.nodeId() != node.nodeId()).toList());
      FolderDisk.move(node.file(), node.file().resolveSibling("removed.properties"));
    }
  }

  public Settings node(int id) throws IOException {
    return nodes().stream()
        .filter(node -> node.nodeId() == id)
        .findAny()
        .orElseThrow(() -> new BadInput("the cluster in " + dir + " has no node " + id));
  }

  /** At least one, by id. */
  public List<Settings> nodes() throws IOException {
    BadInput.require(
        !Files.exists(unfinished()),
        "the command that was setting up " + dir + " did not finish. Run it again.");
    List<Settings> nodes = readNodes();
    if (nodes.isEmpty()) {
      throw new BadInput(dir + " holds no cluster. Make one with: skytile cluster up --dir " + dir);
    }
    return nodes;
  }

  private List<Settings> readNodes() throws IOException {
    List<Settings> nodes = new ArrayList<>();
    for (int id : ids()) {
      nodes.add(Settings.read(settingsFile(id)));
    }
    return nodes;
  }

  /** The settings of the nodes that these changes would alter. Nothing is written yet. */
  List<Settings> changed(Map<String, String> changes) throws IOException {
    refuseMadeHere(changes);
    List<Settings> changed = new ArrayList<>();
    for (Settings node : nodes()) {
      Settings next = node.with(withoutFoundingWords(changes, node));
      for (Setting<?> fixed : Setting.FIXED) {
        if (!next.find(fixed).equals(node.find(fixed))) {
          throw new BadInput(
              "%s was fixed at %s when the cluster in %s was founded. Another value needs a new folder."
                  .formatted(fixed.key(), node.get(fixed), dir));
        }
      }
      BadInput.require(
          next.replication().wanted() >= node.replication().wanted(),
          "replicas is %s in the cluster in %s, and can only be raised. A lower value needs a new folder."
              .formatted(node.replication().wanted(), dir));
      if (!Setting.all().stream().allMatch(each -> next.find(each).equals(node.find(each)))) {
        changed.add(next);
      }
    }
    return changed;
  }

  /** A script may give the founders' zones and roles for ever, though nodes have been added. */
  private static Map<String, String> withoutFoundingWords(
      Map<String, String> changes, Settings node) {
    Map<String, String> rest = new TreeMap<>(changes);
    if (node.with(changes).founders().equals(node.founders())) {
      OF_MEMBERS.stream().map(Setting::key).forEach(rest::remove);
    }
    return rest;
  }

  public Tokens tokens() {
    return new Tokens(secrets());
  }

  /** Gives every node in this folder these tokens. */
  public void replaceTokens(Tokens.Role role, List<String> tokens) throws IOException {
    for (Settings node : nodes()) {
      secretsOf(node).replace(role, tokens);
    }
    tokens().replace(role, tokens);
    describe();
  }

  /** Writes cluster.json afresh. */
  public void describe() throws IOException {
    describe(nodes());
  }

  private void describe(List<Settings> nodes) throws IOException {
    PrivateFiles.write(dir.resolve("cluster.json"), ClusterJson.of(nodes, tokens(), ca()));
    if (KubernetesPlan.isIn(dir)) {
      KubernetesPlan.describe(dir, nodes);
    }
  }

  private Optional<Address> unfinishedAdd() throws IOException {
    try {
      return Optional.of(Address.parse(Files.readString(addingNode()).strip()));
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  private static Address addressOf(Settings node) {
    return node.get(Setting.NODES).get(node.nodeId());
  }

  private Path addingNode() {
    return dir.resolve("adding-node");
  }

  private void equip(Settings node, List<Settings> others) throws IOException {
    new Rekeying(this).equip(node, others);
    for (Tokens.Role role : Tokens.Role.values()) {
      secretsOf(node).replace(role, tokens().all(role));
    }
    node.write();
  }

  private static Tokens secretsOf(Settings node) {
    return new Tokens(secrets(node));
  }

  private Settings forNode(int id, Map<String, String> shared) {
    Map<String, String> values = new TreeMap<>(shared);
    values.put(Setting.NODE_ID.key(), String.valueOf(id));
    return new Settings(settingsFile(id), values);
  }

  private static void refuseMadeHere(Map<String, String> chosen) {
    for (Setting<?> setting : MADE_HERE) {
      if (chosen.containsKey(setting.key())) {
        throw new BadInput(setting.key() + " is written for you, and cannot be given with --set");
      }
    }
  }

  static String join(List<?> items) {
    return items.stream().map(Object::toString).collect(Collectors.joining(","));
  }

  private List<Integer> ids() {
    return IntStream.range(0, Setting.MAX_NODES)
        .filter(id -> Files.exists(settingsFile(id)))
        .boxed()
        .toList();
  }

  /** The authorities that vouch for the nodes. */
  public Path ca() {
    return secrets().resolve("ca.pem");
  }

  static Path secrets(Settings node) {
    return node.file().resolveSibling("secrets");
  }

  Path secrets() {
    return dir.resolve("secrets");
  }

  private Path settingsFile(int id) {
    return dir.resolve("node-" + id).resolve("node.properties");
  }
}
