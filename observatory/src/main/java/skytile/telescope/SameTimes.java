package skytile.telescope;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import skytile.client.Client.SavedExposure;
import skytile.table.ExposureStamp;
import skytile.table.TimeScale;
import skytile.telescope.Numbering.Step;
import skytile.world.BadInput;

/** Keeps one exposure from being saved under two ids, which would double it in every history. */
final class SameTimes {
  private static final String IF_MEANT = "if it is another exposure, add --same-time";

  private SameTimes() {}

  /** The news are those of the plan that were never saved. */
  static void check(Numbering plan, List<Step> news, Map<Long, SavedExposure> saved) {
    checkAmong(plan, news);
    Set<Long> ofOthers = plan.repeats().stream().map(Step::id).collect(Collectors.toSet());
    NavigableMap<Double, List<SavedExposure>> byTime =
        new TreeMap<>(
            saved.values().stream()
                .filter(each -> !ofOthers.contains(each.exposureId()))
                .collect(groupingBy(SavedExposure::mjd)));
    for (Step step : news) {
      SpooledExposure group = step.group();
      for (double mjd : group.earlier.times(group.stamp.mjd()).toArray()) {
        byTime.subMap(mjd - Numbering.MINUTE_DAYS, mjd + Numbering.MINUTE_DAYS).values().stream()
            .flatMap(List::stream)
            .filter(each -> each.band().equals(group.stamp.band().letter()))
            .forEach(each -> checkIsNot(step, each));
      }
    }
  }

  /** A table that gives one time two ids has said that they are two exposures. */
  private static void checkAmong(Numbering plan, List<Step> news) {
    Map<ExposureStamp, Step> first = new HashMap<>();
    plan.repeats().forEach(step -> first.put(timeOf(step), step));
    for (Step step : news) {
      Step other = first.put(timeOf(step), step);
      if (other != null && Collections.disjoint(other.group().tables, step.group().tables)) {
        throw new BadInput(
            "%s has the time and band of exposure %s; %s"
                .formatted(step.group().stamp, other.id(), IF_MEANT));
      }
    }
  }

  private static ExposureStamp timeOf(Step step) {
    return new ExposureStamp(0, step.group().stamp.mjd(), step.group().stamp.band());
  }

  /**
   * An exposure has its earliest chip's time, so where its tables do not number it, one within a
   * second is the same. And an earlier release may have read another time from its file.
   */
  private static void checkIsNot(Step step, SavedExposure saved) {
    SpooledExposure group = step.group();
    ExposureStamp stamp = group.stamp;
    String twin =
        "%s seems to be saved already as exposure %s".formatted(stamp, saved.exposureId());
    if (group.ownId == step.id() ? stamp.mjd() == saved.mjd() : group.isAt(saved.mjd())) {
      throw new BadInput("%s, which has its time and band; %s".formatted(twin, IF_MEANT));
    } else if (saved.alerts() != group.detections
        || (group.ownId == step.id() && !group.earlier.mayHaveMissedId())) {
      return;
    }
    Optional<TimeScale> scale = group.earlier.scale(stamp.mjd(), saved.mjd());
    if (scale.isPresent()) {
      throw new BadInput(
          "%s, with its time taken for %s. To compare it with that, add --unit mjd=%2$s; %3$s"
              .formatted(twin, scale.get(), IF_MEANT));
    } else if (group.earlier.states(saved.mjd())) {
      throw new BadInput(
          "%s, under another of the times that its file gives. To compare it with that, send it alone with --mjd %s; %s"
              .formatted(twin, saved.mjd(), IF_MEANT));
    }
  }
}
