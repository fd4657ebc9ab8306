package skytile.save.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import skytile.world.FolderDisk;

/** How far a log's folder has come, for the commands that set nodes up. */
public enum LogState {
  /** It holds nothing, or founding it was cut short. */
  UNFOUNDED,

  /** It holds the empty log of a new cluster, and its voter was never let in. */
  FOUNDED,

  /** It may hold what was acknowledged. */
  USED;

  /** Reads only names, and changes nothing. */
  public static LogState of(Path folder) throws IOException {
    List<Path> files = FolderDisk.filesUnder(folder);
    if (files.stream().anyMatch(file -> file.getNameCount() > 1)) {
      return USED;
    }
    return files.containsAll(Set.of(Path.of(StoredLog.SNAPSHOT), Path.of(LogFolder.OWNER)))
        ? FOUNDED
        : UNFOUNDED;
  }
}
