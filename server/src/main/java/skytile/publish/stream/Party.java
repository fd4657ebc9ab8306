package skytile.publish.stream;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import skytile.cluster.Requester;
import skytile.exposure.ExposureRecord;
import skytile.filter.Filter;
import skytile.limit.Origin;
import skytile.owner.StreamPart;
import skytile.publish.range.StreamRange;
import skytile.publish.sheet.Sheets;
import skytile.publish.stream.Convoy.Seat;
import skytile.sky.Cone;
import skytile.world.SharedPool;

/**
 * What the members of a convoy want together, at one step. It reaches their filters only through
 * their seats, and so keeps none alive.
 *
 * @param range that of the member who goes furthest
 * @param isLive whether any member is
 * @param isReplay whether all are
 * @param patch the {@linkplain OpenStream#patch patch} of a member who travels alone
 */
record Party(
    List<Seat> seats,
    StreamRange range,
    StreamPart part,
    List<Long> patch,
    Origin origin,
    boolean isFiltered,
    boolean isCostly,
    boolean isLive,
    boolean isReplay) {
  /**
   * A larger live party is taken to want every field, since asking would cost more than it saves.
   */
  private static final int MOST_ASKED = 16;

  /** Null if all have left. */
  static @Nullable Party of(List<Seat> seats, Scopes scopes) {
    PickQueue furthest = null;
    boolean isLive = false;
    boolean isReplay = true;
    for (Seat seat : seats) {
      PickQueue member = seat.queue;
      if (member != null) {
        OpenStream stream = member.stream();
        isLive = isLive || stream.isLive();
        isReplay = isReplay && stream.isReplay();
        if (furthest == null || stream.start().until() > furthest.stream().start().until()) {
          furthest = member;
        }
        if (isLive && stream.start().until() == Long.MAX_VALUE) {
          break;
        }
      }
    }
    return furthest == null
        ? null
        : new Party(
            List.copyOf(seats),
            furthest.stream().start(),
            scopes.inSurvey(furthest.stream().selection().share()),
            seats.size() == 1 ? furthest.stream().patch() : List.of(),
            furthest.stream().origin(),
            furthest.filter() != null,
            furthest.filter() != null && furthest.indexed() == null,
            isLive,
            isReplay);
  }

  /**
   * No member's client can use up the share of a convoy of several. One filter may be broad, so
   * convoys with just one have a limited share. That of most of the node's streams goes first.
   */
  Executor senders(Streams streams) {
    SharedPool pool = streams.senders(isLive && !isCostly);
    if (seats.size() == 1) {
      return pool.shareOf(origin);
    }
    if (isFiltered && !hasSeveralFilters()) {
      return pool.shareOf(Convoy.class);
    }
    return isLive && 2 * seats.size() > streams.openStreams() ? pool.first() : pool.forMany();
  }

  boolean hasSeveralFilters() {
    return seats.stream()
            .map(seat -> seat.queue)
            .filter(Objects::nonNull)
            .map(member -> Optional.ofNullable(member.indexed()))
            .distinct()
            .limit(2)
            .count()
        > 1;
  }

  Sheets.Asker asker(Requester convoy) {
    return new Sheets.Asker(convoy, origin, isLive, isReplay);
  }

  /** That of its members now, which may have changed since they boarded. */
  Object company() {
    for (Seat seat : seats) {
      PickQueue member = seat.queue;
      if (member != null) {
        return member.company(seats.size() == 1);
      }
    }
    return new Object();
  }

  /** The name of the screen that all members have, if there is one. */
  Optional<String> screen() {
    String common = null;
    for (Seat seat : seats) {
      PickQueue member = seat.queue;
      if (member != null) {
        String own = member.stream().screen().orElse(null);
        if (own == null || (common != null && !common.equals(own))) {
          return Optional.empty();
        }
        common = own;
      }
    }
    return Optional.ofNullable(common).filter(_ -> !isLive);
  }

  /** The least {@linkplain Recovery#slackNanos slack} of any member, if they lag so much. */
  long slackNanos(Duration lag, long nowNanos) {
    return seats.stream()
        .map(seat -> seat.queue)
        .filter(Objects::nonNull)
        .mapToLong(member -> member.stream().recovery().slackNanos(lag.toNanos(), nowNanos))
        .min()
        .orElse(0);
  }

  boolean isHungry() {
    for (Seat seat : seats) {
      PickQueue member = seat.queue;
      if (member != null && member.isHungry()) {
        return true;
      }
    }
    return false;
  }

  /** An empty exposure's footprint is a point, which can take a search of a whole watchlist. */
  boolean reaches(ExposureRecord exposure) {
    if (!isFiltered || exposure.detections() == 0) {
      return !isFiltered;
    }
    Cone field = exposure.footprint().cone();
    return anyFilter(filter -> (isLive || filter.mayPass(exposure)) && filter.reaches(field));
  }

  /** False only if no member wants an alert of a field. */
  boolean reaches(Cone field) {
    return anyFilter(filter -> filter.reaches(field));
  }

  private boolean anyFilter(Predicate<Filter> wants) {
    if (!isFiltered || (isLive && seats.size() > MOST_ASKED)) {
      return true;
    }
    for (Seat seat : seats) {
      PickQueue member = seat.queue;
      Filter filter = member == null ? null : member.filter();
      if (filter != null && wants.test(filter)) {
        return true;
      }
    }
    return false;
  }
}
