package skytile.cluster;

import static skytile.cluster.Timeouts.ANSWER;
import static skytile.cluster.Timeouts.HEARTBEAT;
import static skytile.cluster.Timeouts.LATE;
import static skytile.cluster.Timeouts.SLOW;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import skytile.world.Futures;
import skytile.world.Network;
import skytile.world.Network.Lane;
import skytile.world.ReadTimes;
import skytile.world.Scheduler;

/**
 * The one table of what this node knows of its peers' health. Any thread may use it. For each peer
 * it holds:
 *
 * <ul>
 *   <li>when it was last <em>heard</em>, by any reply or heartbeat;
 *   <li>whether it is <em>silent</em>: a late answer prompted a ping, and it missed that too;
 *   <li>whether it is <em>slow</em>: it answers pings, but lately kept a call too long;
 *   <li>whether it <em>reads slowly</em>: it lately said so in answer to a ping;
 *   <li>whether it is <em>streaming</em>: it has just said that its disk gives all that it can, or
 *       its cores while this node is about as busy;
 *   <li>whether it is <em>narrow</em>: its replies lately waited for its link;
 *   <li>whether it is <em>unreached</em>: it has not been heard since it fell silent or a call
 *       failed to get there, or a call for live alerts lately hung until its connection broke;
 *   <li>since when it is <em>absent</em>: no leader has had its heartbeat. The leader tells the
 *       voters, so this survives an election.
 * </ul>
 *
 * A wrong guess costs repeated work, and never a wrong answer.
 */
public final class PeerHealth {
  /** How long no leader has had a node's heartbeat. */
  public record Absence(int node, long millis) {}

  /**
   * Two of these make a node silent, which is just after it would have sent a heartbeat. A far node
   * has its round trip on top of each.
   */
  private static final Duration PROBE = HEARTBEAT.multipliedBy(3).dividedBy(5);

  private final Scheduler loop;
  private final Peers peers;
  private final Network network;
  private final Effort effort;
  private final Races races;
  private final Map<Integer, Long> heardNanos = new ConcurrentHashMap<>();
  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();
  private final Set<Integer> unanswered = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> deliveryBrokeNanos = new ConcurrentHashMap<>();
  private final Set<Integer> pinging = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Long> slowSinceNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Long> slowReadsNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Long> absentSinceNanos = new ConcurrentHashMap<>();

  private final Map<Integer, Long> streamingNanos = new ConcurrentHashMap<>();
  private final Map<Integer, Long> diskStreamingNanos = new ConcurrentHashMap<>();
  private volatile ReadTimes ownReads = new ReadTimes(() -> 0);

  PeerHealth(Scheduler loop, Peers peers, Network network) {
    this.network = network;
    this.loop = loop;
    this.peers = peers;
    effort = new Effort(loop);
    races = new Races(loop, this);
  }

  Races races() {
    return races;
  }

  public Effort effort() {
    return effort;
  }

  /** From now on, whoever waits for this node learns if these reads are slow, or streaming. */
  public void disclose(ReadTimes reads) {
    ownReads = reads;
    loop.every(PROBE.dividedBy(2), () -> reads.sample(loop.nanoTime()));
  }

  boolean answer(Peers.Ping ping) {
    return !(ping.asksOfDisk() && ownReads.areSlow())
        && !(ping.asksOfStreaming()
            && (ownReads.isStreaming() || effort.isWorthAwaitingFor(ping.busyPercent())));
  }

  void heard(int node) {
    heardNanos.put(node, loop.nanoTime());
  }

  void answered(int node, Lane lane) {
    heard(node);
    unanswered.remove(node);
    if (lane == Lane.DELIVERY) {
      deliveryBrokeNanos.remove(node);
    }
  }

  /** The network has failed a call. Where large packets are lost, pings still pass. */
  void callFailed(int node, Lane lane, long startNanos) {
    unanswered.add(node);
    if (lane == Lane.DELIVERY
        && loop.hasPassed(Timeouts.SILENT, startNanos)
        && heardNanos.getOrDefault(node, startNanos) - startNanos > 0) {
      deliveryBrokeNanos.put(node, loop.nanoTime());
    }
  }

  Set<Integer> unreached() {
    deliveryBrokeNanos.values().removeIf(nanos -> loop.hasPassed(Timeouts.LOST, nanos));
    Set<Integer> all = new HashSet<>(unanswered);
    all.addAll(deliveryBrokeNanos.keySet());
    return all;
  }

  public boolean heardWithin(int node, Duration duration) {
    Long heard = heardNanos.get(node);
    return node == peers.self() || (heard != null && !loop.hasPassed(duration, heard));
  }

  /** Notes that the node has failed a call that another might have answered. */
  public void wasSlow(int node) {
    slowSinceNanos.put(node, loop.nanoTime());
  }

  public boolean isSlow(int node) {
    Long since = slowSinceNanos.get(node);
    return since != null && !loop.hasPassed(SLOW, since);
  }

  /** On the leader: the node's heartbeat has come. */
  public void reported(int node) {
    heard(node);
    absentSinceNanos.remove(node);
  }

  /** On the leader: just these nodes are absent, since these times unless known to be before. */
  public void missed(Map<Integer, Long> sinceNanos) {
    absentSinceNanos.keySet().retainAll(sinceNanos.keySet());
    sinceNanos.forEach(absentSinceNanos::putIfAbsent);
  }

