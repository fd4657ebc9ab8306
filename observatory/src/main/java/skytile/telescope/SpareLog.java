package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import skytile.world.FolderDisk;

/**
 * A second copy of a log that lies in a watched folder. Whatever fills or clears that folder, such
 * as {@code rsync --delete}, may take the log with it. A spare that cannot be written stops
 * nothing.
 */
record SpareLog(Path file, Path log) {
  private static final Pattern BEFORE_A_BATCH = Pattern.compile("\n(?=\\S++ \\S++ timeline\n)");

  /** Gives each the lines that only the other has. Lines are only added, so sizes tell. */
  void even() throws IOException {
    long spareBytes = Files.isReadable(file) ? sizeOf(file) : 0;
    long logBytes = sizeOf(log);
    if (spareBytes == logBytes) {
      return;
    }
    long same = Math.min(spareBytes, logBytes) == 0 ? 0 : Files.mismatch(file, log);
    if (same < spareBytes) {
      takeWhatTheLogLacks(logBytes == 0 ? "" : Files.readString(log, ISO_8859_1));
    }
    if (same < logBytes) {
      try {
        replace(file, Files.readString(log, ISO_8859_1));
      } catch (IOException triedAgainWithTheNextLines) {
        // The log itself is whole.
      }
    }
  }

  /** No batch is taken twice, or senders that share the log and not the spare would double it. */
  private void takeWhatTheLogLacks(String ofLog) throws IOException {
    String ofSpare = Files.readString(file, ISO_8859_1);
    Set<String> onlyInLog = batchesIn(ofLog);
    Set<String> inSpare = batchesIn(ofSpare);
    if (!onlyInLog.containsAll(inSpare) || ofSpare.startsWith(ofLog)) {
      onlyInLog.removeAll(inSpare);
      replace(
          log, ofSpare.startsWith(ofLog) ? ofSpare : ofSpare + "\n" + String.join("\n", onlyInLog));
    }
  }

  private static Set<String> batchesIn(String text) {
    return BEFORE_A_BATCH
        .splitAsStream(text)
        .map(it -> it.strip().replaceAll("\n+", "\n"))
        .filter(it -> !it.isEmpty())
        .collect(Collectors.toCollection(LinkedHashSet::new));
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

  static void replace(Path target, String text) throws IOException {
    Path next = target.resolveSibling(target.getFileName() + ".next");
    try {
      Files.writeString(next, text, ISO_8859_1);
      FolderDisk.sync(next);
      Files.move(next, target, ATOMIC_MOVE);
      FolderDisk.sync(FileNames.folderOf(target));
    } finally {
      Files.deleteIfExists(next);
    }
  }
}
