package skytile.save.ledger;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which request saved each of the newest exposures, so that a node which has to ask a second leader
 * can tell its own upload from an earlier one. No entry's effect depends on it, so a voter of an
 * earlier release may lack it.
 */
public final class RequestIds {
  /** That of a request which is forgotten, or which a node of an earlier release has handled. */
  public static final long UNKNOWN = 0;

  /** One of them. */
  public record SavedBy(long exposureId, long requestId) {}

  private static final int KEPT = 1024;

  private final NavigableMap<Long, Long> byExposure = new TreeMap<>();

  void put(SavedBy saved) {
    byExposure.tailMap(saved.exposureId()).clear(); // those that a cut has forgotten
    byExposure.put(saved.exposureId(), saved.requestId());
    if (byExposure.size() > KEPT) {
      byExposure.pollFirstEntry();
    }
  }

  long of(long exposureId) {
    return byExposure.getOrDefault(exposureId, UNKNOWN);
  }

  List<SavedBy> all() {
    return byExposure.entrySet().stream()
        .map(it -> new SavedBy(it.getKey(), it.getValue()))
        .toList();
  }
}
