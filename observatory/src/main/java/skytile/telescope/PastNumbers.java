package skytile.telescope;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import skytile.client.Client.SavedExposure;
import skytile.table.Field;
import skytile.table.Mapping;
import skytile.table.UnitsHistory;

/**
 * What tells the ids that exposures had, where their files give none and today's skips and time
 * scale would give others.
 *
 * @param lost by their times
 * @param hadOtherTimes whether the survey has changed what it states of its times
 */
record PastNumbers(NavigableMap<Double, List<Sent>> lost, boolean hadOtherTimes) {
  static final PastNumbers NONE = new PastNumbers(new TreeMap<>(), false);

  static PastNumbers of(Collection<Sent> lost, UnitsHistory units) {
    return new PastNumbers(
        new TreeMap<>(lost.stream().collect(Collectors.groupingBy(Sent::mjd))),
        units.resendMappings(Mapping.NONE).stream()
                .map(it -> Optional.ofNullable(it.surveyUnits().of(Field.MJD)))
                .distinct()
                .count()
            > 1);
  }

  /** The first id past this one that a lost exposure of its time had. */
  Optional<Long> lostIdOf(SpooledExposure group, long previous) {
    double mjd = group.stamp.mjd();
    double reach = 2 * Numbering.MINUTE_DAYS;
    return lost.subMap(mjd - reach, mjd + reach).values().stream()
        .flatMap(List::stream)
        .filter(it -> it.id() > previous && it.isAtInSomeScale(mjd))
        .map(Sent::id)
        .min(Comparator.naturalOrder());
  }

  /** Whether it seems to have been saved as that one, under an earlier time scale. */
  boolean mayBeInAnotherScale(SpooledExposure group, SavedExposure saved) {
    return hadOtherTimes
        && saved.alerts() == group.detections
        && Sent.differAsScalesDo(group.stamp.mjd(), saved.mjd(), List.of());
  }
}
