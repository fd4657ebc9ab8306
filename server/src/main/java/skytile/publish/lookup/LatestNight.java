package skytile.publish.lookup;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import skytile.alert.Nights;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Ids;
import skytile.world.Bisection;

/**
 * Finds the night that a survey has reached. The last exposure may be an old one that was saved
 * late, and the latest one may be dated far ahead by mistake, so neither alone will do.
 */
final class LatestNight {
  /** A night that comes longer than this after all others is taken for a mistake. */
  private static final int LONGEST_PAUSE = 90;

  /** A survey that saves an exposure no older than this keeps real time. */
  private static final int LIVE_NIGHTS = 2;

  /** Past the time of any exposure. */
  private static final int END = 100_000;

  private static final int PAGE = 1000;

  private final OutburstSearch.Survey survey;
  private final LongPredicate isWithdrawn;
  private final long fromId;
  private final long untilId;

  /** Of the exposures in a range of ids, less those that are wholly withdrawn. */
  private LatestNight(
      OutburstSearch.Survey survey, LongPredicate isWithdrawn, long fromId, long untilId) {
    this.survey = survey;
    this.isWithdrawn = isWithdrawn;
    this.fromId = fromId;
    this.untilId = untilId;
  }

  /**
   * It is never before the last exposure's night.
   *
   * @param isWithdrawn tests an alert's id
   * @param tonight by the clock
   */
  static int of(
      OutburstSearch.Survey survey, ExposureRecord last, LongPredicate isWithdrawn, int tonight) {
    LatestNight all = new LatestNight(survey, isWithdrawn, 0, last.id());
    int least = Nights.of(last.mjd());
    OptionalInt latest = all.latest(least + 1, END);
    while (latest.isPresent()) {
      int night = latest.getAsInt();
      if (night > tonight && least <= tonight && all.wentOnInRealTime(night, tonight)) {
        latest = all.latest(least + 1, tonight);
      } else if (all.has(night - LONGEST_PAUSE, night - 1)) {
        return night;
      } else {
        latest = all.latest(least + 1, night - 1);
      }
    }
    return least;
  }

  /**
   * Whether the exposures since a night in the future show that the survey keeps real time. A
   * simulated one runs ahead of the clock, and what it saves late fills a gap far behind its front.
   */
  private boolean wentOnInRealTime(int future, int tonight) {
    long id = first(future, future).orElseThrow().id();
    LatestNight before = new LatestNight(survey, isWithdrawn, fromId, id - 1);
    LatestNight since = new LatestNight(survey, isWithdrawn, id + 1, untilId);
    if (since.has(tonight - LIVE_NIGHTS, tonight)) {
      return true;
    }
    OptionalInt reached = before.latest(0, tonight);
    OptionalInt newest = since.latest(reached.orElse(0), tonight);
    if (newest.isEmpty()) {
      return false;
    }
    boolean wasAtItsFront = reached.isPresent() && !before.has(tonight + 1, future - 1);
    return wasAtItsFront || since.has(reached.orElse(0), newest.getAsInt() - 1);
  }

  private OptionalInt latest(int from, int until) {
    return has(from, until)
        ? OptionalInt.of(from + Bisection.first(until - from, at -> !has(from + 1 + at, until)))
        : OptionalInt.empty();
  }

  private boolean has(int from, int until) {
    return from <= until && first(from, until).isPresent();
  }

  /** The first that was saved in some nights. */
  private Optional<ExposureRecord> first(int from, int until) {
    long next = fromId;
    for (int limit = 1; next <= untilId; limit = PAGE) {
      List<ExposureRecord> page =
          survey.exposures(next, Nights.firstMjd(from), Nights.lastMjd(until), limit);
      Optional<ExposureRecord> kept = page.stream().filter(this::counts).findFirst();
      if (kept.isPresent() || page.size() < limit) {
        return kept;
      }
      next = page.getLast().id() + 1;
    }
    return Optional.empty();
  }

  private boolean counts(ExposureRecord exposure) {
    return exposure.id() <= untilId
        && !IntStream.rangeClosed(0, Ids.MAX_CHIP)
            .allMatch(chip -> isWithdrawn.test(Ids.alertId(exposure.id(), Ids.key(chip, 0))));
  }
}
