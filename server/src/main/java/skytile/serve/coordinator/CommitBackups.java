package skytile.serve.coordinator;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.Function;
import skytile.wire.Envelope;
import skytile.world.Disk;
import skytile.world.FolderDisk;

/**
 * The commits in a backup's folder. Each backup adds a copy under the id of its last exposure, and
 * leaves the earlier ones, so that the old backup stays whole until the new one is.
 */
public final class CommitBackups {
  private CommitBackups() {}

  /**
   * Adds the source's commits, if it has any to give.
   *
   * @param post as for {@link CommitRoutes#forBackup}
   */
  public static void update(Path backup, long through, Function<String, byte[]> post) {
    CommitRoutes.forBackup(post)
        .map(Envelope::encode)
        .ifPresent(
            bytes -> {
              Disk disk = new FolderDisk(backup.resolve(CommitCopy.FILE));
              if (disk.read(nameOf(through)).filter(it -> Arrays.equals(it, bytes)).isEmpty()) {
                disk.write(nameOf(through), bytes);
              }
            });
  }

  /** The newest that a backup through this exposure has. It changes nothing. */
  public static CommitCopy read(Path backup, long through) {
    Path folder = backup.resolve(CommitCopy.FILE);
    if (!Files.isDirectory(folder)) {
      // Shards that were restored, and have yet to run, can serve as a backup too.
      return CommitCopy.read(new FolderDisk(backup)).orElse(CommitCopy.NONE);
    }
    Disk disk = new FolderDisk(folder);
    return disk.list().stream()
        .filter(it -> it.matches("\\d+") && it.compareTo(nameOf(through)) <= 0)
        .max(Comparator.naturalOrder())
        .flatMap(
            name ->
                disk.read(name).map(it -> CommitCopy.decode(it, folder.resolve(name).toString())))
        .orElse(CommitCopy.NONE);
  }

  private static String nameOf(long exposureId) {
    return String.format(Locale.ROOT, "%011d", exposureId);
  }
}
