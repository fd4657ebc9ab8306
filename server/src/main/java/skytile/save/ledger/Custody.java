package skytile.save.ledger;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.save.files.FileName;
import skytile.save.files.Receipt;
import skytile.wire.Tag;

/**
 * The part of the ledger that counts receipts: which files are logged, who has vouched for them,
 * and how far they may be deleted. It keeps one invariant. <b>Every logged file above the delete
 * watermark is synced on a majority of the voters or, if it has a home, on all replicas of that
 * shard, and every shard is synced up to the watermark on a {@link TileQuorum} of its replicas,
 * where a node that is damaged, is mending itself or has just been given the shard counts as having
 * its copy.</b>
 *
 * <p>Four commands could break that: logging a file, raising the watermark, changing the voters and
 * dropping a replica. Each carries receipts. They are counted here as the command is applied,
 * against the incarnations, map and watermark of that moment, and with too few the command has no
 * effect. A node's incarnation rises when it starts or finds damage, which voids what it had
 * vouched for.
 *
 * <p>docs/internals/exposure-files.md has the rules, and the argument for Raft, compaction, shards
 * and go-on.
 */
public final class Custody {
  /**
   * A logged file above the watermark.
   *
   * @param number counts the files that the ledger has logged, from 1
   */
  public record Logged(Payload.InFile file, long number, List<Receipt> receipts) {}

  /** All of it, as a snapshot keeps it. */
  public record State(
      @Tag("mark") long deleteWatermark,
      long filesLogged,
      @Tag("floors") List<Receipt> incarnations,
      List<Logged> files) {}

  private final Map<Integer, Long> incarnations = new TreeMap<>();
  private final NavigableMap<FileName, Logged> files = new TreeMap<>();
  private long deleteWatermark;
  private long filesLogged;

  void restore(State state) {
    deleteWatermark = state.deleteWatermark();
    filesLogged = state.filesLogged();
    state.incarnations().forEach(latest -> incarnations.put(latest.node(), latest.incarnation()));
    state.files().forEach(logged -> files.put(logged.file().name(), logged));
  }

  State state() {
    return new State(
        deleteWatermark,
        filesLogged,
        receiptsOf(incarnations.keySet()),
        List.copyOf(files.values()));
  }

  /** The exposures up to this one are synced in the tiles, and need no file. */
  public long deleteWatermark() {
    return deleteWatermark;
  }

  public long filesLogged() {
    return filesLogged;
  }

  /** The logged files above the watermark, oldest first. */
  public Stream<Payload.InFile> files() {
    return files.values().stream().map(Logged::file);
  }

  /** Those whose home is this shard, or that have none. */
  public Stream<Payload.InFile> filesAt(OptionalInt home) {
    return files().filter(file -> file.home().equals(home));
  }

  /** All of them, with their numbers. */
  public Stream<Logged> logged() {
    return files.values().stream();
  }

  public Optional<Payload.InFile> find(FileName name) {
    return Optional.ofNullable(files.get(name)).map(Logged::file);
  }

  public long incarnation(int node) {
    return incarnations.getOrDefault(node, 0L);
  }

