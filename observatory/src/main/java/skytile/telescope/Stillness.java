package skytile.telescope;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * How long nothing has come for each arrival, by the watcher's own clock, since files' times are
 * another machine's. A restart begins each wait anew. For one thread.
 */
final class Stillness {
  /** How an arrival looked, and since when. */
  private record Look(long fingerprint, long sinceNanos, Map<Path, Sighting> tables) {}

  /** The key tells a file from one that is renamed into its place. */
  private record Sighting(String key, long size, boolean wasWrittenInPlace) {}

  private final LongSupplier nanoTime;
  private final Map<String, Look> looks = new HashMap<>();
  private long listedNanos;

  Stillness(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** A file that comes after this may be in no arrival, so later time proves no silence. */
  void beginListing() {
    listedNanos = nanoTime.getAsLong();
  }

  void keepOnly(List<Arrival> arrivals) {
    looks.keySet().retainAll(arrivals.stream().map(Arrival::name).collect(Collectors.toSet()));
  }

  /** Returns a number that changes with any of its tables and seals, finished or not. */
  long lookAt(Arrival arrival) throws IOException {
    long fingerprint = Arrival.fingerprint(arrival.allThatMatters());
    long now = nanoTime.getAsLong();
    Look before = looks.get(arrival.name());
    if (before == null || before.fingerprint != fingerprint) {
      Map<Path, Sighting> tables = sight(arrival, before == null ? Map.of() : before.tables);
      looks.put(arrival.name(), new Look(fingerprint, now, tables));
    }
    return fingerprint;
  }

  private static Map<Path, Sighting> sight(Arrival arrival, Map<Path, Sighting> before)
      throws IOException {
    Map<Path, Sighting> tables = new HashMap<>();
    for (Path file : arrival.tablesAndMissing()) {
      try {
        BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
        String key = now.fileKey() + " " + now.creationTime();
        Sighting last = before.get(file);
        boolean isInPlace =
            last != null
                && last.key.equals(key)
                && (last.wasWrittenInPlace || last.size != now.size());
        tables.put(file, new Sighting(key, now.size(), isInPlace));
      } catch (NoSuchFileException _) {
        // It was renamed since it was listed, or is a link that leads nowhere.
      }
    }
    return tables;
  }

  /** Whether one of its tables was seen to change in size under its final name. */
  boolean wasWrittenInPlace(Arrival arrival, Path file) {
    Look look = looks.get(arrival.name());
    Sighting last = look == null ? null : look.tables.get(file);
    return last != null && last.wasWrittenInPlace;
  }

  /** As of the last listing, for an arrival that was looked at since. */
  Duration of(Arrival arrival) {
    Look look = looks.get(arrival.name());
    return Duration.ofNanos(look == null ? 0 : Math.max(0, listedNanos - look.sinceNanos));
  }
}
