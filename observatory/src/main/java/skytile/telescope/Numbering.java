package skytile.telescope;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import skytile.client.Client.SavedExposure;
import skytile.exposure.Ids;
import skytile.exposure.Jumps;
import skytile.table.ExposureStamp;
import skytile.table.TimeScale;
import skytile.world.BadInput;

/**
 * The ids under which staged exposures are sent. Whatever the cluster would refuse about their
 * order is refused here, before the first is sent.
 *
 * @param repeats those that seem to be saved, and are sent again only to compare their content
 * @param fresh the others, in order
 */
record Numbering(List<Step> repeats, List<Step> fresh) {
  /** Time scales differ by less. */
  private static final double MINUTE_DAYS = 60 * SpooledExposure.SAME_TIME_DAYS;

  /** These reach back by more than that, so that a new exposure needs no more of the register. */
  private static final int RECENT_IDS = 100;

  record Step(SpooledExposure group, long id, long previous) {
    boolean keepsItsId() {
      return group.stamp.id() == id;
    }

    boolean isRenumbered() {
      return group.stamp.id() != ExposureStamp.NO_ID && !keepsItsId();
    }
  }

  /** The lowest id of the register that planning these groups needs. */
  static long firstIdNeeded(List<SpooledExposure> spooled) {
    return spooled.stream()
        .mapToLong(
            group ->
                group.stamp.id() > Ids.MAX_EXPOSURE
                    ? 1
                    : Math.max(
                        1, group.stamp.id() - (group.earlier.mayHaveMissedId() ? RECENT_IDS : 0)))
        .min()
        .orElse(1);
  }

  /**
   * Release 3.0.0 passed over some files' ids, and numbered them on. Returns whether one of these
   * may so have been saved before all of the given exposures.
   */
  static boolean mayBeSavedEarlier(
      List<SpooledExposure> spooled, NavigableMap<Long, SavedExposure> saved) {
    return !saved.isEmpty()
        && spooled.stream()
            .filter(group -> group.earlier.mayHaveMissedId() && group.stamp.id() > saved.lastKey())
            .flatMapToDouble(group -> group.earlier.times(group.stamp.mjd()))
            .anyMatch(mjd -> mjd < saved.firstEntry().getValue().mjd() + MINUTE_DAYS);
  }

  static Numbering of(
      List<SpooledExposure> spooled,
      NavigableMap<Long, SavedExposure> saved,
      IngestSettings settings,
      BiPredicate<Step, SavedExposure> hasSameRows) {
    Numbering plan = new Numbering(new ArrayList<>(), new ArrayList<>());
    long lastSaved = saved.isEmpty() ? 0 : saved.lastKey();
    if (keepsIds(spooled)) {
      plan.keepIds(spooled, saved, lastSaved);
    } else {
      plan.numberOn(spooled, saved, lastSaved);
      plan.checkApartInTime(saved);
    }
    plan.checkNoneIsSavedOtherwise(saved, hasSameRows);
    if (!settings.partialCoverage()) {
      plan.fresh.forEach(step -> step.group().checkCoverageFits());
    }
    if (!settings.allowJumps() && !plan.fresh.isEmpty()) {
      double firstMjd = plan.fresh.getFirst().group().stamp.mjd();
      plan.checkNoJump(saved.isEmpty() ? firstMjd : saved.lastEntry().getValue().mjd());
    }
    return plan;
  }

  private static boolean keepsIds(List<SpooledExposure> spooled) {
    long without =
        spooled.stream().filter(group -> group.stamp.id() == ExposureStamp.NO_ID).count();
    if (without > 0 && without < spooled.size()) {
      throw new BadInput("some tables give an exposureId and some do not; ingest them separately");
    }
    return without == 0 && spooled.stream().allMatch(group -> group.stamp.id() <= Ids.MAX_EXPOSURE);
  }

