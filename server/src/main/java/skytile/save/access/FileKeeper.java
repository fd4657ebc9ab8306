package skytile.save.access;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.cluster.WarmLinks;
import skytile.limit.MemoryShare;
import skytile.save.files.FileName;
import skytile.save.files.FileReads;
import skytile.save.files.LocalFiles;
import skytile.save.ledger.Custody;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Payload;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Watch;

/**
 * Keeps this node's exposure files in line with the ledger. At each start, in each new epoch and on
 * finding damage in a file or a tile, it rejoins: the log voids its receipts, and it then
 * <em>owes</em> every file above the watermark that it keeps, as a voter or a replica of the file's
 * home. It is not reachable until it holds those, and has read any that it had before its start,
 * though it votes and vouches meanwhile. A voter fetches later files that it missed too, and
 * reports them. Any node deletes files up to the watermark. The control thread owns this.
 */
public final class FileKeeper {
  /**
   * Asks a node that is to vouch for them to fetch these files. After a short wait it answers
   * whether it holds them all.
   */
  public record KeepFiles(List<Payload.InFile> files) implements Request<Boolean> {}

  /** What makes a node rejoin when it changes. */
  private record Cause(int epoch, long damageFound) {}

  /** A file that has come, and waits for the disk. */
  private record Fetched(Payload.InFile file, byte[] bytes, Consumer<Throwable> onFailure) {}

  private static final int MAX_REPORTED = 16;

  /** Small files cost a disk its syncs and not its bandwidth, and syncs can be shared. */
  private static final int SMALL_WRITES_AT_ONCE = 6;

  private static final int SMALL_BYTES = 256 << 10;

  /** Files that are on their way or wait for the disk. The cache of files holds them anyway. */
  private static final long MAX_AHEAD_BYTES = MemoryShare.FILE_CACHE.bytes() * 3 / 4;

  private final int self;
  private final Scheduler loop;
  private final Peers peers;
  private final Heartbeat heartbeat;
  private final ClusterLedger ledger;
  private final LedgerStateMachine stateMachine;
  private final LocalFiles files;
  private final FileReads reads;
  private final Function<FileName, CompletableFuture<byte[]>> redo;
  private final LocalTiles tiles;
  private final Watch fetched;
  private final Map<Integer, Long> syncedByShard = new HashMap<>();
  private final Set<Payload.InFile> wanted = new LinkedHashSet<>();
  private final Set<FileName> owed = new HashSet<>();
  private final SortedMap<FileName, Long> unfoundSinceNanos = new TreeMap<>();
  private final Set<FileName> redoTried = new HashSet<>();
  private Set<FileName> loggedAtRejoin = Set.of();
  private List<Payload.InFile> missedLastTick = List.of();
  private Optional<Cause> rejoinedFor = Optional.empty();
  private long firstMissing;
  private long tileDamageFound;
  private boolean isRejoining;
  private boolean isChecking;

  /** From the request for a file until it is synced here. */
  private final Set<FileName> underWay = new HashSet<>();

  private final Deque<Fetched> unwritten = new ArrayDeque<>();
  private long aheadBytes;
  private int writes;
  private String fetchFailure = "";

  /**
   * Prepares to keep.
   *
   * @param redo works out a file that no node gives, if that can be done
   */
  public FileKeeper(
      Scheduler loop,
      Peers peers,
      Heartbeat heartbeat,
      ClusterLedger ledger,
      LedgerStateMachine stateMachine,
      LocalFiles files,
      FileReads reads,
      Function<FileName, CompletableFuture<byte[]>> redo,
      LocalTiles tiles) {
    this.redo = redo;
    this.self = peers.self();
    this.loop = loop;
    this.peers = peers;
    this.heartbeat = heartbeat;
    this.ledger = ledger;
    this.stateMachine = stateMachine;
    this.files = files;
    this.reads = reads;
    this.tiles = tiles;
    this.fetched = new Watch(loop);
    peers.handleOnLoop(KeepFiles.class, this::keep);
  }

  public void start() {
    heartbeat.onAnswer(this::rejoin);
    files.tend(Timeouts.HEARTBEAT);
    loop.every(Timeouts.HEARTBEAT, this::tick);
    WarmLinks links = new WarmLinks(loop, peers);
    loop.every(Timeouts.LATE, () -> heartbeat.map().ifPresent(map -> links.keep(map.voters())));
  }

