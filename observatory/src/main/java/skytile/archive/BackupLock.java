package skytile.archive;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import skytile.world.BadInput;
import skytile.world.FolderDisk;

/**
 * Keeps other writers out of a backup's folder: those of this release while it is held, and those
 * of earlier ones for good. They see only their own last backup, and would replace it without
 * regard to what has been added since. They lock a file of this name before they write, and never
 * to restore, so it is made a folder.
 */
final class BackupLock implements AutoCloseable {
  static final String NAME = "lock";

  private static final String FILE = "only-release-5.1-or-later-may-add-to-this-backup";

  private final FileChannel held;

  BackupLock(Path backup) throws IOException {
    Path folder = backup.resolve(NAME);
    if (Files.isRegularFile(folder)) {
      try (var _ = lock(folder, backup)) {
        Files.delete(folder);
        Files.createDirectory(folder);
      }
    }
    held = lock(Files.createDirectories(folder).resolve(FILE), backup);
    new FolderDisk(folder).syncFolder();
    new FolderDisk(backup).syncFolder();
  }

  private static FileChannel lock(Path path, Path backup) throws IOException {
    FileChannel file = FileChannel.open(path, CREATE, WRITE);
    try {
      BadInput.require(file.tryLock() != null, "another backup is being written into " + backup);
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    held.close();
  }
}
