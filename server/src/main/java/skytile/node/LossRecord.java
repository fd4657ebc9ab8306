package skytile.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.node.settings.Setting;
import skytile.node.settings.Settings;
import skytile.save.ledger.Loss;
import skytile.world.FolderDisk;

/**
 * Empty files beside the pid, whose names give the losses after which a cluster here has saved new
 * exposures. A backup knows of no loss that came after it, so a restore learns of those from these
 * files.
 */
public final class LossRecord {
  private static final Logger LOG = LoggerFactory.getLogger(LossRecord.class);
  private static final Pattern NAME =
      Pattern.compile("loss-(?<mjd>\\d+\\.\\d+)-(?<lastLost>\\d{1,11})-(?<cluster>[0-9a-f-]{36})");

  private final Settings settings;
  private List<Loss> heard = List.of();

  LossRecord(Settings settings) {
    this.settings = settings;
  }

  /** For the control thread. A full disk must not stop the node, so a failure is only logged. */
  void hear(List<Loss> losses) {
    if (losses.equals(heard)) {
      return;
    }
    heard = losses;
    Thread.ofPlatform()
        .name("loss-record")
        .start(
            () -> {
              try {
                for (Loss loss : losses) {
                  keep(settings, loss);
                }
              } catch (IOException e) {
                LOG.warn(
                    "cannot record this cluster's losses for a later restore: {}", e.toString());
              }
            });
  }

  public static void keep(Settings node, Loss loss) throws IOException {
    Path folder = FolderDisk.make(node.path(Setting.RUN_DIR));
    String name =
        "loss-%s-%s-%s".formatted(loss.mjd(), loss.lastLostId(), node.get(Setting.CLUSTER_ID));
    if (!FolderDisk.exists(folder.resolve(name))) {
      FolderDisk.sync(Files.write(folder.resolve(name), new byte[0]));
      FolderDisk.sync(folder);
    }
  }

  /** Those of the clusters that this node's own has replaced. */
  public static List<Loss> ofFormerClusters(Settings node) throws IOException {
    Path folder = node.path(Setting.RUN_DIR);
    if (!FolderDisk.exists(folder)) {
      return List.of();
    }
    String own = node.get(Setting.CLUSTER_ID).toString();
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .filter(name -> !name.group("cluster").equals(own))
          .map(
              name ->
                  new Loss(
                      Double.parseDouble(name.group("mjd")),
                      Long.parseLong(name.group("lastLost"))))
          .toList();
    }
  }
}
