package skytile.telescope;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import skytile.table.ExposureStamp;
import skytile.table.Mapping;
import skytile.telescope.Deliveries.Delivery;
import skytile.telescope.Numbering.Step;

/**
 * Looks in a watched folder's other arrivals for more rows of an exposure, new or saved, and for
 * the exposure before it.
 */
record OtherParts(Deliveries deliveries, EntryQueue entries, Mapping mapping, Finisher finisher) {
  interface Finisher {
    Readiness.Finished of(Arrival arrival) throws Hold, IOException;
  }

  /** To read them all would take too long in a backlog, so it tries the next and its namesakes. */
  void checkNoneWaits(Arrival arrival, Delivery delivery, Inbox inbox) throws Hold, IOException {
    Set<Arrival> suspects = new LinkedHashSet<>(inbox.namesakesOf(arrival.name()));
    Optional<Arrival> next = inbox.after(arrival);
    if (next.isPresent() && continuesIn(next.get(), delivery.plan.fresh())) {
      suspects.add(next.get());
    }
    for (Arrival other : suspects) {
      Optional<Staged> read = deliveries.glimpse(other);
      if (read.isPresent()) {
        try (Staged rest = read.get()) {
          checkHasNoMore(arrival, delivery, other, rest);
        }
      }
    }
  }

  private boolean continuesIn(Arrival next, List<Step> fresh) throws IOException {
    return FirstRow.of(next.tablesAndMissing(), mapping.ignoringRemarks())
        .filter(first -> fresh.stream().anyMatch(it -> it.group().isOfTheSameVisit(first)))
        .isPresent();
  }

  /**
   * Throws if a part of a saved exposure has come late, since the head may then be a part too. Such
   * a beta_7 sorts behind alpha_8, and would never have its turn in a backlog.
   */
  boolean loggedALateCopy(Arrival head, Inbox inbox)
      throws Hold, IOException, InterruptedException {
    List<Arrival> suspects = new ArrayList<>(inbox.namesakesOf(inbox.lastSent()));
    inbox.unsent().stream()
        .filter(it -> deliveries.differing.contains(it.name()))
        .forEach(suspects::add);
    for (Arrival other : suspects) {
      Optional<Delivery> read = other.equals(head) ? Optional.empty() : readIfFinished(other);
      if (read.isPresent()) {
        try (Delivery delivery = read.get()) {
          if (!delivery.isNew()) {
            delivery.send(Optional.empty());
            return true;
          }
        }
      }
    }
    return false;
  }

  /**
   * The r_0008 for which g_0009 waits sorts behind it, and would never have its turn. Its time must
   * agree, since each band may have a counter of its own.
   */
  boolean putAnEarlierOneFirst(Arrival head, Numbering plan, Inbox inbox) throws IOException {
    ExposureStamp own = plan.fresh().getFirst().group().stamp;
    if (own.id() != ExposureStamp.NO_ID) {
      return false;
    }
    for (Arrival other : inbox.awaitedBy(head)) {
      Optional<Staged> read =
          entries.mayBePutFirst(other) ? deliveries.glimpse(other) : Optional.empty();
      if (read.isPresent()) {
        try (Staged staged = read.get()) {
          if (staged.groups().stream().anyMatch(it -> it.stamp.mjd() <= own.mjd())) {
            entries.putFirst(other);
            return true;
          }
        }
      }
    }
    return false;
  }

  private Optional<Delivery> readIfFinished(Arrival arrival)
      throws IOException, InterruptedException {
    try {
      return entries.hasDetections(arrival) && !entries.isWhatWasSent(arrival)
          ? Optional.of(deliveries.readToCompare(arrival, finisher.of(arrival).parcel()))
          : Optional.empty();
    } catch (Hold reportedAtItsTurn) {
      return Optional.empty();
    }
  }

  private static void checkHasNoMore(Arrival arrival, Delivery delivery, Arrival other, Staged rest)
      throws Hold, IOException {
    Map<Object, Step> fresh = new HashMap<>();
    delivery.plan.fresh().forEach(it -> fresh.put(SpooledExposure.keyOf(it.group().stamp), it));
    for (SpooledExposure each : rest.groups()) {
      Step own =
          fresh.getOrDefault(SpooledExposure.keyOf(each.stamp), delivery.plan.fresh().getLast());
      if (each.isOfTheSameVisit(own.group().stamp)
          && each.detections > 0
          && !Arrays.equals(
              SavedRows.of(rest.exposure(each, own.id())),
              SavedRows.of(delivery.staged.exposure(own.group(), own.id())))) {
        delivery.learnFromParts(other.tablesAndMissing());
        throw Hold.waiting(
            arrival,
            each.chips.intersects(own.group().chips)
                ? "%s holds other rows of %s; put all its files into one subfolder, and seal that. If one replaces the other, add %s to the old one's name"
                    .formatted(other.name(), own.group().stamp, FileNames.SKIP)
                : "%s holds other chips of %s; put all its files into one subfolder"
                    .formatted(other.name(), own.group().stamp));
      }
    }
  }
}
