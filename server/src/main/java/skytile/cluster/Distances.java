package skytile.cluster;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import skytile.world.Futures;
import skytile.world.Scheduler;

/**
 * How far each node is from this one. Zones may be racks or continents, so the round trip says
 * which of them share this node's <em>site</em>. A zone lies within one site, and is measured as a
 * whole. Any thread may ask.
 *
 * <p>Load and jitter only ever add to a round trip, so the shortest of the latest counts. A node is
 * near until it is shown to be far. Two nodes may disagree for some seconds, so no answer's
 * correctness may rest on this.
 */
public final class Distances {
  /** A longer round trip leaves the site. */
  private static final Duration WITHIN_SITE = Duration.ofMillis(10);

  private static final int KEPT_TRIPS = 20;

  /** The first trips also make the connection, and load classes. */
  private static final int LEAST_TRIPS = 5;

  private static final int PINGS_A_ROUND = 4;

  /** A zone, or a node that has none. */
  private static final class Place {
    private final Deque<Long> trips = new ArrayDeque<>();
    private int pings;

    /** Zero within the site. It moves only by more than a quarter, so that rankings hold still. */
    private volatile long distanceNanos;

    void add(long tripNanos) {
      trips.add(tripNanos);
      if (trips.size() > KEPT_TRIPS) {
        trips.remove();
      }
      long least = Collections.min(trips);
      if (trips.size() >= LEAST_TRIPS && Math.abs(least - distanceNanos) > distanceNanos / 4) {
        distanceNanos = least > WITHIN_SITE.toNanos() ? least : 0;
      }
    }
  }

  private final Scheduler loop;
  private final Peers peers;
  private final Map<String, Place> places = new TreeMap<>();
  private final Map<Integer, Place> placeOfNode = new ConcurrentHashMap<>();
  private final Set<Integer> pinging = new HashSet<>();
  private int turn;

  Distances(Scheduler loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
  }

  /** Starts to measure. */
  public void start() {
    loop.every(Timeouts.HEARTBEAT, this::pingSome);
  }

  /** Whether the node is this one, or in its site. */
  public boolean isNear(int node) {
    return to(node).isZero();
  }

  /** The round trip to the node's site, or zero for this node's own. */
  public Duration to(int node) {
    Place place = placeOfNode.get(node);
    return Duration.ofNanos(place == null ? 0 : place.distanceNanos);
  }

  /** This site's nodes in their given order, and then the others by their round trips. */
  public List<Integer> nearestFirst(Collection<Integer> nodes) {
    boolean areNear = true;
    for (int node : nodes) {
      areNear &= isNear(node);
    }
    if (areNear) {
      return List.copyOf(nodes);
    }
    Map<Integer, Duration> now = new TreeMap<>();
    nodes.forEach(node -> now.put(node, to(node)));
    return nodes.stream()
        .sorted(Comparator.comparing(node -> now.getOrDefault(node, Duration.ZERO)))
        .toList();
  }

  private void pingSome() {
    List<List<Member>> others =
        peers.known().stream()
            .collect(Collectors.groupingBy(Member::place, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .filter(members -> members.stream().noneMatch(it -> it.id() == peers.self()))
            .toList();
    for (int sent = 0; sent < Math.min(PINGS_A_ROUND, others.size()); sent++) {
      turn = (turn + 1) % others.size();
      pingOneOf(others.get(turn));
    }
  }

  private void pingOneOf(List<Member> members) {
    Place place = places.computeIfAbsent(members.getFirst().place(), _ -> new Place());
    members.forEach(member -> placeOfNode.put(member.id(), place));
    int node = members.get(Math.floorMod(place.pings++, members.size())).id();
    if (pinging.add(node)) {
      long sentNanos = loop.nanoTime();
      // Timed on the network's thread, so that the control thread's queue is no part of the trip.
      CompletableFuture<Long> trip =
          peers
              .call(node, new Peers.Ping(), Timeouts.ANSWER)
              .thenApply(_ -> loop.nanoTime() - sentNanos);
      Futures.listen(
          loop,
          trip,
          nanos -> {
            pinging.remove(node);
            place.add(nanos);
          },
          _ -> pinging.remove(node));
    }
  }
}