  /** For a heartbeat that reports these replicas. */
  public NodeReport.Files standing(List<NodeReport.Replica> replicas) {
    noticeDamage(replicas);
    boolean isStuck =
        files.room().isAtReserve()
            || (files.room().writeFailure().isEmpty()
                && (lacksNextRows() || (!owed.isEmpty() && !fetchFailure.isEmpty())));
    boolean refusesRows = files.room().isAtReserve() || files.room().writeFailure().isPresent();
    List<FileName> unobtainable =
        unfoundSinceNanos.entrySet().stream()
            .filter(since -> loop.hasPassed(Timeouts.LASTING, since.getValue()))
            .limit(MAX_REPORTED)
            .map(Map.Entry::getKey)
            .toList();
    return new NodeReport.Files(
        waitingFor(),
        isStuck,
        files.room().isShortOfSpace(),
        refusesRows,
        unobtainable,
        files.room().spareBytes(),
        firstMissing,
        missedLastTick.size());
  }

  private String waitingFor() {
    if (!files.isOpen()) {
      return "it has not opened its exposure files";
    }
    if (!hasRejoined()) {
      return "it is rejoining";
    }
    if (files.room().isAtReserve()) {
      return "its disk is full but for reserve-mib, so it takes no uploads";
    }
    long unchecked = owed.stream().filter(files::isUnchecked).count();
    String lacking =
        unchecked > 0
            ? "it has yet to check " + unchecked + " exposure files"
            : "it lacks " + owed.size() + " exposure files";
    if (files.room().writeFailure().isPresent()) {
      return (owed.isEmpty() ? "" : lacking + ", and ")
          + "its disk fails to write, so it takes no uploads: "
          + files.room().writeFailure().get();
    }
    if (lacksNextRows()) {
      return "the log has lost the rows of the next exposure to decide; run go-on";
    }
    return owed.isEmpty() ? "" : lacking + fetchFailure;
  }

  /** Only a snapshot of format 1, without the entries that followed it, leaves a ledger so. */
  private boolean lacksNextRows() {
    return !stateMachine.ledger().holdsAllAfter(stateMachine.ledger().lastDecided());
  }

  private void tick() {
    files.tend(Timeouts.HEARTBEAT);
    noticeDamage(tiles.replicas());
    if (hasRejoined()) {
      long deleteWatermark = heartbeat.deleteWatermark();
      files.removeThrough(deleteWatermark, this::wentOn);
      owed.removeIf(name -> !lacks(name));
      unfoundSinceNanos.keySet().removeIf(name -> !lacks(name));
      redoTried.retainAll(unfoundSinceNanos.keySet());
      // A file that was missing only just now is probably on its way here.
      wanted.addAll(missedLastTick);
      noteMissing();
      fetchNext();
    }
  }

  /**
   * Whether the ledger kept all of a file from before a go-on. A cut may have split a group,
   * whatever its name.
   */
  private boolean wentOn(FileName name) {
    return loggedAtRejoin.contains(name)
        && (name.kind() != FileName.Kind.GROUP || stateMachine.ledger().cuts() == 0);
  }

  private void noteMissing() {
    Custody custody = stateMachine.ledger().custody();
    List<Custody.Logged> missing =
        isVoter()
            ? custody
                .logged()
                .filter(it -> it.file().home().isEmpty() && lacks(it.file().name()))
                .toList()
            : List.of();
    long firstUnheard = isVoter() ? custody.filesLogged() + 1 : 0;
    missedLastTick = missing.stream().map(Custody.Logged::file).toList();
    firstMissing = missing.stream().mapToLong(Custody.Logged::number).min().orElse(firstUnheard);
  }

  private boolean isVoter() {
    return heartbeat.map().filter(map -> map.voters().contains(self)).isPresent();
  }

  private boolean lacks(FileName name) {
    return !files.holds(name) && name.exposureId() > heartbeat.deleteWatermark();
  }

  /** A replica's synced position falls only when it is found damaged, or moves away. */
  private void noticeDamage(List<NodeReport.Replica> replicas) {
    for (NodeReport.Replica replica : replicas) {
      Long before = syncedByShard.put(replica.shard(), replica.synced());
      if (before != null
          && before > replica.synced()
          && heartbeat
              .map()
              .filter(map -> map.replicas().get(replica.shard()).contains(self))
              .isPresent()) {
        tileDamageFound++;
      }
    }
  }

  private Cause cause() {
    return new Cause(heartbeat.epoch(), files.damageFound() + tileDamageFound);
  }

  private boolean hasRejoined() {
    return rejoinedFor.equals(Optional.of(cause()));
  }

