package skytile.deployment;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import skytile.world.FolderDisk;

/** Makes the commands that set up, start or change a cluster take turns in its folder. */
public final class FolderLock implements AutoCloseable {
  private static final String FILE = "lock";

  private final Path dir;
  private final boolean wasThere;
  private final FileChannel channel;

  /** Waits for its turn. */
  public FolderLock(Path dir) throws IOException {
    this.dir = dir;
    wasThere = FolderDisk.exists(dir);
    channel = FileChannel.open(FolderDisk.make(dir).resolve(FILE), CREATE, WRITE);
    var _ = channel.lock();
  }

  /** A command that was refused leaves no trace. */
  @Override
  public void close() throws IOException {
    try (channel) {
      if (!new ClusterFolder(dir).exists()) {
        FolderDisk.remove(dir.resolve(FILE));
        if (!wasThere && new FolderDisk(dir).list().isEmpty()) {
          Files.delete(dir);
        }
      }
    }
  }
}
