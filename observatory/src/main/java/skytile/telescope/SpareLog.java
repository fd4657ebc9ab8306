package skytile.telescope;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import skytile.world.FolderDisk;

/**
 * A second copy of a log that lies in a watched folder. Whatever fills or clears that folder, such
 * as {@code rsync --delete}, may take the log with it. A spare that cannot be written stops
 * nothing.
 */
record SpareLog(Path file, Path log) {
  /** Gives each the lines that only the other has. Lines are only added, so sizes tell. */
  void even() throws IOException {
    long spareBytes = Files.isReadable(file) ? sizeOf(file) : 0;
    long logBytes = sizeOf(log);
    if (spareBytes == logBytes) {
      return;
    }
    long same = Math.min(spareBytes, logBytes) == 0 ? 0 : Files.mismatch(file, log);
    if (same < spareBytes) {
      replace(log, same < logBytes ? List.of(file, log) : List.of(file));
    }
    if (same < logBytes) {
      try {
        replace(file, List.of(log));
      } catch (IOException triedAgainWithTheNextLines) {
        // The log itself is whole.
      }
    }
  }

  void append(String text) {
    try {
      Files.writeString(file, text, CREATE, APPEND);
      FolderDisk.sync(file);
    } catch (IOException mendedWithTheNextLines) {
      // The log itself has them.
    }
  }

  private static long sizeOf(Path path) throws IOException {
    try {
      return Files.size(path);
    } catch (NoSuchFileException _) {
      return 0;
    }
  }

  private static void replace(Path target, List<Path> parts) throws IOException {
    Path next = target.resolveSibling(target.getFileName() + ".next");
    try {
      try (OutputStream out = Files.newOutputStream(next)) {
        for (Path part : parts) {
          Files.copy(part, out);
        }
      }
      FolderDisk.sync(next);
      Files.move(next, target, ATOMIC_MOVE);
      FolderDisk.sync(FileNames.folderOf(target));
    } finally {
      Files.deleteIfExists(next);
    }
  }
}
