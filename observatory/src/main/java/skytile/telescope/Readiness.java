package skytile.telescope;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import skytile.table.TableFile;

/**
 * Judges whether an arrival is whole: its writer has said so, nothing in it shows unfinished work,
 * and it has all its chips. No one of these excuses another, since a copy may bring a marker before
 * its files, or rename a partial file in. Quiet counts only where the operator has said for how
 * long, since a writer may pause for any time. For one thread.
 */
public final class Readiness {
  /** How a writer says that it has finished. */
  public enum Trust {
    MARKERS,
    /** Also by a rename that was seen, or by a format that marks its own end. */
    SEEN_RENAMES,
    /** Also by a final name, on the operator's word that nothing is written in place. */
    FINAL_NAMES
  }

  /** Time for a marker to follow its file, and for a writer to show that it goes on. */
  static final Duration BRIEFLY = Duration.ofSeconds(1);

  /** How an arrival looked, and since when. */
  private record Look(long fingerprint, long sinceNanos) {}

  private final Optional<Duration> settle;
  private final BitSet chips;
  private final Trust trust;
  private final Renames renames;
  private final LongSupplier nanoTime;
  private final Map<String, Look> looks = new HashMap<>();

  /**
   * Makes a judge.
   *
   * @param settle after how long without a change files count as finished, if ever
   * @param chips those that an exposure in chip files must have
   */
  public Readiness(
      Optional<Duration> settle,
      BitSet chips,
      Trust trust,
      Renames renames,
      LongSupplier nanoTime) {
    this.renames = renames;
    this.settle = settle;
    this.chips = chips;
    this.trust = trust;
    this.nanoTime = nanoTime;
  }

  /** Notes how these look now, and forgets all others. They settle side by side. */
  void lookAt(List<Arrival> arrivals) throws IOException {
    looks.keySet().retainAll(arrivals.stream().map(Arrival::name).collect(Collectors.toSet()));
    for (Arrival arrival : arrivals) {
      hasChanged(arrival);
    }
  }

  /** Whether it differs from the last look, which this one replaces. */
  boolean hasChanged(Arrival arrival) throws IOException {
    Look now = new Look(Arrival.fingerprint(arrival.files()), nanoTime.getAsLong());
    Look before = looks.get(arrival.name());
    boolean changed = before == null || before.fingerprint != now.fingerprint;
    if (changed) {
      looks.put(arrival.name(), now);
    }
    return changed;
  }

  /** Whether it has stopped changing for long enough to be judged. */
  boolean isStill(Arrival arrival) {
    return isMarked(arrival) || hasSettled(arrival) || isStillFor(BRIEFLY, arrival);
  }

  /** Whether it has been quiet for as long as the operator takes for the end. */
  boolean hasSettled(Arrival arrival) {
    return settle.filter(duration -> isStillFor(duration, arrival)).isPresent();
  }

  private boolean isStillFor(Duration duration, Arrival arrival) {
    Look look = looks.get(arrival.name());
    return look != null && nanoTime.getAsLong() - look.sinceNanos >= duration.toNanos();
  }

  /** Why an arrival that has stopped changing is not whole. The others wait in the same folder. */
  Optional<String> lacks(Arrival arrival, List<Arrival> others) throws IOException {
    BitSet absent = arrival.isChips() ? (BitSet) chips.clone() : new BitSet();
    arrival.files().stream()
        .filter(FileNames::standsForAChip)
        .forEach(file -> FileNames.chip(file).ifPresent(absent::clear));
    if (!absent.isEmpty()) {
      return Optional.of(ChipSets.describe(absent, "--chips"));
    }
    for (Path entry : arrival.written()) {
      Listing inside = Listing.below(entry);
      if (!inside.temporary().isEmpty()) {
        return Optional.of(Inputs.unfinished(inside.temporary().getFirst()));
      }
      List<Path> tables = inside.named().stream().filter(FileNames::isTable).toList();
      Optional<String> doubt =
          tables.isEmpty()
              ? Optional.of("it holds no table")
              : doubt(arrival, entry, tables, others);
      if (doubt.isPresent()) {
        return doubt;
      }
    }
    return Optional.empty();
  }

  private Optional<String> doubt(
      Arrival arrival, Path entry, List<Path> tables, List<Arrival> others) throws IOException {
    boolean marked = isMarked(entry);
    // That each file is whole says nothing of a subfolder's files that have yet to come.
    boolean isCounted = !Listing.isFolder(entry) || tables.stream().allMatch(this::isExpected);
    boolean eachShowsItsEnd = isCounted;
    for (Path file : tables) {
      Optional<String> sign = Writers.signOfWork(file);
      if (sign.isPresent()) {
        return sign;
      } else if (!marked && !isMarked(file)) {
        if (endsWithinALine(file)) {
          return Optional.of(
              "%s is empty or ends within a line; if it is whole, create %s"
                  .formatted(file, FileNames.markerOf(file)));
        }
        eachShowsItsEnd = eachShowsItsEnd && TableFile.marksItsEnd(file);
      }
    }
    if (trust == Trust.MARKERS && !marked) {
      return Optional.of("there is no marker " + FileNames.markerOf(entry));
    } else if (marked && Listing.isFolder(entry) && renames.of(entry) != Renames.Seen.RENAMED) {
      boolean mayBeRsyncs = !renames.wasMadeInPlace(FileNames.markerOf(entry));
      return Copies.doubt(entry, tables, isCounted, mayBeRsyncs, others);
    } else if (marked || eachShowsItsEnd || hasSettled(arrival) || wasRenamed(entry)) {
      return Optional.empty();
    }
    return Optional.of(
        settle.isPresent()
            ? "it goes once it is unchanged for --settle seconds"
            : ("nothing shows that %s is finished: it was not seen to be renamed into the folder."
                   + " If it is finished, create %s%nHave the writer create such markers, or finish"
                   + " each file or subfolder as NAME.part and then rename it. If it always does,"
                   + " run with --trust-renames; if it never pauses for N seconds, with --settle"
                   + " N.")
                .formatted(FileNames.nameOf(entry), FileNames.markerOf(entry)));
  }

  private boolean isExpected(Path table) {
    return FileNames.isCoverage(table)
        ? !chips.isEmpty()
        : FileNames.chip(table).stream().anyMatch(chips::get);
  }

  BitSet chips() {
    return chips;
  }

  long nanoTime() {
    return nanoTime.getAsLong();
  }

  private boolean wasRenamed(Path entry) throws IOException {
    Renames.Seen seen = renames.of(entry);
    // A writer that renames each file, as rsync does, still makes their folder in place.
    return seen == Renames.Seen.RENAMED
        || (trust == Trust.FINAL_NAMES
            && (seen == Renames.Seen.NOTHING || Listing.isFolder(entry)));
  }

  private static boolean isMarked(Arrival arrival) {
    return arrival.written().stream().allMatch(Readiness::isMarked);
  }

  private static boolean isMarked(Path path) {
    return Files.exists(FileNames.markerOf(path));
  }

  /** Binary formats show a cut within a row, but half a number is still a number. */
  private static boolean endsWithinALine(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() == 0) {
        return true;
      }
      ByteBuffer last = ByteBuffer.allocate(1);
      channel.read(last, channel.size() - 1);
      // A line feed in UTF-16 ends with a zero.
      return FileNames.isText(file) && "\n\r\0".indexOf(last.get(0)) < 0;
    }
  }
}
