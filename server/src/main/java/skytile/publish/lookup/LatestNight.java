package skytile.publish.lookup;

import java.util.List;
import java.util.function.BiPredicate;
import skytile.alert.Nights;
import skytile.exposure.ExposureRecord;
import skytile.world.Bisection;

/**
 * Finds the night that a survey has reached. The last exposure may be an old one that was saved
 * late, and the latest one may be dated far ahead by mistake, so neither alone will do.
 */
final class LatestNight {
  /** A night that comes longer than this after all others is taken for a mistake. */
  private static final int LONGEST_PAUSE = 90;

  /** A survey whose last exposure is no older keeps real time, unlike one that is simulated. */
  private static final int LIVE_NIGHTS = 2;

  /** Past the time of any exposure. */
  private static final int END = 100_000;

  private LatestNight() {}

  /**
   * It is never before the last exposure's night.
   *
   * @param tonight by the clock
   */
  static int of(OutburstSearch.Survey survey, ExposureRecord last, int tonight) {
    BiPredicate<Integer, Integer> hasAny =
        (from, until) -> {
          List<ExposureRecord> first =
              survey.exposures(0, Nights.firstMjd(from), Nights.lastMjd(until), 1);
          return !first.isEmpty() && first.getFirst().id() <= last.id();
        };
    int least = Nights.of(last.mjd());
    int most = least <= tonight && tonight - least <= LIVE_NIGHTS ? tonight : END;
    while (most > least && hasAny.test(least + 1, most)) {
      int until = most;
      int latest = least + Bisection.first(most - least, at -> !hasAny.test(least + 1 + at, until));
      if (hasAny.test(latest - LONGEST_PAUSE, latest - 1)) {
        return latest;
      }
      most = latest - 1;
    }
    return least;
  }
}
