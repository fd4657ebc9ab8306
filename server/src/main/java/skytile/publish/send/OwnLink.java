package skytile.publish.send;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.ClusterMap;
import skytile.cluster.LinkTrials;
import skytile.cluster.Peers;
import skytile.cluster.Timeouts;
import skytile.limit.Origin;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * Sends away the readers that this node's own link makes late. Any thread may use it.
 *
 * <p>A full path looks the same whichever end is narrow, and a slow reader must not be cut. So the
 * node offers twice such a reader's rate to two peers in turn. Only if neither takes it, while one
 * of them gets it to the other, is the fault here, and another node a cure.
 *
 * <p>Likewise inwards, if the node itself is late while its peers' replies trickle.
 */
public final class OwnLink {
  private static final Logger LOG = LoggerFactory.getLogger(OwnLink.class);

  /** Between trials. It is also how long those who are cut are refused, so that they move on. */
  private static final Duration REST = Timeouts.LOST;

  /** A reader that takes less a second has stopped, or will find its node silent. */
  private static final int LEAST_RATE = 1024;

  private static final int MARGIN = 2;

  /** A stream that is late because its path is full, and the bytes that it gets a second. */
  record Starved(long rate, StreamSocket socket) {}

  private enum Way {
    OUT,
    IN
  }

  private final Scheduler loop;
  private final Supplier<Optional<ClusterMap>> map;
  private final LinkTrials trials;
  private final Set<Way> resting = EnumSet.noneOf(Way.class);
  private final Map<Way, Predicate<Origin>> refused = new ConcurrentHashMap<>();

  public OwnLink(Scheduler loop, Peers peers, Supplier<Optional<ClusterMap>> map) {
    this.loop = loop;
    this.map = map;
    trials = peers.linkTrials();
  }

  /** Throws {@link Unavailable} for a while after it has sent readers away. */
  void requireRoom(Origin client) {
    if (refused.values().stream().anyMatch(it -> it.test(client))) {
      throw new Unavailable("this node's link is slow or full; try another");
    }
  }

  /** The late ones are those that wait for the node itself. */
  void consider(List<Starved> readers, List<StreamSocket> late) {
    if (readers.stream().anyMatch(it -> it.rate >= LEAST_RATE)) {
      long rate = readers.stream().mapToLong(Starved::rate).max().orElseThrow();
      int bytes = (int) Math.min(MARGIN * inATrial(rate), LinkTrials.MOST_BYTES);
      loop.execute(
          () -> judge(Way.OUT, known -> trials.shortfall(known, bytes), got -> held(readers, got)));
    }
    if (!late.isEmpty()) {
      loop.execute(
          () ->
              judge(
                  Way.IN,
                  known -> trials.inwardShortfall(known, LinkTrials.MOST_BYTES),
                  _ -> late));
    }
  }

  private void judge(
      Way way,
      Function<ClusterMap, CompletableFuture<Optional<Integer>>> trial,
      IntFunction<List<StreamSocket>> victims) {
    Optional<ClusterMap> known = map.get();
    if (resting.contains(way) || known.isEmpty()) {
      return;
    }
    var verdict = trial.apply(known.get());
    Futures.listen(
        loop, verdict, got -> got.ifPresent(it -> sendAway(way, victims.apply(it), it)), _ -> {});
    if (!verdict.isDone()) {
      resting.add(way);
      Futures.whenDone(verdict, () -> loop.schedule(REST, () -> wake(way)));
    }
  }

  /** A reader that takes far less than a peer did is slow by itself, and stays. */
  private static List<StreamSocket> held(List<Starved> readers, int peersBytes) {
    return readers.stream()
        .filter(it -> it.rate >= LEAST_RATE)
        .filter(it -> 2 * MARGIN * inATrial(it.rate) >= peersBytes)
        .map(Starved::socket)
        .toList();
  }

  private void sendAway(Way way, List<StreamSocket> readers, int peersBytes) {
    if (!readers.isEmpty()) {
      LOG.warn(
          "this node's link to its peers carries only {} kB/s, so {} late streams are cut, to"
              + " resume elsewhere",
          peersBytes / LinkTrials.TIME.toMillis(),
          readers.size());
      // All readers' alerts come in from the peers, but others may have a wider path out.
      Set<Origin> cut = readers.stream().map(StreamSocket::origin).collect(Collectors.toSet());
      refused.put(way, client -> way == Way.IN || cut.contains(client));
      readers.forEach(StreamSocket::abort);
    }
  }

  private void wake(Way way) {
    resting.remove(way);
    refused.remove(way);
  }

  private static long inATrial(long rate) {
    return rate * LinkTrials.TIME.toSeconds();
  }
}
