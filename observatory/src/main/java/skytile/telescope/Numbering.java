package skytile.telescope;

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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.client.Client.SavedExposure;
import skytile.exposure.Ids;
import skytile.exposure.Jumps;
import skytile.table.ExposureStamp;
import skytile.world.BadInput;

/**
 * The ids under which staged exposures are sent. Whatever the cluster would refuse about their
 * order is refused here, before the first is sent.
 *
 * @param repeats those that seem to be saved, and are sent again only to compare their content
 * @param fresh the others, in order
 */
record Numbering(List<Step> repeats, List<Step> fresh, SurveySkips skips) {
  /** Time scales differ by less. */
  static final double MINUTE_DAYS = 60 * SpooledExposure.SAME_TIME_DAYS;

  record Step(SpooledExposure group, long id, long previous) {
    boolean keepsItsId() {
      return group.stamp.id() == id;
    }

    /** Its receipt then tells the cluster what it follows. */
    boolean wasSaved() {
      return group.savedMjd.isPresent();
    }

    boolean isRenumbered() {
      return group.ownId != ExposureStamp.NO_ID && group.ownId != id;
    }
  }

  static Numbering of(
      List<SpooledExposure> spooled, NavigableMap<Long, SavedExposure> saved, SurveySkips skips) {
    return of(spooled, saved, skips, PastNumbers.NONE);
  }

  static Numbering of(
      List<SpooledExposure> spooled,
      NavigableMap<Long, SavedExposure> saved,
      SurveySkips skips,
      PastNumbers past) {
    Numbering plan = new Numbering(new ArrayList<>(), new ArrayList<>(), skips);
    long lastSaved = saved.isEmpty() ? 0 : saved.lastKey();
    if (keepsIds(spooled)) {
      plan.keepIds(spooled, saved, lastSaved);
    } else {
      plan.numberOn(spooled, saved, lastSaved, past);
      plan.checkApartInTime(saved);
    }
    return plan;
  }

  /** No skip bears on exposures whose own ids follow the last saved without a gap. */
  static boolean mayMeetASkip(List<SpooledExposure> spooled, long lastSaved) {
    long fresh = spooled.stream().filter(it -> it.stamp.id() > lastSaved).count();
    return spooled.stream().anyMatch(it -> !it.mayKeepItsId() || it.stamp.id() > lastSaved + fresh);
  }

  private static boolean keepsIds(List<SpooledExposure> spooled) {
    boolean allFit = spooled.stream().allMatch(SpooledExposure::mayKeepItsId);
    BadInput.require(
        allFit || spooled.stream().allMatch(group -> group.manifests.isEmpty()),
        "some tables have a manifest, and others would be numbered on; if those are other"
            + " exposures, ingest them separately");
    long without =
        spooled.stream().filter(group -> group.stamp.id() == ExposureStamp.NO_ID).count();
    if (without > 0 && without < spooled.size()) {
      throw new BadInput("some tables give an exposureId and some do not; ingest them separately");
    }
    return allFit;
  }

  private void keepIds(
      List<SpooledExposure> spooled, Map<Long, SavedExposure> saved, long lastSaved) {
    for (SpooledExposure group :
        spooled.stream().sorted(Comparator.comparingLong(g -> g.stamp.id())).toList()) {
      long id = group.stamp.id();
      Optional<Long> stated = group.manifests.stream().findFirst().map(ExposureManifest::previous);
      if (saved.containsKey(id)) {
        repeats.add(new Step(group, id, stated.orElse(id - 1)));
      } else if (id < lastSaved) {
        throw new BadInput(
            "%s can no longer be saved: the cluster has passed its id, and is at %s"
                .formatted(group.stamp, lastSaved));
      } else {
        fresh.add(
            new Step(group, id, stated.orElse(fresh.isEmpty() ? lastSaved : fresh.getLast().id())));
      }
    }
  }

