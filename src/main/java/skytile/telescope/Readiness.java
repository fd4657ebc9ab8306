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
import java.util.Set;

/** Judges whether an arrival is whole, from the looks that it has had at it. For one thread. */
public final class Readiness {
  /** For a file that was renamed into place. The events of a write have long come by then. */
  private static final Duration BRIEFLY = Duration.ofSeconds(1);

  /** How an arrival looked, and since when. */
  private record Look(long fingerprint, long sinceNanos) {}

  private final Duration settle;
  private final BitSet chips;
  private final boolean needsMarker;
  private final Renames renames;
  private final Map<String, Look> looks = new HashMap<>();

  /**
   * Makes a judge.
   *
   * @param settle how long files must stay unchanged, unless a marker or a rename says that they
   *     are whole
   * @param chips those that an exposure in chip files must have
   */
  public Readiness(Duration settle, BitSet chips, boolean needsMarker, Renames renames) {
    this.renames = renames;
    this.settle = settle;
    this.chips = chips;
    this.needsMarker = needsMarker;
  }

  /** Looks at the arrival, and says whether it has stopped changing. */
  boolean isStill(Arrival arrival) throws IOException {
    long fingerprint = Arrival.fingerprint(arrival.files());
    Look look = looks.get(arrival.name());
    if (look == null || look.fingerprint != fingerprint) {
      look = new Look(fingerprint, System.nanoTime());
      looks.put(arrival.name(), look);
    }
    long stillNanos = System.nanoTime() - look.sinceNanos;
    boolean isRenamed = arrival.paths().stream().allMatch(renames::brought);
    return arrival.done()
        || stillNanos >= settle.toNanos()
        || (isRenamed && stillNanos >= BRIEFLY.toNanos());
  }

  /** The fingerprint of the arrival's files when they were last looked at. */
  long lastSeen(Arrival arrival) {
    Look look = looks.get(arrival.name());
    return look == null ? 0 : look.fingerprint;
  }

  void forgetAllBut(Set<String> names) {
    looks.keySet().retainAll(names);
  }

  /** What an arrival that has stopped changing is still waiting for. */
  Optional<String> lacks(Arrival arrival) throws IOException {
    String marker = FileNames.nameOf(arrival.paths().getFirst()) + Arrival.DONE;
    if (needsMarker && !arrival.done()) {
      return Optional.of("there is no marker " + marker);
    }
    List<Path> tables = arrival.tables();
    // A marker beside a folder speaks for all of it; one beside a chip's file, for that file alone.
    boolean vouchedFor = arrival.done() && Files.isDirectory(arrival.paths().getFirst());
    if (arrival.kind() == Arrival.Kind.CHIPS && !vouchedFor) {
      BitSet missing = (BitSet) chips.clone();
      tables.forEach(file -> FileNames.chip(file).ifPresent(missing::clear));
      if (!missing.isEmpty()) {
        return Optional.of(
            "%s of the --chips have no file yet, such as chip %s"
                .formatted(missing.cardinality(), missing.nextSetBit(0)));
      }
    }
    for (Path file : tables) {
      if (Writers.hasWriter(file)) {
        return Optional.of(file + " is open for writing");
      } else if (!arrival.done() && endsWithinALine(file)) {
        return Optional.of(
            "%s is empty or ends within a line; if it is whole, create %s".formatted(file, marker));
      }
    }
    return tables.isEmpty() ? Optional.of("it holds no table") : Optional.empty();
  }

  /** Binary formats show by themselves that they are cut, but half a number is still a number. */
  private static boolean endsWithinALine(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      if (channel.size() == 0) {
        return true;
      }
      ByteBuffer last = ByteBuffer.allocate(1);
      channel.read(last, channel.size() - 1);
      // A line feed in UTF-16 ends with a zero.
      return FileNames.nameOf(file).matches("(?i).*\\.(e?csv|tsv)")
          && "\n\r\0".indexOf(last.get(0)) < 0;
    }
  }
}