  private void keepIds(
      List<SpooledExposure> spooled, Map<Long, SavedExposure> saved, long lastSaved) {
    for (SpooledExposure group :
        spooled.stream().sorted(Comparator.comparingLong(g -> g.stamp.id())).toList()) {
      long id = group.stamp.id();
      if (saved.containsKey(id)) {
        repeats.add(new Step(group, id, id - 1));
      } else if (id < lastSaved) {
        throw new BadInput(
            "%s can no longer be saved: the cluster has passed its id, and is at %s"
                .formatted(group.stamp, lastSaved));
      } else {
        fresh.add(new Step(group, id, fresh.isEmpty() ? lastSaved : fresh.getLast().id()));
      }
    }
  }

  private void numberOn(
      List<SpooledExposure> spooled, Map<Long, SavedExposure> saved, long lastSaved) {
    NavigableMap<Double, List<SavedExposure>> unclaimed = new TreeMap<>();
    saved
        .values()
        .forEach(it -> unclaimed.computeIfAbsent(it.mjd(), _ -> new ArrayList<>()).add(it));
    Comparator<ExposureStamp> byTime =
        Comparator.comparingDouble(ExposureStamp::mjd)
            .thenComparing(ExposureStamp::band)
            .thenComparingLong(ExposureStamp::id);
    List<SpooledExposure> inOrder =
        spooled.stream().sorted(Comparator.comparing(g -> g.stamp, byTime)).toList();
    Map<SpooledExposure, Step> exact = new HashMap<>();
    for (SpooledExposure group : inOrder) {
      claim(group, unclaimed, 0).ifPresent(step -> exact.put(group, step));
    }
    // An exposure has its earliest chip's time, which moves if that chip came late or is gone.
    for (SpooledExposure group : inOrder) {
      long previous = lastSaved + fresh.size();
      boolean hasAnId = group.stamp.id() != ExposureStamp.NO_ID;
      Optional.ofNullable(exact.get(group))
          .or(() -> claim(group, unclaimed, hasAnId ? SpooledExposure.SAME_TIME_DAYS : 0))
          .ifPresentOrElse(repeats::add, () -> fresh.add(new Step(group, previous + 1, previous)));
    }
  }

