package skytile.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.math.NumberUtils;
import skytile.world.BadInput;

/**
 * A position, and the exposures before it that a range of time has left out. Exposures come by id,
 * and their times may be out of order. So a range can pass one that is only too late for it, which
 * the next range must hand out first.
 */
final class Bookmark {
  private static final String LATE = "late";
  private static final double LATEST_MJD = 1e6;

  /** A stream's start: {@code from} an exposure, or {@code after} an alert. */
  private record Place(String name, long value) {
    static Place of(StreamPosition position) {
      Map<String, String> start = position.resumption();
      String name = start.containsKey("after") ? "after" : "from";
      return new Place(name, Long.parseLong(start.getOrDefault(name, "1")));
    }

    long completeThrough() {
      return (name.equals("after") ? value >>> 28 : value) - 1;
    }
  }

  /** From its start to the next one's, or the position, all later times have been left out. */
  private record Stretch(Place start, double untilMjd) {
    static Stretch parse(String text) {
      BadInput.require(
          text.matches("(from|after):[0-9]{1,19}:[0-9]+\\.[0-9]+(E-?[0-9]+)?"),
          "late '" + text + "' is not one that a position gave");
      String[] parts = text.split(":", -1);
      return new Stretch(
          new Place(parts[0], Long.parseLong(parts[1])), Double.parseDouble(parts[2]));
    }

    String text() {
      return start.name() + ":" + start.value() + ":" + untilMjd;
    }
  }

  private final Map<String, String> parameters;
  private final double untilMjd;
  private final boolean cameWithStretches;
  private final StreamPosition rest;
  private final List<Stretch> stretches = new ArrayList<>();

  /** Where the rest begins. A live stream learns that from its first answer. */
  private Optional<Place> begun;

  /** The index of the first stretch that has not been read to this range's end. */
  private int owed;

  /** In that stretch, while there is one. */
  private Optional<StreamPosition> catchingUp = Optional.empty();

  Bookmark(Subscription subscription) {
    parameters = new TreeMap<>(subscription.parameters());
    cameWithStretches = parameters.containsKey(LATE);
    for (String text : parameters.getOrDefault(LATE, "").split(",", -1)) {
      if (!text.isEmpty()) {
        stretches.add(Stretch.parse(text));
      }
    }
    parameters.remove(LATE);
    untilMjd = NumberUtils.toDouble(parameters.get("untilMjd"), Double.POSITIVE_INFINITY);
    rest = new StreamPosition(parameters);
    boolean isLive =
        List.of("from", "after", "fromMjd").stream().noneMatch(parameters::containsKey);
    begun = isLive ? Optional.empty() : Optional.of(Place.of(rest));
    findOwed();
  }

  /** That of the request which is to be read now. */
  StreamPosition current() {
    return catchingUp.orElse(rest);
  }

  void startsAt(long exposureId) {
    current().startsAt(exposureId);
    begun = begun.or(() -> Optional.of(Place.of(rest)));
  }

  /** Moves on to the next request, if one that was catching up has just read all its stretch. */
  boolean turns() {
    if (catchingUp.filter(it -> it.isAtEnd() && it.until() >= endOf(owed)).isEmpty()) {
      return false;
    }
    stretches.set(owed, new Stretch(stretches.get(owed).start(), untilMjd));
    findOwed();
    return true;
  }

  /** The parameters with which another subscription goes on. */
  Map<String, String> resumption() {
    List<Stretch> now = new ArrayList<>(stretches);
    if (catchingUp.isPresent()) {
      Stretch old = now.get(owed);
      Place reached = Place.of(catchingUp.get());
      now.set(owed, new Stretch(old.start(), untilMjd));
      if (reached.completeThrough() < endOf(owed)) {
        now.add(owed + 1, new Stretch(reached, old.untilMjd()));
      }
    } else {
      begun.ifPresent(start -> now.add(new Stretch(start, untilMjd)));
    }
    Map<String, String> all = new TreeMap<>(rest.resumption());
    String late = joined(now).stream().map(Stretch::text).collect(Collectors.joining(","));
    if (cameWithStretches || (!all.isEmpty() && !late.isEmpty())) {
      all.put(LATE, late);
    }
    return all;
  }

  private void findOwed() {
    catchingUp = Optional.empty();
    for (; owed < stretches.size(); owed++) {
      Stretch stretch = stretches.get(owed);
      if (stretch.untilMjd() < untilMjd) {
        if (stretch.start().completeThrough() < endOf(owed)) {
          catchingUp = Optional.of(laterTimesOf(stretch, endOf(owed)));
          return;
        }
        stretches.set(owed, new Stretch(stretch.start(), untilMjd));
      }
    }
  }

  private StreamPosition laterTimesOf(Stretch stretch, long end) {
    Map<String, String> query = new TreeMap<>(parameters);
    query.keySet().removeAll(List.of("from", "after"));
    query.put(stretch.start().name(), Long.toString(stretch.start().value()));
    double later = Math.min(Math.nextUp(stretch.untilMjd()), LATEST_MJD);
    double fromMjd = Math.max(later, NumberUtils.toDouble(query.get("fromMjd")));
    query.put("fromMjd", Double.toString(fromMjd));
    query.put("until", Long.toString(Math.min(end, rest.until())));
    return new StreamPosition(query);
  }

  /** The last exposure of a stretch. */
  private long endOf(int index) {
    Place next = index + 1 < stretches.size() ? stretches.get(index + 1).start() : Place.of(rest);
    return next.completeThrough();
  }

  /** Leaves out those that say nothing. */
  private static List<Stretch> joined(List<Stretch> all) {
    SequencedMap<Place, Stretch> filled = new LinkedHashMap<>();
    all.forEach(stretch -> filled.put(stretch.start(), stretch));
    List<Stretch> joined = new ArrayList<>();
    double last = Double.POSITIVE_INFINITY;
    for (Stretch stretch : filled.values()) {
      if (stretch.untilMjd() < last) {
        joined.add(stretch);
        last = stretch.untilMjd();
      }
    }
    return joined;
  }
}
