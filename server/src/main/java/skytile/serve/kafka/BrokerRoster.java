package skytile.serve.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.cluster.Timeouts;
import skytile.save.ledger.LedgerStateMachine;
import skytile.serve.kafka.BrokerView.Broker;
import skytile.world.Scheduler;
import skytile.world.Watch;

/**
 * The leader's side of the {@link BrokerView}. Each node keeps one report waiting here, which is
 * answered at the next change, or after a second. A node is live while its reports keep coming. The
 * control thread owns it.
 */
public final class BrokerRoster {
  /**
   * A node's sign of life.
   *
   * @param self it says that it is live if it is fit to serve
   * @param knownView the {@link BrokerNews#viewMark} that it has
   * @param knownOutlook likewise
   */
  public record BrokerReport(Broker self, long knownView, long knownOutlook)
      implements Request<BrokerNews> {}

  /**
   * The answer, after a quorum read, so that a leader that is cut off misleads nobody.
   *
   * @param view empty if the node has it
   * @param outlookMark changes with the topics, the groups and the notices
   */
  public record BrokerNews(Optional<BrokerView> view, long viewMark, long outlookMark) {}

  private record Heard(Broker broker, long atNanos) {}

  private final Scheduler loop;
  private final LedgerStateMachine stateMachine;
  private final Supplier<Optional<BrokerView>> asFollower;
  private final Watch watch;
  private final Map<Integer, Heard> heard = new HashMap<>();
  private BrokerView view;
  private long viewMark;
  private long outlookMark;
  private long term;

  /** The supplier gives the last view that this node was told, from which a new leader starts. */
  public BrokerRoster(
      Scheduler loop,
      Peers peers,
      LedgerStateMachine stateMachine,
      String clusterId,
      Supplier<Optional<BrokerView>> asFollower) {
    this.loop = loop;
    this.stateMachine = stateMachine;
    this.asFollower = asFollower;
    watch = new Watch(loop);
    view = new BrokerView(clusterId, List.of(), peers.self());
    peers.handleOnLoop(BrokerReport.class, this::answer);
    loop.execute(() -> loop.every(Timeouts.HEARTBEAT, this::update));
  }

  private CompletableFuture<BrokerNews> answer(BrokerReport report) {
    if (!stateMachine.leads()) {
      return LedgerStateMachine.notLeading();
    }
    Heard before = heard.put(report.self().id(), new Heard(report.self(), loop.nanoTime()));
    if (before == null || !before.broker().equals(report.self()) || term != stateMachine.term()) {
      update();
    }
    return watch
        .until(
            () -> report.knownView() != viewMark || report.knownOutlook() != outlookMark,
            Timeouts.LATE)
        .thenCompose(_ -> stateMachine.whenCurrent(() -> completedFuture(newsFor(report))));
  }

  private BrokerNews newsFor(BrokerReport report) {
    return new BrokerNews(
        Optional.of(view).filter(_ -> report.knownView() != viewMark), viewMark, outlookMark);
  }

  private void update() {
    if (!stateMachine.leads()) {
      return;
    }
    if (term != stateMachine.term()) {
      term = stateMachine.term();
      asFollower.get().ifPresent(this::inherit);
    }
    var map = stateMachine.ledger().map().orElseThrow();
    List<Broker> brokers = map.members().stream().map(this::brokerOf).toList();
    if (brokers.stream().noneMatch(Broker::isLive)) {
      // Nodes that all fail at one topic still serve the others, unlike one that is silent.
      brokers = brokers.stream().map(it -> it.asLive(!it.trouble().isEmpty())).toList();
    }
    if (brokers.stream().noneMatch(Broker::isLive)) {
      brokers = brokers.stream().map(it -> it.asLive(true)).toList();
    }
    view =
        new BrokerView(
            view.clusterId(), brokers, view.coordinator(), map.has(FeatureLevel.CORRECTIONS));
    viewMark = UUID.nameUUIDFromBytes(view.toString().getBytes(UTF_8)).getMostSignificantBits();
    outlookMark = stateMachine.ledger().outlook().mark();
    watch.signal();
  }

  /** The others are given time to report, or all partitions would move here and back again. */
  private void inherit(BrokerView last) {
    heard.values().removeIf(it -> loop.hasPassed(Timeouts.SILENT, it.atNanos()));
    last.live().stream()
        .filter(it -> it.id() != last.coordinator())
        .forEach(it -> heard.putIfAbsent(it.id(), new Heard(it, loop.nanoTime())));
  }

  private Broker brokerOf(Member member) {
    Heard last = heard.get(member.id());
    if (last == null) {
      return new Broker(member.id(), member.host(), member.port(), false);
    }
    return loop.hasPassed(Timeouts.SILENT, last.atNanos())
        ? last.broker().reporting(false, "")
        : last.broker();
  }
}
