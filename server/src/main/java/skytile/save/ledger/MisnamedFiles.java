package skytile.save.ledger;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The held exposures whose rows lie in a file that is named for a lower id. Release 5.0 could name
 * a group for an upload that it then refused. Nodes delete by name, so such a file needs a
 * watermark that keeps clear of it. This follows from the held exposures, and is not stored.
 */
final class MisnamedFiles {
  /** For each such exposure, the id in the name of its file. */
  private final NavigableMap<Long, Long> names = new TreeMap<>();

  /** Notes where the rows of an exposure now lie. */
  void note(HeldExposure held) {
    long id = held.exposure().id();
    long name = held.detections().file().map(file -> file.name().exposureId()).orElse(id);
    if (name < id) {
      names.put(id, name);
    } else {
      names.remove(id);
    }
  }

  /** Forgets all but the exposures past {@code after}, up to {@code through}. */
  void keepOnly(long after, long through) {
    names.keySet().removeIf(id -> id <= after || id > through);
  }

  /** The highest id, up to the watermark, through which no name is that of a file in use. */
  long deletableThrough(long watermark) {
    return names.values().stream().mapToLong(name -> name - 1).reduce(watermark, Math::min);
  }

  /** Whether raising the watermark so would pass the name of a file, and not all that it holds. */
  boolean wouldStrand(long watermark, long raised) {
    return names.tailMap(raised, false).values().stream()
        .anyMatch(name -> watermark < name && name <= raised);
  }

  /** The last exposure up to this one whose file's name the watermark has passed. */
  OptionalLong lastStranded(long watermark, long through) {
    return names.headMap(through, true).entrySet().stream()
        .filter(it -> it.getValue() <= watermark)
        .mapToLong(Map.Entry::getKey)
        .max();
  }
}