  /** Takes out the first saved exposure of its band, within so many days. */
  private static Optional<Step> claim(
      SpooledExposure group, NavigableMap<Double, List<SavedExposure>> unclaimed, double days) {
    double mjd = group.stamp.mjd();
    for (List<SavedExposure> near : unclaimed.subMap(mjd - days, true, mjd + days, true).values()) {
      for (int at = 0; at < near.size(); at++) {
        SavedExposure one = near.get(at);
        Step step = new Step(group, one.exposureId(), one.exposureId() - 1);
        if (one.band().equals(group.stamp.band().letter())) {
          near.remove(at);
          return Optional.of(step);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Why sending these would give up an id, which could then never be saved. A gap is no loss inside
   * one table, before a survey's first id, or where each missing id has its own {@code .skip}.
   */
  Optional<String> gap(List<Path> skips) {
    Set<Long> givenUp = Counters.skippedIds(skips);
    Step before = repeats.isEmpty() ? null : repeats.getLast();
    for (Step step : fresh) {
      boolean inOneTable =
          before != null
              && before.id() == step.previous()
              && !Collections.disjoint(before.group().tables, step.group().tables);
      long missing = Counters.firstAfter(step.previous(), givenUp);
      if (missing < step.id() && step.previous() != 0 && !inOneTable) {
        return Optional.of(overtaking(step, missing));
      }
      before = step;
    }
    return Optional.empty();
  }

  static String overtaking(Step step, long missing) {
    return "%s would overtake exposure %s, which could then never be saved; send that first. If it will never come, create %2$s.skip in the folder, or allow all gaps with --gaps"
        .formatted(step.group().stamp, missing);
  }

  /** Without an id, nothing tells one exposure's chips from exposures in quick succession. */
  private void checkApartInTime(NavigableMap<Long, SavedExposure> saved) {
    NavigableSet<Double> times = new TreeSet<>();
    saved.values().forEach(each -> times.add(each.mjd()));
    for (Step step : fresh) {
      ExposureStamp stamp = step.group().stamp;
      double second = SpooledExposure.SAME_TIME_DAYS;
      Optional<Double> near =
          times.subSet(stamp.mjd() - second, false, stamp.mjd() + second, false).stream()
              .filter(mjd -> mjd != stamp.mjd())
              .findFirst();
      if (stamp.id() == ExposureStamp.NO_ID && near.isPresent()) {
        throw new BadInput(
            "%s is under a second from the one at mjd %s, so they may be chips of one exposure; say which rows belong together with an exposureId column, exposureId=N in the path, or --id"
                .formatted(stamp, near.get()));
      }
      times.add(stamp.mjd());
    }
  }

  /** An earlier release may have read another time from a file, or passed over its id. */
  private void checkNoneIsSavedOtherwise(
      Map<Long, SavedExposure> saved, BiPredicate<Step, SavedExposure> hasSameRows) {
    List<Step> steps =
        fresh.stream()
            .filter(step -> !step.keepsItsId() || step.group().earlier.mayHaveMissedId())
            .toList();
    if (steps.isEmpty()) {
      return;
    }
    Set<Long> ofOthers = repeats.stream().map(Step::id).collect(Collectors.toSet());
    NavigableMap<Double, List<SavedExposure>> byTime =
        new TreeMap<>(
            saved.values().stream()
                .filter(each -> !ofOthers.contains(each.exposureId()))
                .collect(Collectors.groupingBy(SavedExposure::mjd)));
    for (Step step : steps) {
      for (double mjd : step.group().earlier.times(step.group().stamp.mjd()).toArray()) {
        for (List<SavedExposure> near :
            byTime.subMap(mjd - MINUTE_DAYS, mjd + MINUTE_DAYS).values()) {
          near.forEach(each -> checkIsNot(step, each, hasSameRows));
        }
      }
    }
  }

  private static void checkIsNot(
      Step step, SavedExposure saved, BiPredicate<Step, SavedExposure> hasSameRows) {
    SpooledExposure group = step.group();
    ExposureStamp stamp = group.stamp;
    if (saved.alerts() != group.detections || !saved.band().equals(stamp.band().letter())) {
      return;
    }
    Optional<TimeScale> scale = group.earlier.scale(stamp.mjd(), saved.mjd());
    if (scale.isEmpty() && !group.earlier.states(saved.mjd())) {
      return;
    }
    // A file whose id leaps ahead is likelier an old one whose rows are now read otherwise.
    if (step.keepsItsId() && step.id() == step.previous() + 1 && !hasSameRows.test(step, saved)) {
      return;
    }
    String twin =
        "%s seems to be saved already as exposure %s".formatted(stamp, saved.exposureId());
    if (step.keepsItsId()) {
      throw new BadInput(
          "%s, by a release that passed over its id. Leave it out; if it is another exposure, send it alone with --id %s"
              .formatted(twin, stamp.id()));
    } else if (scale.isEmpty()) {
      throw new BadInput(
          "%s, under another of the times that its file gives. To compare it with that, send it alone with --mjd %s; if it is another exposure, with --mjd %s"
              .formatted(twin, saved.mjd(), stamp.mjd()));
    } else if (saved.mjd() != stamp.mjd()) {
      throw new BadInput(
          "%s, with its time taken for %s. To compare it with that, add --unit mjd=%2$s; if it is another exposure, give it an exposureId"
              .formatted(twin, scale.get()));
    }
  }

  private void checkNoJump(double lastSavedMjd) {
    double previousMjd = lastSavedMjd;
    for (Step step : fresh) {
      ExposureStamp stamp = step.group().stamp;
      Optional<String> leap = Jumps.inTime(previousMjd, stamp.mjd());
      if (leap.isPresent()) {
        throw new BadInput(
            "%s is %s the previous exposure, at mjd %s; if that is no typo, send it with --jump"
                .formatted(stamp, leap.get(), previousMjd));
      }
      if (step.previous() != 0 && step.id() - step.previous() > Ids.MAX_STEP) {
        throw new BadInput(
            "%s is over %s past the id before it, %s; if that is no typo, send it with --jump"
                .formatted(stamp, Ids.MAX_STEP, step.previous()));
      }
      previousMjd = stamp.mjd();
    }
  }
}
