package skytile.telescope;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Tells people, once each, why a watcher waits and what it leaves unsent, and keeps its metrics.
 */
final class WatcherReport {
  /** A shorter wait is part of any arrival, as its files come one by one. */
  private static final Duration WORTH_A_NOTE = Duration.ofMillis(1500);

  /** An upgrade may leave thousands of old seals. */
  private static final int MOST_NOTES_A_LOOK = 10;

  /** A message, which is said once it has held for long enough. */
  private static final class Note {
    final String text;
    final long sinceNanos;
    boolean isSaid;

    Note(String text, long sinceNanos) {
      this.text = text;
      this.sinceNanos = sinceNanos;
    }
  }

  private final Path folder;
  private final LongSupplier nanoTime;
  private final IngestOutput output;
  private final Map<Path, Note> waits = new HashMap<>();
  private final Map<Path, Note> passedOver = new HashMap<>();
  private final Map<Path, Note> faultyChips = new HashMap<>();
  private final Set<Long> refusedIds = new HashSet<>();
  private String lastTrouble = "";
  private volatile Optional<Long> waitingSinceNanos = Optional.empty();
  private volatile long refused;

  WatcherReport(Path folder, LongSupplier nanoTime, IngestOutput output) {
    this.folder = FileNames.absolute(folder);
    this.nanoTime = nanoTime;
    this.output = output;
  }

  /** How long manifests have waited with none of them saved. Any thread may ask. */
  double heldSeconds() {
    return waitingSinceNanos.map(since -> (nanoTime.getAsLong() - since) / 1e9).orElse(0.0);
  }

  /** How many manifests are left unsent without holding up the others. Any thread may ask. */
  long refused() {
    return refused;
  }

  /** A manifest's path below the folder, without its ending. */
  String nameOf(Path manifest) {
    String name = folder.relativize(manifest).toString();
    return name.substring(0, name.length() - FileNames.DONE.length());
  }

  void isWaiting(boolean waits) {
    waitingSinceNanos =
        waits ? waitingSinceNanos.or(() -> Optional.of(nanoTime.getAsLong())) : Optional.empty();
  }

  void saved() {
    waitingSinceNanos = Optional.of(nanoTime.getAsLong());
    waits.clear();
    lastTrouble = "";
  }

  void trouble(String message) {
    if (!message.equals(lastTrouble)) {
      output.note(message);
    }
    lastTrouble = message;
  }

  /** For what may pass by itself. */
  void waitsAt(Path manifest, String reason) {
    Note note = note(waits, manifest, "waiting at " + nameOf(manifest) + ": " + reason);
    if (isDue(note)) {
      say(note);
    }
  }

  /** The same, where the wait has been long enough. */
  void hasWaitedAt(Path manifest, String reason) {
    say(note(waits, manifest, "waiting at " + nameOf(manifest) + ": " + reason));
  }

  /** For what needs a person. */
  void holdsAt(Path manifest, String reason) {
    say(note(waits, manifest, "holding the queue at " + nameOf(manifest) + ": " + reason));
  }

  /** For a chip that has a fault. */
  void leavesOut(Path manifest, String reason) {
    say(note(faultyChips, manifest, "not sending " + nameOf(manifest) + ": " + reason));
  }

  /** For manifests that contradict the exposure that has their id. */
  void refuse(long id, Path manifest, String reason) {
    refusedIds.add(id);
    output.note("not sending %s, whose files are kept: %s".formatted(nameOf(manifest), reason));
  }

  void forgetRefusal(long id) {
    refusedIds.remove(id);
  }

  /** Names what cannot be read as a manifest, but for the seals of what release 4 sent. */
  void passOver(ManifestIndex index, Receipts receipts) {
    passedOver
        .keySet()
        .removeIf(it -> !index.unsound.containsKey(it) && !index.unreadable.containsKey(it));
    index.unreadable.forEach(
        (path, reason) ->
            note(
                passedOver,
                path,
                "cannot read " + reason + "; it may hide chips, so no deadline passes"));
    index.unsound.forEach(
        (path, file) -> {
          // A chip's own seal lay in its entry's folder.
          String entry = FileNames.withoutChip(nameOf(path).split("/", -1)[0]);
          boolean isOfTheEntry = FileNames.folderOf(path).equals(folder);
          if (!receipts.hasEntry(entry, Optional.of(file.digest()).filter(_ -> isOfTheEntry))) {
            note(passedOver, path, "not sending " + nameOf(path) + ": " + file.reason());
          }
        });
    passedOver.values().stream()
        .filter(note -> !note.isSaid && isDue(note))
        .limit(MOST_NOTES_A_LOOK)
        .forEach(this::say);
    refused = refusedIds.size() + passedOver.values().stream().filter(this::isDue).count();
  }

  private Note note(Map<Path, Note> notes, Path path, String text) {
    return notes.merge(
        path,
        new Note(text, nanoTime.getAsLong()),
        (old, now) -> old.text.equals(text) ? old : now);
  }

  private boolean isDue(Note note) {
    return nanoTime.getAsLong() - note.sinceNanos >= WORTH_A_NOTE.toNanos();
  }

  private void say(Note note) {
    if (!note.isSaid) {
      output.note(note.text);
    }
    note.isSaid = true;
  }
}
