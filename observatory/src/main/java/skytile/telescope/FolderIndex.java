package skytile.telescope;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a watched folder that still matter, so that a look costs by what is new and not by
 * all that was ever sent. A retired entry comes back when a file of the same exposure comes.
 *
 * <p>On a local disk the kernel reports each change. Elsewhere the writer may be on another
 * machine, so the names are read again whenever the folder's time moves. For one thread.
 */
final class FolderIndex implements Closeable {
  private static final Set<String> LOCAL_DISKS =
      Set.of("ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  /** A folder's time moves in steps of up to this, so it may hide a change for so long. */
  private static final Duration TIME_STEP = Duration.ofSeconds(2);

  private final Path folder;
  private final boolean mayUseEvents;
  private final Set<Path> all = new HashSet<>();
  private final Set<String> names = new HashSet<>();
  private final Set<Path> open = new HashSet<>();
  private final Map<String, Set<Path>> retiredByStem = new HashMap<>();
  private @Nullable FolderEvents events;
  private @Nullable Object identity;
  private boolean isCurrent;
  private FileTime modified = FileTime.fromMillis(0);
  private long modifiedSeenNanos;

  FolderIndex(Path folder, boolean mayUseEvents) {
    this.folder = folder;
    this.mayUseEvents = mayUseEvents;
  }

  /** The folder as it is now, without what is retired. */
  Listing listing() throws IOException {
    BasicFileAttributes now = Files.readAttributes(folder, BasicFileAttributes.class);
    if (!Objects.equals(now.fileKey(), identity) || !takeEvents()) {
      watchAnew(now);
    }
    if (events == null && !now.lastModifiedTime().equals(modified)) {
      modified = now.lastModifiedTime();
      modifiedSeenNanos = System.nanoTime();
      isCurrent = false;
    }
    if (!isCurrent) {
      boolean isLast =
          events != null || System.nanoTime() - modifiedSeenNanos > TIME_STEP.toNanos();
      Set<Path> found = new HashSet<>(Listing.children(folder));
      all.stream().filter(path -> !found.contains(path)).toList().forEach(this::gone);
      found.stream().filter(path -> !all.contains(path)).forEach(this::changed);
      isCurrent = isLast;
    }
    return Listing.of(open, names::contains);
  }

  void retire(Collection<Path> entries) {
    for (Path entry : entries) {
      if (open.remove(entry)) {
        retiredByStem.computeIfAbsent(FileNames.stem(entry), _ -> new HashSet<>()).add(entry);
      }
    }
  }

  void reopenAll() {
    open.addAll(all);
    retiredByStem.clear();
  }

  /** Returns whether none was lost. */
  private boolean takeEvents() {
    while (events != null) {
      List<FolderEvents.Event> taken = events.take();
      // An event only says where to look: after an exchange, a name that is "gone" is there.
      for (Path entry : taken.stream().map(FolderEvents.Event::entry).distinct().toList()) {
        if (Files.notExists(entry, LinkOption.NOFOLLOW_LINKS)) {
          gone(entry);
        } else {
          changed(entry);
        }
      }
      if (events.hasLostSome()) {
        return false;
      } else if (taken.isEmpty()) {
        break;
      }
    }
    return true;
  }

  private void watchAnew(BasicFileAttributes now) throws IOException {
    identity = null;
    isCurrent = false;
    close();
    reopenAll();
    if (mayUseEvents
        && Writers.IS_LINUX
        && LOCAL_DISKS.contains(Files.getFileStore(folder).type())) {
      events = new FolderEvents(folder);
    }
    identity = now.fileKey();
  }

  private void changed(Path reported) {
    Path entry = inFolder(reported);
    if (!Listing.isLitter(entry)) {
      all.add(entry);
      names.add(FileNames.nameOf(entry));
      if (open.add(entry)) {
        open.addAll(
            Objects.requireNonNullElse(
                retiredByStem.remove(
                    FileNames.stem(FileNames.withoutEnding(entry, FileNames.DONE))),
                Set.of()));
      }
    }
  }

  private void gone(Path reported) {
    Path entry = inFolder(reported);
    names.remove(FileNames.nameOf(entry));
    if (all.remove(entry) && !open.remove(entry)) {
      retiredByStem.computeIfPresent(
          FileNames.stem(entry), (_, same) -> same.remove(entry) && same.isEmpty() ? null : same);
    }
  }

  /** An event's path is absolute, and the folder's may not be. */
  private Path inFolder(Path entry) {
    return folder.resolve(Objects.requireNonNull(entry.getFileName()));
  }

  @Override
  public void close() throws IOException {
    if (events != null) {
      events.close();
      events = null;
    }
  }
}