  private void rejoin() {
    Cause cause = cause();
    if (isRejoining || hasRejoined() || cause.epoch() == Peers.UNSURE) {
      return;
    }
    isRejoining = true;
    Futures.listen(
        loop,
        ledger.rejoin(),
        logged -> {
          isRejoining = false;
          rejoinedFor = Optional.of(cause);
          loggedAtRejoin = logged.stream().map(Payload.InFile::name).collect(Collectors.toSet());
          owed.clear();
          loggedAtRejoin.stream().filter(this::lacks).forEach(owed::add);
          unfoundSinceNanos.keySet().retainAll(loggedAtRejoin);
          wanted.clear();
          wanted.addAll(logged);
          missedLastTick = List.of();
          heartbeat.reportSoon();
        },
        _ -> isRejoining = false);
  }

  private CompletableFuture<Boolean> keep(KeepFiles request) {
    wanted.addAll(request.files());
    fetchNext();
    return fetched.until(
        () -> request.files().reversed().stream().noneMatch(file -> lacks(file.name())),
        Timeouts.SILENT);
  }

  /**
   * Many are fetched at once, oldest first, but only one while that fails. One that fails goes to
   * the back, and the next tick goes on. A vote and a new exposure come first.
   */
  private void fetchNext() {
    if (heartbeat.diskNeed().awaitsNewLeader()
        || heartbeat.diskNeed().holdsUpCommits()
        || !files.isOpen()) {
      return;
    }
    while (!unwritten.isEmpty() && writes < writesAtOnce(unwritten.getFirst().file())) {
      write(unwritten.remove());
    }
    for (var next = wanted.iterator(); !isChecking && next.hasNext(); ) {
      Payload.InFile file = next.next();
      if (!lacks(file.name()) || underWay.contains(file.name())) {
        next.remove();
      } else if (files.isUnchecked(file.name())) {
        check(file);
      } else if (!underWay.isEmpty()
          && (!fetchFailure.isEmpty() || aheadBytes + weightOf(file) > MAX_AHEAD_BYTES)) {
        return;
      } else if (!files.room().isAtReserve()) {
        next.remove();
        fetch(file);
      }
    }
  }

  private int writesAtOnce(Payload.InFile next) {
    if (files.isSlow() || !fetchFailure.isEmpty()) {
      return 1;
    }
    return next.bytes() <= SMALL_BYTES ? SMALL_WRITES_AT_ONCE : 2;
  }

  private static long weightOf(Payload.InFile file) {
    return (long) file.bytes() + LocalFiles.OVERHEAD_BYTES;
  }

  private void check(Payload.InFile file) {
    isChecking = true;
    Futures.whenDone(
        files.check(file.name()),
        () ->
            loop.execute(
                () -> {
                  isChecking = false;
                  got(file);
                }));
  }

  private void got(Payload.InFile file) {
    if (!lacks(file.name())) {
      owed.remove(file.name());
    }
    fetched.signal();
    fetchNext();
  }

  private CompletableFuture<byte[]> unfound(FileName name, Throwable failure) {
    long since = unfoundSinceNanos.computeIfAbsent(name, _ -> loop.nanoTime());
    CompletableFuture<byte[]> failed = CompletableFuture.failedFuture(failure);
    // A decision is worked out from the tiles, which need the earlier ones first.
    if (!loop.hasPassed(Timeouts.ANSWER, since)
        || !redoTried.containsAll(unfoundSinceNanos.headMap(name).keySet())) {
      return failed;
    }
    redoTried.add(name);
    return redo.apply(name).exceptionallyCompose(_ -> failed);
  }

  private void fetch(Payload.InFile file) {
    underWay.add(file.name());
    aheadBytes += weightOf(file);
    Optional<Cause> startedFor = rejoinedFor;
    Consumer<Throwable> onFailure =
        failure -> {
          end(file);
          fetchFailure = ": " + failure.getMessage();
          if (rejoinedFor.equals(startedFor) || owed.contains(file.name())) {
            wanted.add(file);
          }
        };
    Futures.listen(
        loop,
        reads
            .refill(file.name(), file.bytes(), file.home())
            .exceptionallyComposeAsync(failure -> unfound(file.name(), failure), loop),
        bytes -> {
          unwritten.add(new Fetched(file, bytes, onFailure));
          fetchNext();
        },
        onFailure);
  }

  private void end(Payload.InFile file) {
    underWay.remove(file.name());
    aheadBytes -= weightOf(file);
  }

  private void write(Fetched next) {
    Payload.InFile file = next.file();
    if (!lacks(file.name())) {
      end(file);
      return;
    }
    writes++;
    Futures.listen(
        loop,
        files.write(file.name(), next.bytes()),
        _ -> {
          writes--;
          end(file);
          fetchFailure = "";
          got(file);
        },
        next.onFailure().andThen(_ -> writes--));
  }
}
