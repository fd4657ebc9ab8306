package skytile.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skytile.archive.AdminPost;
import skytile.archive.Backup;
import skytile.archive.BackupWriter;
import skytile.archive.DetectionCounts;
import skytile.archive.Preload;
import skytile.archive.Resharding;
import skytile.archive.SnapshotCopy;
import skytile.archive.SpreadPost;
import skytile.client.Client;
import skytile.cluster.Charter;
import skytile.export.ParquetExport;
import skytile.node.KafkaHandover;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.PlannedFork;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.register.RegisterStore;
import skytile.save.register.SkyIndex;
import skytile.serve.backup.BackupContents;
import skytile.serve.backup.BackupRoutes;
import skytile.serve.backup.SurveySnapshot;
import skytile.serve.catalogs.CatalogBackups;
import skytile.serve.coordinator.CommitBackups;
import skytile.serve.coordinator.CommitCopy;
import skytile.serve.topics.CountBackups;
import skytile.store.CorruptData;
import skytile.world.BadInput;
import skytile.world.Futures;
import skytile.world.Unavailable;

/** The commands that take a whole survey out of a cluster, or put one back. */
abstract class BackupCommands extends Subcommand implements Callable<Integer> {

  @Parameters(
      paramLabel = "FOLDER",
      description = "The backup's folder, or for export the one to write.")
  Path folder = Path.of("");

  /** Returns what to tell the user. */
  abstract String run() throws IOException;

  @Override
  public final Integer call() throws IOException {
    out().println(run());
    return 0;
  }

  @Command(
      name = "backup",
      description =
          "Copy what a running cluster has saved into a folder, or add what is new to its backup.")
  static final class Take extends BackupCommands {
    @Mixin private ClusterOptions cluster = new ClusterOptions();

    @Override
    String run() throws IOException {
      try (Client admin = cluster.admin()) {
        SurveySnapshot snapshot = BackupRoutes.snapshot(new AdminPost(admin));
        Outlook outlook = snapshot.contents().outlook().orElseThrow();
        List<String> lacks = new ArrayList<>();
        BackupWriter.write(
            snapshot,
            folder,
            () -> {
              lacks.addAll(CatalogBackups.update(folder, outlook, new AdminPost(admin)));
              CommitBackups.update(folder, snapshot.contents().through(), new AdminPost(admin));
            });
        CountBackups.update(folder, outlook, new AdminPost(admin));
        String done = "Backed up " + snapshot.contents().describe();
        if (!lacks.isEmpty()) {
          throw new Unavailable(
              done + ", but " + String.join(" Also, ", lacks) + " All else restores.");
        }
        return done;
      }
    }
  }

  @Command(name = "restore", description = "Put a backup into a cluster before its first start.")
  static final class Restore extends BackupCommands {
    @Mixin private NewNodesOptions options = new NewNodesOptions();
    @Mixin private ReopenOption reopen = new ReopenOption();

    /** Before any folder is labelled, so that the earlier release can still restore into it. */
    private void requireHandover(Settings node) {
      boolean isOfEarlierRelease;
      try (Backup backup = new Backup(folder)) {
        isOfEarlierRelease = backup.isOfEarlierRelease();
      } catch (BadInput | CorruptData | UncheckedIOException _) {
        // The restore meets that failure again, once no node can start empty.
        return;
      }
      KafkaHandover.require(node, isOfEarlierRelease);
    }

    @Override
    String run() throws IOException {
      PlannedFork fork = new PlannedFork(SurveyTimeline.Cause.RESTORE, reopen.isGiven);
      options.announce(this::requireHandover);
      try (Backup backup = new Backup(folder)) {
        SurveySnapshot snapshot = backup.snapshot(options.place());
        DetectionCounts.require(snapshot);
        BackupContents contents = snapshot.contents();
        CommitCopy commits = CommitBackups.read(folder, contents.through());
        List<Settings> nodes = options.get(Settings.valuesOf(contents.charter()));
        Charter charter = nodes.getFirst().charter();
        double radiusArcsec = contents.charter().matchRadiusArcsec();
        if (charter.matchRadiusArcsec() != radiusArcsec) {
          throw new BadInput(
              "this backup needs a new cluster with %s=%s, since its objects were decided so"
                  .formatted(Setting.MATCH_RADIUS_ARCSEC.key(), radiusArcsec));
        }
        nodes.forEach(node -> KafkaHandover.require(node, contents.isOfEarlierRelease()));
        if (contents.endsInEarlierRelease()) {
          err().println(EarlierRelease.WARNING);
        }
        try (Preload preload =
            contents.fits(charter) ? Preload.resume(nodes, contents) : Preload.begin(nodes)) {
          preload.requireNoOther(contents);
          List<RegisterStore> registers = preload.registers();
          snapshot.copyRegister(registers);
          // That takes cores, while the shards take the disk.
          var indexed =
              Futures.all(
                  registers.stream()
                      .map(it -> CompletableFuture.runAsync(() -> SkyIndex.prepareOffline(it)))
                      .toList());
          if (contents.fits(charter)) {
            preload
                .targets()
                .forEach(node -> SnapshotCopy.restore(snapshot, node.shards(), node.store()));
          } else {
            err()
                .printf(
                    Locale.ROOT,
                    "This cluster has %d shards at tile order %d, unlike the backup. Alerts keep"
                        + " their bytes, but a mirror must make a new copy.%n",
                    charter.shards(),
                    charter.tileOrder());
            Resharding.copy(snapshot, charter, preload.targets());
          }
          indexed.join();
          for (Settings node : nodes) {
            CountBackups.restore(folder, node.path(Setting.DATA_DIR));
            CatalogBackups.restore(folder, contents.outlook(), node.path(Setting.DATA_DIR))
                .forEach(err()::println);
          }
          preload.add(commits);
          preload.commit(contents.withCharter(charter).forking(fork));
        }
        return "Restored "
            + contents.describe()
            + ". "
            + reopen.outcome()
            + " "
            + options.nextStep();
      }
    }
  }

  @Command(name = "export", description = "Write every detection and object as Parquet.")
  static final class Export extends BackupCommands {
    @Mixin private ClusterOptions cluster = new ClusterOptions();

    @Option(
        names = "--backup",
        paramLabel = "FOLDER",
        description = "Read a backup, and not a running cluster.")
    private Optional<Path> source = Optional.empty();

    @Option(
        names = "--hats",
        description = "Write the objects and detections as HATS catalogs, which LSDB opens.")
    private boolean hats;

    @Option(
        names = "--partition-rows",
        paramLabel = "N",
        description = "With --hats, split a part of the sky that has more rows (default: 1000000).")
    private Optional<Long> partitionRows = Optional.empty();

    @Override
    String run() throws IOException {
      if (source.isPresent() == cluster.isGiven()) {
        throw new BadInput("name either a cluster, with --dir or --url, or a --backup");
      }
      BadInput.require(
          partitionRows.map(rows -> rows > 0).orElse(true), "--partition-rows must be at least 1");
      if (source.isPresent()) {
        try (Backup backup = new Backup(source.get())) {
          return export(backup.snapshot(folder), 1);
        }
      }
      try (SpreadPost post = new SpreadPost(cluster.adminEndpoints())) {
        return export(BackupRoutes.snapshot(post), post.nodes());
      }
    }

    private String export(SurveySnapshot snapshot, int servers) throws IOException {
      ParquetExport.write(
          snapshot,
          servers,
          folder,
          hats ? OptionalLong.of(partitionRows.orElse(1_000_000L)) : OptionalLong.empty());
      return "Exported " + snapshot.contents().describe();
    }
  }
}
