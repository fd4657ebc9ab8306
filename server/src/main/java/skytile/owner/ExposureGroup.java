package skytile.owner;

import java.util.ArrayList;
import java.util.List;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;

/**
 * Consecutive exposures of one edition, whose heads are made together: a large one alone, or many
 * small ones, which would otherwise each cost a reading of every shard.
 */
record ExposureGroup(List<DecidedExposure> exposures) {
  static final int MOST_EXPOSURES = 256;
  private static final int MOST_DETECTIONS = 32_768;

  /** Cuts consecutive exposures into groups. */
  static List<ExposureGroup> of(List<DecidedExposure> exposures) {
    List<ExposureGroup> groups = new ArrayList<>();
    for (int from = 0, to; from < exposures.size(); from = to) {
      ExposureRecord first = exposures.get(from).exposure();
      long detections = first.detections();
      for (to = from + 1; to < Math.min(exposures.size(), from + MOST_EXPOSURES); to++) {
        ExposureRecord next = exposures.get(to).exposure();
        detections += next.detections();
        if (detections > MOST_DETECTIONS
            || next.recipe() != first.recipe()
            || next.columnsMark() != first.columnsMark()) {
          break;
        }
      }
      groups.add(new ExposureGroup(List.copyOf(exposures.subList(from, to))));
    }
    return groups;
  }

  long firstId() {
    return exposures.getFirst().id();
  }

  DecidedExposure last() {
    return exposures.getLast();
  }

  /** Whether it has room for as much again. */
  boolean isSmall() {
    return 2 * exposures.size() <= MOST_EXPOSURES
        && 2L * exposures.stream().mapToInt(it -> it.exposure().detections()).sum()
            <= MOST_DETECTIONS;
  }
}
