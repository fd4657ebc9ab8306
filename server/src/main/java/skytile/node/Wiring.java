package skytile.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import skytile.cluster.ClusterMap;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.control.Controller;
import skytile.limit.MemoryShare;
import skytile.limit.StreamLimits;
import skytile.match.MatchSizes;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.access.HistoryCheck;
import skytile.save.chips.RosterCopy;
import skytile.save.consumers.CoordinatorState;
import skytile.save.files.FileSettings;
import skytile.save.ledger.BacklogBound;
import skytile.save.ledger.Command;
import skytile.save.raft.LogSettings;
import skytile.save.raft.LogState;
import skytile.save.raft.RatisLog;
import skytile.serve.backup.BackupContents;
import skytile.serve.coordinator.CommitCopy;
import skytile.store.replica.TileSettings;
import skytile.store.shard.SegmentStore;
import skytile.world.BadInput;
import skytile.world.Disk;

/** What a node's settings mean for each of its parts. */
public final class Wiring {
  private static final long MIB = 1 << 20;

  private Wiring() {}

  /** Writes the empty log that a new cluster starts from, unless there is a log already. */
  public static void found(Settings settings) throws IOException {
    if (LogState.of(DataFolder.logOf(settings)) == LogState.USED) {
      DataFolder.requireStopped(settings);
      return;
    }
    try (DataFolder data = DataFolder.open(settings)) {
      if (firstMap(settings).voters().contains(settings.nodeId())) {
        RatisLog.found(log(settings, data));
      }
    }
  }

  /** Whether this machine remembers a voter of the node's cluster. */
  public static boolean hasVotedHere(Settings settings) throws IOException {
    return RunRecord.exists(settings)
        || RatisLog.isRemembered(log(settings, DataFolder.logOf(settings)));
  }

  static LogSettings log(Settings settings, DataFolder data) {
    return log(settings, data.log());
  }

  private static LogSettings log(Settings settings, Path folder) {
    List<Member> voters = firstMap(settings).voters().stream().map(settings::member).toList();
    return new LogSettings(
        settings.get(Setting.CLUSTER_ID),
        settings.self(),
        voters,
        settings.members(),
        folder,
        settings.find(Setting.MARKS_DIR).isPresent()
            ? settings.path(Setting.MARKS_DIR)
            : LogSettings.MARKS_IN_MEMORY);
  }

  static Services.Config services(Settings settings, Disk shards) {
    return new Services.Config(
        settings.nodeId(),
        settings.members(),
        () ->
            BackupContents.read(shards)
                .map(
                    it ->
                        new Controller.Founding(
                            new Command.Found(firstMap(settings), it.base(), it.outlook())
                                .with(commitsOf(it, shards)),
                            it.register(),
                            it.fork()))
                .orElseGet(() -> emptyFounding(settings, shards)),
        settings.replication(),
        new BacklogBound(
            settings.get(Setting.MAX_BACKLOG_EXPOSURES),
            settings.get(Setting.MAX_BACKLOG_DETECTIONS)),
        new FileSettings(
            FileSettings.USUAL_INLINE_BYTES,
            FileSettings.USUAL_GROUPED_BYTES,
            settings.get(Setting.LOG_SLACK_MIB) * MIB,
            reserveBytes(settings),
            settings.get(Setting.SCRUB_MIB_PER_SECOND) * MIB / 4),
        Duration.ofSeconds(settings.get(Setting.DEAD_AFTER_SECONDS)),
        settings.isInLeadZone(),
        new TileSettings(
            settings.get(Setting.FLUSH_MIB) * MIB,
            Duration.ofSeconds(settings.get(Setting.FLUSH_SECONDS)),
            settings.get(Setting.SCRUB_MIB_PER_SECOND) * MIB),
        StreamLimits.at(MemoryShare.PROCESS_MIB),
        MatchSizes.USUAL,
        MemoryShare.PROCESS_MIB);
  }

  private static List<CoordinatorState.Entry> commitsOf(BackupContents contents, Disk shards) {
    return contents.fork().isEmpty()
        ? List.of()
        : CommitCopy.read(shards).orElse(CommitCopy.NONE).toFound(System.currentTimeMillis());
  }

  /** The loaded shards lose their copy once they are checked, so this comes before the start. */
  static void inheritSenders(Disk shards, Disk root) {
    if (BackupContents.read(shards).flatMap(BackupContents::fork).isPresent()) {
      CommitCopy.read(shards)
          .flatMap(CommitCopy::senders)
          .ifPresent(it -> RosterCopy.begin(root, it));
    }
  }

  /** Without {@code contents}, a load would otherwise found an empty survey for good. */
  private static Controller.Founding emptyFounding(Settings settings, Disk shards) {
    long held = new SegmentStore(shards).history().furthest();
    if (held > 0) {
      throw new BadInput(
          HistoryCheck.lost(held).getMessage()
              + " Nothing was founded. If a load, a restore or a promotion filled it, its file"
              + " shards/contents is missing. A promoted mirror's folder has a copy.");
    }
    return new Controller.Founding(firstMap(settings));
  }

  static long reserveBytes(Settings settings) {
    return settings.get(Setting.RESERVE_MIB) * MIB;
  }

  public static ClusterMap firstMap(Settings settings) {
    return Placement.found(settings.charter(), settings.founders());
  }
}
