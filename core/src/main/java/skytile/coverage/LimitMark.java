package skytile.coverage;

import org.jspecify.annotations.Nullable;
import skytile.exposure.Withdrawals;

/**
 * The last limit of an object's alert in some exposure. It settles every visit with a lower id and
 * no later time: none of those is a better limit, for this alert or any after it, since a
 * withdrawal only takes limits away.
 */
public record LimitMark(long exposureId, double mjd, @Nullable UpperLimit limit) {
  /** Whether its limit is still the best of the settled visits for another alert. */
  boolean holdsFor(long laterId, double laterMjd, Withdrawals withdrawals) {
    return exposureId <= laterId
        && (limit == null
            || (limit.mjd() <= laterMjd
                && !withdrawals.touchesAnew(limit.exposureId(), exposureId, laterId)));
  }

  /** The later of its limit and another. */
  @Nullable UpperLimit latestWith(@Nullable UpperLimit other) {
    if (limit == null || other == null) {
      return limit == null ? other : limit;
    }
    boolean isLater =
        other.mjd() == limit.mjd()
            ? other.exposureId() > limit.exposureId()
            : other.mjd() > limit.mjd();
    return isLater ? other : limit;
  }
}
