package skytile.publish.range;

import java.util.Optional;
import skytile.exposure.Ids;
import skytile.filter.Filter;
import skytile.owner.StreamPart;

/**
 * Which alerts a subscriber wants.
 *
 * @param history false for light alerts
 */
public record Selection(Bounds bounds, StreamPart share, Optional<Filter> filter, boolean history) {
  /**
   * Which exposures a stream covers: those within all the bounds that are given. With no start, it
   * begins after the last published exposure.
   *
   * @param after an alert's id
   * @param digest of the history that the subscriber has read so far
   * @param timeline in which it has read, as it names that
   * @param until {@code Long.MAX_VALUE} for no end
   * @param untilMjd infinite for no end
   * @param follow false to end, at the latest, with what is published when the stream opens
   */
  public record Bounds(
      Optional<Long> from,
      Optional<Double> fromMjd,
      Optional<Long> after,
      Optional<ResumeDigest> digest,
      Optional<String> timeline,
      long until,
      double untilMjd,
      boolean follow) {
    /** For a reader that names no timeline. */
    public Bounds(
        Optional<Long> from,
        Optional<Double> fromMjd,
        Optional<Long> after,
        Optional<ResumeDigest> digest,
        long until,
        double untilMjd,
        boolean follow) {
      this(from, fromMjd, after, digest, Optional.empty(), until, untilMjd, follow);
    }

    public static Bounds between(long from, long until) {
      return of(from, Optional.empty(), until);
    }

    public static Bounds after(long alertId) {
      return of(Ids.exposureOf(alertId), Optional.of(alertId), Long.MAX_VALUE);
    }

    /** With {@code after} reduced to its exposure, so that streams that resume in one are equal. */
    public Bounds byExposure() {
      Optional<Long> first = after.map(alertId -> Ids.alertId(Ids.exposureOf(alertId), 0));
      return new Bounds(from, fromMjd, first, digest, timeline, until, untilMjd, follow);
    }

    /** The exposure before which it does not start; empty if it starts with the next to come. */
    public Optional<Long> earliest() {
      return from.isEmpty() && fromMjd.isEmpty() && after.isEmpty()
          ? Optional.empty()
          : Optional.of(Math.max(from.orElse(0L), after.map(Ids::exposureOf).orElse(0L)));
    }

    private static Bounds of(long from, Optional<Long> after, long until) {
      return new Bounds(
          Optional.of(from),
          Optional.empty(),
          after,
          Optional.empty(),
          until,
          Double.POSITIVE_INFINITY,
          true);
    }
  }
}
