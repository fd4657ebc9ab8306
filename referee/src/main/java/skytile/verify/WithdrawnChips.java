package skytile.verify;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** From which exposure on each chip of each exposure is withdrawn. Safe on many threads. */
final class WithdrawnChips {
  private final Map<Long, List<Orders.Withdrawn>> byExposure;

  WithdrawnChips(List<Orders.Withdrawn> all) {
    byExposure = all.stream().collect(Collectors.groupingBy(Orders.Withdrawn::exposureId));
  }

  boolean has(long exposureId, int chip, long asOf) {
    for (Orders.Withdrawn order : byExposure.getOrDefault(exposureId, List.of())) {
      if (order.since() <= asOf && (order.chips().isEmpty() || order.chips().contains(chip))) {
        return true;
      }
    }
    return false;
  }

  /** Those of some detections that an exposure's alerts leave out. */
  List<Long> among(List<Long> detectionIds, long asOf) {
    return detectionIds.isEmpty()
        ? List.of()
        : detectionIds.stream()
            .filter(id -> has(id >>> 28, (int) (id >>> 20) & 255, asOf))
            .toList();
  }
}