  /** Of all nodes together. */
  public long rejoinings() {
    return incarnations.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The receipts that these nodes would give now. */
  public List<Receipt> receiptsOf(Collection<Integer> nodes) {
    return nodes.stream().map(node -> new Receipt(node, incarnation(node))).toList();
  }

  void rejoin(int node) {
    incarnations.put(node, incarnation(node) + 1);
  }

  /** Logs the payload if enough of its keepers have it, and says whether they do. */
  boolean log(Stored stored, ClusterMap map) {
    if (stored.payload().file().isEmpty()) {
      return true; // it is in the log, which a majority has synced
    }
    Payload.InFile file = stored.payload().file().get();
    Predicate<Integer> hasIt = node -> vouches(node, stored.receipts());
    if (!(file.home().isPresent()
        ? file.keepers(map).stream().allMatch(hasIt)
        : isMajority(map.voters(), hasIt))) {
      return false;
    }
    files.put(file.name(), new Logged(file, ++filesLogged, stored.receipts()));
    return true;
  }

  boolean allows(Command.RaiseWatermark raise, ClusterMap map) {
    BiPredicate<Integer, Integer> synced = synced(raise.tiles(), map);
    for (int shard : map.allShards()) {
      Predicate<Integer> hasIt = node -> synced.test(node, shard);
      if (!(raise.byMajority()
          ? areEnough(map, shard, raise.givenUp(), hasIt)
          : map.replicas().get(shard).stream().allMatch(hasIt))) {
        return false;
      }
    }
    return true;
  }

  boolean allows(Command.Move move, ClusterMap map) {
    List<Integer> voters = move.map().voters();
    boolean keepsFiles =
        voters.equals(map.voters())
            || files.values().stream()
                .filter(logged -> logged.file().home().isEmpty())
                .allMatch(
                    logged ->
                        isMajority(
                            voters,
                            node ->
                                vouches(node, logged.receipts())
                                    || (logged.number() <= move.filesKept()
                                        && vouches(node, move.keepers()))));
    return keepsFiles
        && keepsTiles(move, map)
        && unvouched(move.map(), move.homes()).stream()
            .map(HomeReceipt::shard)
            .allMatch(
                shard -> move.map().replicas().get(shard).containsAll(map.replicas().get(shard)));
  }

  /**
   * The receipts that replicas have yet to give under this map, beside these and those that the
   * files were logged with. A replica owes one after it has been given the shard, or has rejoined.
   */
  public Set<HomeReceipt> unvouched(ClusterMap map, Collection<HomeReceipt> given) {
    Map<Integer, List<HomeReceipt>> byShard =
        given.stream().collect(groupingBy(HomeReceipt::shard));
    Set<HomeReceipt> owed = new LinkedHashSet<>();
    for (Logged logged : files.values()) {
      if (logged.file().home().isEmpty()) {
        continue;
      }
      int shard = logged.file().home().getAsInt();
      List<Receipt> later =
          byShard.getOrDefault(shard, List.of()).stream()
              .filter(it -> logged.number() <= it.filesKept())
              .map(HomeReceipt::receipt)
              .toList();
      for (int node : map.replicas().get(shard)) {
        if (!vouches(node, logged.receipts()) && !vouches(node, later)) {
          owed.add(new HomeReceipt(new Receipt(node, incarnation(node)), shard, filesLogged));
        }
      }
    }
    return owed;
  }

  private boolean keepsTiles(Command.Move move, ClusterMap map) {
    BiPredicate<Integer, Integer> synced = synced(move.tiles(), map);
    for (int shard : map.allShards()) {
      List<Integer> staying = move.map().replicas().get(shard);
      if (deleteWatermark > 0
          && !staying.containsAll(map.replicas().get(shard))
          && (move.tiles().through() < deleteWatermark
              || !areEnough(move.map(), shard, List.of(), node -> synced.test(node, shard)))) {
        return false;
      }
    }
    return true;
  }

  /** Earlier releases took any majority, and an entry must replay as it was first applied. */
  private static boolean areEnough(
      ClusterMap map, int shard, List<Integer> givenUp, Predicate<Integer> hasIt) {
    return map.has(FeatureLevel.EDITIONS)
        ? new TileQuorum(map, givenUp).isMet(shard, hasIt)
        : isMajority(map.replicas().get(shard), hasIt);
  }

  void raiseWatermark(long through) {
    deleteWatermark = Math.max(deleteWatermark, through);
    files.headMap(FileName.past(deleteWatermark), true).clear();
  }

  /** After a cut: forgets the other files, and voids every receipt of these nodes. */
  void keepOnly(Set<FileName> needed, List<Member> members) {
    files.keySet().retainAll(needed);
    members.forEach(member -> rejoin(member.id()));
  }

  private BiPredicate<Integer, Integer> synced(TileReceipts tiles, ClusterMap map) {
    Map<Integer, Set<Integer>> shardsByNode = new HashMap<>();
    for (TileReceipts.Holder holder : tiles.holders()) {
      if (tiles.mapVersion() == map.version() && isValid(holder.receipt())) {
        shardsByNode.put(holder.receipt().node(), Set.copyOf(holder.shards()));
      }
    }
    return (node, shard) -> shardsByNode.getOrDefault(node, Set.of()).contains(shard);
  }

  private boolean vouches(int node, List<Receipt> receipts) {
    return receipts.stream().anyMatch(receipt -> receipt.node() == node && isValid(receipt));
  }

  private boolean isValid(Receipt receipt) {
    return receipt.incarnation() == incarnation(receipt.node());
  }

  static boolean isMajority(List<Integer> nodes, Predicate<Integer> counts) {
    return 2 * nodes.stream().filter(counts).count() > nodes.size();
  }
}
