package skytile.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.cluster.GivenUp;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.save.files.FileName;
import skytile.save.files.LocalFiles;
import skytile.save.files.LocalFiles.FoundFiles;
import skytile.save.ledger.Command;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Payload;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * The operator's go-on, when the log has a leader but names files that no node has. Where every
 * shard has an exposure on some replica, the delete watermark just moves past its lost files, and
 * the other replicas copy it. The first exposure that is not in the tiles either is cut off, with
 * all after it. A file that a node has and fails to read is no reason for a cut, since the error
 * may pass.
 */
final class LostFiles {
  private final Scheduler loop;
  private final Peers peers;
  private final LedgerStateMachine stateMachine;
  private final NodeReports reports;
  private long syncThrough;

  LostFiles(Scheduler loop, Peers peers, LedgerStateMachine stateMachine, NodeReports reports) {
    this.loop = loop;
    this.peers = peers;
    this.stateMachine = stateMachine;
    this.reports = reports;
  }

  /** The exposure that replicas must sync before its files can be given up. */
  long syncThrough() {
    return syncThrough;
  }

  /** Says what was given up. */
  CompletableFuture<String> giveUp(GivenUp without) {
    ClusterMap map = stateMachine.ledger().map().orElseThrow();
    int cuts = stateMachine.ledger().cuts();
    List<FileName> logged = stateMachine.ledger().neededFiles().map(Payload.InFile::name).toList();
    List<Integer> nodes = map.members().stream().map(Member::id).toList();
    return Futures.all(nodes.stream().map(node -> find(node, logged)).toList())
        .thenComposeAsync(
            found -> {
              Set<FileName> lost = new HashSet<>(logged);
              Map<FileName, Integer> unreadableAt = new HashMap<>();
              List<Integer> silent = new ArrayList<>();
              for (int i = 0; i < nodes.size(); i++) {
                int node = nodes.get(i);
                FoundFiles files = found.get(i).orElse(FoundFiles.NONE);
                files.readable().forEach(lost::remove);
                files.unreadable().forEach(name -> unreadableAt.put(name, node));
                if (found.get(i).isEmpty()
                    && (map.voters().contains(node) || !map.shardsOf(node).isEmpty())) {
                  silent.add(node);
                }
              }
              unreadableAt.keySet().retainAll(lost);
              return record(cuts, lost, unreadableAt, without.refusal(silent));
            },
            loop);
  }

  /** A node that reports to the leader must answer. Empty for one that is away. */
  private CompletableFuture<Optional<FoundFiles>> find(int node, List<FileName> names) {
    boolean isAway = reports.silentFor(node, Timeouts.SILENT);
    return peers
        .call(node, new LocalFiles.FindFiles(names), Timeouts.SILENT)
        .thenApply(Optional::of)
        .exceptionallyCompose(
            failure ->
                isAway
                    ? completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<String> record(
      int cuts, Set<FileName> lost, Map<FileName, Integer> unreadableAt, Optional<String> unnamed) {
    Ledger ledger = stateMachine.ledger();
    ClusterMap map = ledger.map().orElseThrow();
    List<Long> damaged = damaged(ledger, lost);
    if (damaged.isEmpty() && ledger.justCut().isPresent()) {
      // The leader that carried out this order may have died before it answered.
      return completedFuture(givenUpFrom(ledger.justCut().get()));
    }
    BadInput.require(
        !damaged.isEmpty(),
        "the log has a leader and no exposure file is lost, so it waits for nobody");
    if (unnamed.isPresent()) {
      throw new BadInput(unnamed.get());
    }
    if (!map.allShards().stream()
        .allMatch(
            shard ->
                map.replicas().get(shard).stream()
                    .anyMatch(node -> reports.replica(node, shard).isPresent()))) {
      return Futures.unavailable("some shards have no replica that answers, so nothing was done");
    }
    long inTiles = reports.appliedSomewhere(map, 0);
    long deleteWatermark =
        damaged.stream().filter(id -> id <= inTiles).max(Long::compare).orElse(0L);
    Optional<Long> firstLost = damaged.stream().filter(id -> id > inTiles).findFirst();
    firstLost.ifPresent(id -> requireNoneUnreadable(ledger.held(id - 1, id, 1, 0), unreadableAt));
    if (firstLost.filter(id -> mayBeRedone(map, ledger.held(id - 1, id, 1, 0), lost)).isPresent()) {
      return Futures.unavailable(
          "the decision of exposure " + firstLost.get() + " is being worked out again");
    }
    long lastKept = firstLost.map(id -> id - 1).orElse(Long.MAX_VALUE);
    BadInput.require(
        reports.furthestApplied(map) <= lastKept,
        ("exposure %s is lost, but some shards hold it, and their nodes would stop, so nothing was"
             + " done. Send it again if you can. Otherwise move those nodes' 'shards' folders away,"
             + " or restore a backup.")
            .formatted(firstLost.orElse(0L)));
    syncThrough = deleteWatermark;
    if (reports.synced(map, _ -> 1) < deleteWatermark) {
      return Futures.unavailable("the tiles are still syncing exposure " + deleteWatermark);
    }
    String outcome =
        firstLost
            .map(LostFiles::givenUpFrom)
            .orElse(
                "no exposure is lost. Replicas that lack those up to "
                    + deleteWatermark
                    + " copy them");
    return stateMachine
        .record(new Command.Cut(cuts, deleteWatermark, lastKept))
        .thenApply(_ -> outcome);
  }

  private static String givenUpFrom(long id) {
    return ("exposure %s and all later ones are given up: send them again, from the telescope or"
            + " with `skytile resend`")
        .formatted(id);
  }

  /** Whether only a decision is lost, and no keeper has yet failed for long to work it out. */
  private boolean mayBeRedone(ClusterMap map, List<HeldExposure> exposures, Set<FileName> lost) {
    List<Payload.InFile> lacked =
        exposures.stream()
            .flatMap(held -> held.files().stream())
            .filter(file -> lost.contains(file.name()))
            .toList();
    return !lacked.isEmpty()
        && lacked.stream()
            .allMatch(
                file ->
                    file.name().kind() == FileName.Kind.DECISIONS
                        && !reports.someKeeperFailsToGet(map, file));
  }

  private static void requireNoneUnreadable(
      List<HeldExposure> exposures, Map<FileName, Integer> unreadableAt) {
    for (HeldExposure held : exposures) {
      for (Payload.InFile file : held.files()) {
        BadInput.require(
            !unreadableAt.containsKey(file.name()),
            ("node %s has the file %s and cannot read it, so nothing was done. Mend its disk, or"
                 + " send the exposure again. If the file is beyond repair, move it away, restart"
                 + " that node and run go-on again.")
                .formatted(unreadableAt.get(file.name()), file.name()));
      }
    }
  }

  /** The exposures that need a lost file, or whose rows a snapshot of format 1 left out. */
  private static List<Long> damaged(Ledger ledger, Set<FileName> lost) {
    Stream<Long> withoutRows =
        ledger.holdsAllAfter(ledger.lastDecided())
            ? Stream.empty()
            : ledger.register().between(ledger.lastDecided(), Long.MAX_VALUE, 1).stream()
                .map(ExposureRecord::id);
    Stream<Long> withoutFiles =
        ledger.held(0, Long.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE).stream()
            .filter(
                held -> held.files().stream().map(Payload.InFile::name).anyMatch(lost::contains))
            .map(held -> held.exposure().id());
    return Stream.concat(withoutRows, withoutFiles).sorted().toList();
  }
}