  private void numberOn(
      List<SpooledExposure> spooled,
      Map<Long, SavedExposure> saved,
      long lastSaved,
      PastNumbers past) {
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
      claim(group, unclaimed, 0, _ -> true).ifPresent(step -> exact.put(group, step));
    }
    // An exposure has its earliest chip's time, which moves if that chip came late or is gone.
    for (SpooledExposure group : inOrder) {
      long previous = fresh.isEmpty() ? lastSaved : fresh.getLast().id();
      boolean hasAnId = group.stamp.id() != ExposureStamp.NO_ID;
      long next = past.lostIdOf(group, previous).orElse(skips.after(previous));
      Optional.ofNullable(exact.get(group))
          .or(
              () ->
                  claim(
                      group,
                      unclaimed,
                      SpooledExposure.SAME_TIME_DAYS,
                      one -> hasAnId || !one.missingChips().isEmpty()))
          .or(
              () ->
                  claim(group, unclaimed, MINUTE_DAYS, one -> past.mayBeInAnotherScale(group, one)))
          .ifPresentOrElse(repeats::add, () -> fresh.add(new Step(group, next, previous)));
    }
  }

  /** Takes out the first saved exposure of its band, within so many days. */
  private static Optional<Step> claim(
      SpooledExposure group,
      NavigableMap<Double, List<SavedExposure>> unclaimed,
      double days,
      Predicate<SavedExposure> mayBeIt) {
    double mjd = group.stamp.mjd();
    for (List<SavedExposure> near : unclaimed.subMap(mjd - days, true, mjd + days, true).values()) {
      for (int at = 0; at < near.size(); at++) {
        SavedExposure one = near.get(at);
        Step step = new Step(group, one.exposureId(), one.exposureId() - 1);
        if (one.band().equals(group.stamp.band().letter()) && mayBeIt.test(one)) {
          near.remove(at);
          return Optional.of(step);
        }
      }
    }
    return Optional.empty();
  }

  List<Step> all() {
    return Stream.concat(repeats.stream(), fresh.stream()).toList();
  }

  Map<Long, Step> freshById() {
    return fresh.stream().collect(Collectors.toMap(Step::id, step -> step));
  }

  /** Of the first, only the cluster can tell, since its operator may have skipped ids. */
  void checkEachFollowsTheLast() {
    for (int at = 1; at < fresh.size(); at++) {
      Step step = fresh.get(at);
      long before = fresh.get(at - 1).id();
      if (!step.wasSaved()
          && step.previous() != before
          && skips.before(step.previous()) != before) {
        throw new BadInput(
            "%s follows exposure %s by its manifest, but the one before it here is %s; give all that come between, or correct its line 'previous'"
                .formatted(step.group().stamp, step.previous(), before));
      }
    }
  }

  /**
   * Throws if sending these would give up an id, which could then never be saved. A gap is no loss
   * where a manifest states it, inside one table or an export, before a survey's first id, or where
   * each missing id has its own {@code .skip} or is skipped by the operator.
   */
  void checkNoGap(Set<Long> givenUp, Predicate<SpooledExposure> isExported) {
    Step before = repeats.isEmpty() ? null : repeats.getLast();
    for (Step step : fresh) {
      boolean inOneTable =
          before != null
              && before.id() == step.previous()
              && !Collections.disjoint(before.group().tables, step.group().tables);
      long missing = step.previous() + 1;
      while (givenUp.contains(missing) || skips.contains(missing)) {
        missing++;
      }
      if (missing < step.id()
          && step.previous() != 0
          && !step.wasSaved()
          && !inOneTable
          && skips.before(step.id() - 1) != step.previous()
          && step.group().manifests.isEmpty()
          && !(before != null
              && isExported.test(before.group())
              && isExported.test(step.group()))) {
        throw new BadInput(
            "%s would overtake exposure %s, which could then never be saved; send that first. If it will never come, create %2$s.skip in the folder, or allow all gaps with --gaps"
                .formatted(step.group().stamp, missing));
      }
      before = step;
    }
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

  /** The news are those that were never saved. The others were admitted once. */
  void checkNoJump(List<Step> news, NavigableMap<Long, SavedExposure> saved) {
    Map<Long, Double> times = new HashMap<>();
    saved.values().forEach(each -> times.put(each.exposureId(), each.mjd()));
    fresh.forEach(step -> times.put(step.id(), step.group().stamp.mjd()));
    for (Step step : news) {
      ExposureStamp stamp = step.group().stamp;
      double previousMjd = times.getOrDefault(step.previous(), stamp.mjd());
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
    }
  }
}
