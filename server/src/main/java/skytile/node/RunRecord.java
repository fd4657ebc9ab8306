package skytile.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.raft.LogState;
import skytile.world.FolderDisk;

/**
 * An empty file beside the pid, whose name says that a voter of some cluster has started here. It
 * outlives a reboot and the loss of the data folder, and so shows that a restore needs a new id.
 */
public final class RunRecord {
  private static final Logger LOG = LoggerFactory.getLogger(RunRecord.class);

  private RunRecord() {}

  /** A node on a full disk must still start, so a failure is only logged. */
  static void keep(Settings settings) {
    try {
      if (!exists(settings) && LogState.of(DataFolder.logOf(settings)) != LogState.UNFOUNDED) {
        FolderDisk.sync(Files.createFile(file(settings)));
        FolderDisk.sync(file(settings).resolveSibling("."));
      }
    } catch (IOException e) {
      LOG.warn("cannot record that this cluster has run here: {}", e.toString());
    }
  }

  public static boolean exists(Settings settings) throws IOException {
    return FolderDisk.exists(file(settings));
  }

  private static Path file(Settings settings) {
    return settings.path(Setting.RUN_DIR).resolve("ran-" + settings.get(Setting.CLUSTER_ID));
  }
}
