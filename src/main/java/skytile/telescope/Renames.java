package skytile.telescope;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_MODIFY;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.LinkedHashSet;

/**
 * Knows the files that were renamed into a folder: those that appeared, and were never written
 * there. A writer on another machine raises no event at all, so it is never trusted by mistake. For
 * one thread.
 */
public final class Renames implements Closeable {
  private static final int MAX_REMEMBERED = 100_000;

  private final WatchService service;
  private final WatchKey key;
  private final LinkedHashSet<String> names = new LinkedHashSet<>();

  public Renames(Path folder) throws IOException {
    service = folder.getFileSystem().newWatchService();
    key = folder.register(service, ENTRY_CREATE, ENTRY_MODIFY, ENTRY_DELETE);
  }

  /** False if that cannot be told, as for a folder, whose files' events are not seen. */
  boolean brought(Path file) {
    for (WatchEvent<?> event : key.pollEvents()) {
      if (!(event.context() instanceof Path name)) {
        names.clear(); // Events were lost.
      } else if (!event.kind().equals(ENTRY_CREATE)) {
        names.remove(name.toString());
      } else if (names.add(name.toString()) && names.size() > MAX_REMEMBERED) {
        names.removeFirst();
      }
    }
    // On other systems Java polls, and reports a file that is created and written as only created.
    return Writers.IS_LINUX
        && names.contains(FileNames.nameOf(file))
        && !Files.isSymbolicLink(file)
        && !Files.isDirectory(file);
  }

  @Override
  public void close() throws IOException {
    service.close();
  }
}
