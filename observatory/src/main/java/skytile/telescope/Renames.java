package skytile.telescope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.util.stream.Collectors.toSet;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import skytile.world.FolderDisk;

/**
 * Knows which entries of a folder were seen to be renamed in, and which to be written in place.
 * Notes in a file carry that over a restart; of two lines about one entry, the later counts.
 *
 * <p>Any thread may ask. One of its own keeps up with the kernel while the watcher is sending.
 */
public final class Renames implements Closeable {
  enum Seen {
    /** And it has not changed since. */
    RENAMED,
    WRITTEN,
    NOTHING
  }

  /** A watcher runs for months, so the notes are compacted once so many lines are outdated. */
  static final int MAX_OUTDATED_LINES = 10_000;

  private static final Duration POLL = Duration.ofMillis(20);
  private static final Pattern LINE = Pattern.compile("entry (\\S+) (\\S+ RENAMED|0 DOUBTED)");
  private static final String WRITTEN = "0 DOUBTED";

  private final Path folder;
  private final Path notes;
  private final Map<String, String> entries = new HashMap<>();

  /** The markers that were seen to be made under their own names, which rsync never does. */
  private final Set<Path> markersInPlace = new HashSet<>();

  private final StringBuilder unsaved = new StringBuilder();
  private final Thread listener = Thread.ofPlatform().daemon().name("renames").unstarted(this::run);
  private FolderEvents events;
  private @Nullable Object identity;
  private boolean isClosed;
  private int lines;

  /** Of the name that went last, which the kernel reports just before the name that it got. */
  private boolean isFromRsync;

  public Renames(Path folder, Path notes) throws IOException {
    this.folder = folder;
    this.notes = notes;
    if (FolderDisk.exists(notes)) {
      Files.readAllLines(notes, ISO_8859_1).stream()
          .map(LINE::matcher)
          .filter(Matcher::matches)
          .forEach(line -> entries.put(line.group(1), line.group(2)));
    }
    identity = identityNow();
    forgetTheAbsent();
    events = new FolderEvents(folder);
    listener.start();
  }

  private @Nullable Object identityNow() throws IOException {
    return Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
  }

  private void forgetTheAbsent() throws IOException {
    entries
        .keySet()
        .retainAll(Listing.of(folder).named().stream().map(Renames::key).collect(toSet()));
    compact();
  }

  /** The kernel's watch stays with a folder that is moved away, deleted or unmounted. */
  private void followTheFolder() throws IOException {
    Object now = identityNow();
    if (!isClosed && (events.hasLostSome() || !Objects.equals(now, identity))) {
      FolderEvents fresh = new FolderEvents(folder);
      events.close();
      events = fresh;
      markersInPlace.clear();
      identity = now;
      forgetTheAbsent();
    }
  }

  synchronized Seen of(Path entry) throws IOException {
    catchUp();
    String noted = entries.get(key(entry));
    return noted == null
        ? Seen.NOTHING
        : noted.equals(renamed(entry)) ? Seen.RENAMED : Seen.WRITTEN;
  }

  synchronized boolean wasMadeInPlace(Path marker) throws IOException {
    catchUp();
    return markersInPlace.contains(marker.getFileName());
  }

  private void run() {
    while (true) {
      try {
        Thread.sleep(POLL);
        catchUp();
      } catch (IOException | UncheckedIOException _) {
        // What is not saved stays due, so the next question meets the same fault and reports it.
      } catch (InterruptedException closed) {
        return;
      }
    }
  }

  private synchronized void catchUp() throws IOException {
    followTheFolder();
    for (FolderEvents.Event event : events.take()) {
      Path entry = event.entry();
      if (event.change() != FolderEvents.Change.WRITTEN) {
        markersInPlace.remove(entry.getFileName());
      } else if (FileNames.nameOf(entry).endsWith(FileNames.DONE)) {
        markersInPlace.add(entry.getFileName());
      }
      if (event.change() == FolderEvents.Change.GONE) {
        if (Files.notExists(entry)) {
          entries.remove(key(entry));
        }
        isFromRsync = Listing.isRsyncs(entry);
      } else if (mayBeSendable(entry)) {
        String now = sighting(event);
        if (!now.equals(entries.put(key(entry), now))) {
          note(key(entry), now);
        }
      }
    }
    if (lines > entries.size() + MAX_OUTDATED_LINES) {
      compact();
    } else if (!unsaved.isEmpty()) {
      Files.writeString(notes, unsaved, CREATE, APPEND, DSYNC);
      unsaved.setLength(0);
    }
  }

  /** An event comes only once, so one about an entry that cannot be examined is noted too. */
  private static boolean mayBeSendable(Path entry) {
    try {
      return Arrival.isSendable(entry);
    } catch (UncheckedIOException _) {
      return true;
    }
  }

  private static String renamed(Path entry) throws IOException {
    return Arrival.fingerprint(Listing.below(entry).named()) + " RENAMED";
  }

  private String sighting(FolderEvents.Event event) {
    Path entry = event.entry();
    try {
      // Renaming a link says nothing of the file behind it.
      boolean isEvidence =
          event.change() == FolderEvents.Change.RENAMED_IN
              && !Files.isSymbolicLink(entry)
              && !(isFromRsync && Writers.mayBeCutByRsync(entry));
      return isEvidence ? renamed(entry) : WRITTEN;
    } catch (IOException | UncheckedIOException unreadable) {
      return WRITTEN;
    }
  }

  private void note(String key, String sighting) {
    unsaved.append("entry ").append(key).append(' ').append(sighting).append('\n');
    lines++;
  }

  private void compact() throws IOException {
    unsaved.setLength(0);
    lines = 0;
    entries.forEach(this::note);
    Path next = Path.of(notes + ".next");
    Files.deleteIfExists(next);
    Files.move(Files.writeString(next, unsaved, CREATE, DSYNC), notes, ATOMIC_MOVE);
    unsaved.setLength(0);
  }

  private static String key(Path entry) {
    return URLEncoder.encode(FileNames.nameOf(entry), UTF_8);
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    listener.interrupt();
    events.close();
  }
}
