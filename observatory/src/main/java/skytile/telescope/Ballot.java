package skytile.telescope;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import skytile.table.ExposureStamp;

/**
 * The times and bands of a watcher's sound chips of one exposure. Where they differ, most of these
 * may be the few of the whole camera, so the cluster has a say in which are sent.
 */
record Ballot(Map<ExposureManifest, ExposureStamp> stamps) {
  /** The largest group of an exposure's chips at the leader, which may be this watcher's own. */
  record Leading(ExposureStamp stamp, int chips) {}

  /** Only these, unless none is left. */
  Ballot narrowedTo(BiPredicate<ExposureManifest, ExposureStamp> which) {
    Map<ExposureManifest, ExposureStamp> some = new LinkedHashMap<>(stamps);
    some.entrySet().removeIf(it -> !which.test(it.getKey(), it.getValue()));
    return some.isEmpty() ? this : new Ballot(some);
  }

  /** That of the earliest chip of the group that is to go. */
  Optional<ExposureStamp> winner(Optional<Leading> leading) {
    int own = largest().map(this::chipsFrom).orElse(0);
    return leading
        .filter(it -> it.chips >= own)
        .map(it -> narrowedTo((_, one) -> follows(one, it.stamp) || follows(it.stamp, one)))
        .orElse(this)
        .largest();
  }

  /** How many chips the largest of the groups has that do not go with this one. */
  int largestBeside(ExposureStamp winner) {
    Map<ExposureManifest, ExposureStamp> others = new LinkedHashMap<>(stamps);
    others.values().removeIf(it -> follows(it, winner));
    Ballot rest = new Ballot(others);
    return rest.largest().map(rest::chipsFrom).orElse(0);
  }

  private Optional<ExposureStamp> largest() {
    return stamps.values().stream()
        .reduce((one, other) -> chipsFrom(other) > chipsFrom(one) ? other : one);
  }

  private int chipsFrom(ExposureStamp earliest) {
    return stamps.entrySet().stream()
        .filter(it -> follows(it.getValue(), earliest))
        .mapToInt(it -> it.getKey().chips().size())
        .sum();
  }

  /** Whether it can be of an exposure that has this for its earliest chip. */
  static boolean follows(ExposureStamp one, ExposureStamp earliest) {
    double days = one.mjd() - earliest.mjd();
    return one.band() == earliest.band() && days >= 0 && days <= SpooledExposure.SAME_TIME_DAYS;
  }
}
