package skytile.publish.kafka;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.cluster.Request;
import skytile.publish.kafka.PositionCopies.KafkaPositions;
import skytile.save.access.LedgerClient;

/** Spreads the {@link PositionCopies} from the leader to every node, and onto its disk. */
public final class CopyExchange {
  private static final Logger LOG = LoggerFactory.getLogger(CopyExchange.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Asks for a node's copies. */
  public record GetKafkaPositions() implements Request.Query<KafkaPositions> {}

  private final PositionCopies copies;
  private final Peers peers;
  private final LedgerClient ledger;

  /** Made once a period, since the network's threads answer with it. */
  private volatile KafkaPositions answer = new KafkaPositions(List.of());

  CopyExchange(PositionCopies copies, Peers peers, LedgerClient ledger) {
    this.copies = copies;
    this.peers = peers;
    this.ledger = ledger;
  }

  void start() {
    peers.handle(GetKafkaPositions.class, _ -> CompletableFuture.completedFuture(answer));
    Thread.ofPlatform().name("kafka-copies").daemon().start(this::run);
  }

  /** Hears every node that answers in time, since this one may have been away. */
  void askAll() {
    ask(_ -> true);
  }

  /** A disk that fails is for other parts of the node to report. */
  void save() {
    try {
      copies.save();
    } catch (UncheckedIOException failure) {
      LOG.debug("the copy of Kafka's positions is not saved", failure);
    }
  }

  private void run() {
    while (true) {
      save();
      answer = copies.told();
      LockSupport.parkNanos(PERIOD.toNanos());
      ask(node -> node == ledger.lastLeader());
    }
  }

  private void ask(IntPredicate nodes) {
    ledger.map().stream()
        .flatMap(map -> map.members().stream())
        .map(Member::id)
        .filter(node -> node != peers.self() && nodes.test(node))
        .map(node -> peers.call(node, new GetKafkaPositions(), PERIOD))
        .toList()
        .forEach(
            told -> copies.hear(told.exceptionally(_ -> new KafkaPositions(List.of())).join()));
  }
}
