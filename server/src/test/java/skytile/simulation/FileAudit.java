package skytile.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import skytile.cluster.ClusterMap;
import skytile.save.files.FileName;
import skytile.save.ledger.HeldExposure;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.LedgerStateMachine;
import skytile.save.ledger.Payload;
import skytile.simulation.Site.Machine;
import skytile.world.Scheduler;
import skytile.world.World;

/**
 * Holds the disks against the committed ledger: every logged file above the watermark is synced,
 * and whole, on a majority of the voters, or on all replicas of its home but those that have come
 * since its last drop. It looks as each entry commits, and once a second. So it fails when the
 * margin is gone, and need not wait for a second fault to make a loss of it.
 */
final class FileAudit {
  /** Runs tasks at once, and keeps no time. */
  private static final class AtOnce implements Scheduler {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public long currentTimeMillis() {
      return 0;
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException();
    }
  }

  private final Site site;
  private final TileAudit tiles;
  private final LedgerStateMachine committed;
  private Predicate<Machine> isDamaged = _ -> false;
  private final Set<Payload.InFile> everLogged = new HashSet<>();
  private final Map<Payload.InFile, List<Integer>> owing = new HashMap<>();
  private long filesSeen;
  private ClusterMap mapSeen;

  FileAudit(Site site) {
    this.site = site;
    this.mapSeen = site.first;
    this.tiles = new TileAudit(site);
    AtOnce now = new AtOnce();
    World world =
        new World(
            now,
            now,
            now,
            now,
            now,
            now::execute,
            now::execute,
            now::execute,
            now::execute,
            new SplittableRandom(0));
    committed =
        new LedgerStateMachine(
            world,
            site.log.observe(this::checkChange),
            _ -> new CompletableFuture<>(),
            (_, _) -> new CompletableFuture<>());
    committed.start();
    checkEverySecond();
  }

  /** A damaged node counts as having its copies. */
  void excuse(Predicate<Machine> damaged) {
    isDamaged = damaged;
  }

  Ledger ledger() {
    return committed.ledger();
  }

  Stream<FileName> logged() {
    return ledger().custody().files().map(Payload.InFile::name);
  }

  Set<Payload.InFile> everLogged() {
    return everLogged;
  }

  static boolean holds(Machine machine, FileName name) {
    return machine.exposures.durable(name + ".").stream()
        .anyMatch(bytes -> FileName.of(name.kind(), name.exposureId(), bytes).equals(name));
  }

  /** The files on any disk that are at or below the watermark. */
  List<String> undeleted() {
    return site.machines.stream()
        .flatMap(machine -> machine.exposures.list().stream())
        .filter(name -> !name.endsWith(".draft") && !name.startsWith("set-aside"))
        .filter(
            name ->
                Long.parseLong(name.split("\\D+", -1)[1]) <= ledger().custody().deleteWatermark())
        .toList();
  }

  private void checkChange() {
    ledger().map().ifPresent(_ -> tiles.check(ledger(), isDamaged));
    ClusterMap map = ledger().map().orElse(mapSeen);
    if (ledger().custody().filesLogged() != filesSeen || !map.equals(mapSeen)) {
      filesSeen = ledger().custody().filesLogged();
      for (Payload.InFile file : ledger().custody().files().toList()) {
        if (everLogged.add(file) || !file.keepers(map).containsAll(file.keepers(mapSeen))) {
          owing.put(file, file.keepers(map));
        }
      }
      mapSeen = map;
      check();
    }
  }

  private void checkEverySecond() {
    tiles.notePresence();
    check();
    site.timeline.after(Timeline.SECOND, this::checkEverySecond);
  }

  private void check() {
    for (HeldExposure held :
        ledger().held(0, Long.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      for (Payload.InFile file : held.files()) {
        if (file.name().exposureId() < held.exposure().id()
            || ledger().custody().find(file.name()).isEmpty()) {
          throw new AssertionError(
              "exposure %s lies in %s, which would go before it"
                  .formatted(held.exposure().id(), file));
        }
      }
    }
    for (Payload.InFile file : ledger().custody().files().toList()) {
      List<Integer> keepers = file.home().isEmpty() ? mapSeen.voters() : owing.get(file);
      List<Integer> holders =
          keepers.stream()
              .filter(
                  node ->
                      isDamaged.test(site.machines.get(node))
                          || holds(site.machines.get(node), file.name()))
              .toList();
      if (file.home().isEmpty() ? 2 * holders.size() <= keepers.size() : !holders.equals(keepers)) {
        throw new AssertionError("%s is synced only on %s of %s".formatted(file, holders, keepers));
      }
    }
  }
}
