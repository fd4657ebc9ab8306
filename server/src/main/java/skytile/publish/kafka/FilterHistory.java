package skytile.publish.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The filters that have chosen a topic's alerts. So whatever part of the topic is compared or sent
 * again, it is owed just what it was owed at first. Its fields are a stored format.
 *
 * @param eras oldest first. Before the first the topic had not begun, or its filter is not known
 */
record FilterHistory(List<Era> eras) {
  /** Every position holds the history, so the oldest eras are forgotten past either limit. */
  static final int MAX_ERAS = 64;

  static final int MAX_CHARACTERS = 64 << 10;

  /**
   * The time of one filter, which lasts until the next one's start.
   *
   * @param condition empty for all alerts
   * @param isMixed some partitions have the earlier filter's alerts in its place
   */
  record Era(Place start, String condition, boolean isMixed) {}

  /**
   * What is left of an era.
   *
   * @param isKnown false in a mixed era, and before the first, whose condition then stands in
   * @param end empty in the last era
   */
  record Stretch(String condition, boolean isKnown, Optional<Place> end, Topic.Reading reading) {
    Stretch upTo(Place place, Topic.Reading by) {
      return new Stretch(
          condition, isKnown, Optional.of(end.filter(place::isPast).orElse(place)), by);
    }
  }

  static FilterHistory from(long exposureId, String condition) {
    return new FilterHistory(
        List.of(new Era(Place.afterExposure(exposureId - 1), condition, false)));
  }

  /** With a filter that applies from this place on, or in place of a last one that begins there. */
  FilterHistory then(Place start, String condition) {
    Place begins = start.isPast(lastStart()) ? start : lastStart();
    return endingWith(new Era(begins, condition, false));
  }

  boolean hasACondition() {
    return characters(eras) > 0;
  }

  Place lastStart() {
    return eras.getLast().start();
  }

  /** The place from which it tells just which alerts were chosen. */
  Place exactFrom() {
    return eras.reversed().stream()
        .takeWhile(era -> !era.isMixed())
        .map(Era::start)
        .min(Place.ORDER)
        .orElse(lastStart());
  }

  /** With this era in place of all from its start on. */
  FilterHistory endingWith(Era last) {
    List<Era> next = new ArrayList<>(eras);
    next.removeIf(era -> !last.start().isPast(era.start()));
    next.add(last);
    while (next.size() > MAX_ERAS || (next.size() > 1 && characters(next) > MAX_CHARACTERS)) {
      next.removeFirst();
    }
    return new FilterHistory(List.copyOf(next));
  }

  /** Without what it says of the time before this place. */
  FilterHistory since(Place place) {
    List<Era> next = new ArrayList<>(eras);
    if (next.removeIf(era -> !era.start().isPast(place))) {
      next.addFirst(new Era(place, at(place).condition(), !at(place).isKnown()));
    }
    return new FilterHistory(List.copyOf(next));
  }

  Stretch at(Place place) {
    int begun = (int) eras.stream().filter(era -> !era.start().isPast(place)).count();
    return new Stretch(
        eras.get(Math.max(0, begun - 1)).condition(),
        begun > 0 && !eras.get(begun - 1).isMixed(),
        eras.stream().skip(begun).findFirst().map(Era::start),
        Topic.Reading.TODAYS);
  }

  private static int characters(List<Era> eras) {
    return eras.stream().mapToInt(era -> era.condition().length()).sum();
  }
}
