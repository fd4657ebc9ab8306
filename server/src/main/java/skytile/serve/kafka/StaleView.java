package skytile.serve.kafka;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import skytile.cluster.Timeouts;

/**
 * Makes one connection's client read the view again after a node has left it. Otherwise the client
 * would wait for a frozen node until its own timeout: a minute in librdkafka, and five in
 * kafka-python. The protocol lets a node tell nothing unasked, so it fails a request.
 */
final class StaleView {
  /** A client may have read the view this long before it connects, as while its group forms. */
  private static final Duration READ_BEFORE = Duration.ofMinutes(1);

  /** By now kafka-python has given up a silent coordinator, and has found the next. */
  static final Duration HANG_UP_AFTER = Timeouts.LOST;

  private final Departures departures;
  private final long openedNanos;
  private long refusedNanos;
  private boolean isKafkaPython = true;

  StaleView(Departures departures) {
    this.departures = departures;
    openedNanos = departures.nowNanos();
    refusedNanos = openedNanos - READ_BEFORE.toNanos();
  }

  /**
   * Whether this fetch must be told of a change of leader. That happens twice, since at first the
   * client may ask a node that has yet to hear the news. It stays due for a {@link Bystander}, who
   * may yet be given a partition that has moved.
   */
  boolean refusesFetch(BooleanSupplier isBystander) {
    boolean isDue =
        departures.hasComeSince(Duration.ZERO, refusedNanos)
            || departures.hasComeSince(Timeouts.ANSWER, refusedNanos);
    if (!isDue || (isKafkaPython && isBystander.getAsBoolean())) {
      return false;
    }
    refusedNanos = departures.nowNanos();
    return true;
  }

  /**
   * Only kafka-python leaves this out. The others would answer a closed connection by asking the
   * frozen node, and kcat ends if all of its connections are closed.
   */
  void askedForVersions() {
    isKafkaPython = false;
  }

  boolean isKafkaPython() {
    return isKafkaPython;
  }

  /**
   * Asked at a heartbeat, and while the connection is quiet. kafka-python may be waiting for the
   * lost node alone, and so have no fetch here to refuse.
   */
  boolean hangsUp(BooleanSupplier isBystander) {
    return isKafkaPython
        && departures.hasComeSince(HANG_UP_AFTER, openedNanos)
        && !isBystander.getAsBoolean();
  }
}