  public boolean isAbsentFor(int node, Duration duration) {
    Long since = absentSinceNanos.get(node);
    return since != null && loop.hasPassed(duration, since);
  }

  public List<Absence> absences() {
    return absentSinceNanos.entrySet().stream()
        .map(one -> new Absence(one.getKey(), (loop.nanoTime() - one.getValue()) / 1_000_000))
        .sorted(Comparator.comparingInt(Absence::node))
        .toList();
  }

  /** Takes the leader's account of who is absent in place of its own. */
  public void adopt(List<Absence> absences) {
    absentSinceNanos.clear();
    absences.forEach(
        one -> absentSinceNanos.put(one.node(), loop.nanoTime() - one.millis() * 1_000_000));
  }

  public boolean isSilent(int node) {
    return doubt(node) > 1;
  }

  /** A rank for ordering replicas: the lower, the likelier the node is to answer soon. */
  double doubt(int node) {
    if (silent.contains(node)) {
      ping(node);
      return 2;
    }
    return isSlow(node) || readsSlowly(node) ? 1 : 1 - network.width(node);
  }

  /**
   * Runs {@code onDoubt} at most once, if the node turns silent, slow or narrow, or begins to read
   * slowly, before the call ends.
   */
  public void watch(int node, CompletableFuture<?> call, Duration patience, Runnable onDoubt) {
    new Watching(node, call, patience, patience, onDoubt).probe(false);
  }

  /**
   * The same for a call that reads. While the node is streaming it is not slow, unless it takes far
   * longer.
   */
  void watchRead(int node, CompletableFuture<?> call, Duration patience, Runnable onDoubt) {
    new Watching(node, call, patience, patience.plus(Timeouts.LOST), onDoubt).probe(false);
  }

  boolean isNarrow(int node) {
    return network.width(node) < 1;
  }

  private boolean readsSlowly(int node) {
    Long said = slowReadsNanos.get(node);
    return said != null && !loop.hasPassed(SLOW, said);
  }

  private boolean isHampered(int node) {
    return isNarrow(node) || readsSlowly(node);
  }

  private final class Watching {
    private final int node;
    private final CompletableFuture<?> call;
    private final Runnable onDoubt;
    private final boolean wasHampered;
    private final Duration patience;
    private final Duration patienceIfStreaming;
    private Duration waited = Duration.ZERO;

    Watching(
        int node,
        CompletableFuture<?> call,
        Duration patience,
        Duration patienceIfStreaming,
        Runnable onDoubt) {
      this.node = node;
      this.call = call;
      this.patience = patience;
      this.patienceIfStreaming = patienceIfStreaming;
      this.onDoubt = onDoubt;
      wasHampered = isHampered(node);
    }

    void probe(boolean pinged) {
      Duration wait = PROBE.plus(peers.distances().to(node));
      Futures.unlessDone(
          loop,
          wait,
          call,
          () -> {
            if (pinged && !heardWithin(node, wait.multipliedBy(2))) {
              silent.add(node);
              unanswered.add(node);
              onDoubt.run();
            } else if (waited.compareTo(isStreaming(node) ? patienceIfStreaming : patience) > 0) {
              slowUntilDone(node, call);
              onDoubt.run();
            } else if (!wasHampered && isHampered(node)) {
              onDoubt.run();
            } else {
              ping(node);
              waited = waited.plus(wait);
              probe(true);
            }
          });
    }
  }

  private boolean isStreaming(int node) {
    Long said = streamingNanos.get(node);
    return said != null && !loop.hasPassed(LATE, said);
  }

  boolean hasStreamed(int node) {
    Long said = streamingNanos.get(node);
    return said != null && !loop.hasPassed(SLOW, said);
  }

  boolean hasDiskStreamed(int node) {
    Long said = diskStreamingNanos.get(node);
    return said != null && !loop.hasPassed(ANSWER, said);
  }

  /** An asker that calls itself idle is not told of the node's cores. */
  private void askOfDiskAlone(int node) {
    Futures.listen(
        peers.call(node, new Peers.Ping(false, /* asksOfStreaming= */ true, 0), ANSWER),
        isAtRest -> {
          if (!isAtRest) {
            diskStreamingNanos.put(node, loop.nanoTime());
          }
        },
        _ -> {});
  }

  private void slowUntilDone(int node, CompletableFuture<?> call) {
    wasSlow(node);
    Futures.unlessDone(loop, LATE, call, () -> slowUntilDone(node, call));
  }

  void ping(int node) {
    if (pinging.add(node)) {
      Futures.listen(
          peers.call(node, new Peers.Ping(/* asksOfDisk= */ true, false, 0), ANSWER),
          readsWell -> {
            if (!readsWell) {
              slowReadsNanos.put(node, loop.nanoTime());
            }
            silent.remove(node);
            pinging.remove(node);
          },
          _ -> loop.schedule(PROBE, () -> pinging.remove(node)));
      Futures.listen(
          peers.call(
              node, new Peers.Ping(false, /* asksOfStreaming= */ true, effort.percent()), ANSWER),
          isAtRest -> {
            if (!isAtRest) {
              streamingNanos.put(node, loop.nanoTime());
              askOfDiskAlone(node);
            }
          },
          _ -> {});
    }
  }
}
