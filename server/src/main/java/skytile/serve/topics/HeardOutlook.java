package skytile.serve.topics;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.cluster.Timeouts;
import skytile.exposure.Column;
import skytile.publish.topic.FutureWaits;
import skytile.save.access.DatedOutlook;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.EarlierLoss;
import skytile.save.ledger.Outlook;
import skytile.serve.http.Call;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * Reads the survey's {@link Outlook} whenever that has changed, and hands it to a listener. One
 * virtual thread does both, so the listener may block, and never gets an older one after a newer.
 */
final class HeardOutlook {
  private static final Logger LOG = LoggerFactory.getLogger(HeardOutlook.class);

  private final LedgerClient ledger;
  private volatile long mark = Outlook.WHOLE;

  /** A mirror can learn them from its rows, before the notice that changes the mark. */
  private List<Column> columns = List.of();

  /** They are no part of the mark, and a mirror hears of them without a timeline. */
  private volatile List<EarlierLoss> losses = List.of();

  private String lastFailure = "";

  /** Is done once somebody waits for the next read. */
  private CompletableFuture<Void> wanted = new CompletableFuture<>();

  private CompletableFuture<Outlook> nextRead = new CompletableFuture<>();

  HeardOutlook(LedgerClient ledger) {
    this.ledger = ledger;
  }

  /** If the listener throws, it gets the outlook again at the next read. */
  void start(Consumer<Outlook> listener) {
    Thread.ofVirtual()
        .name("outlook")
        .start(
            () -> {
              while (true) {
                read(listener, awaitWanted());
              }
            });
  }

  /** Hears of the leader's {@link Outlook#mark}. It does not block. */
  void hearOf(long newest) {
    if (newest != mark || !knowsLosses()) {
      var _ = refresh();
    }
  }

  /**
   * Whether the listener has had all losses of release 4. A mirror that has been rewound knows of
   * the loss only once it has heard its upstream.
   */
  boolean knowsLosses() {
    return ledger.heardOutlook().stream()
        .allMatch(
            it ->
                it.outlook().begun().isPresent()
                    || (it.asOfNanos().isPresent() && it.outlook().losses().equals(losses)));
  }

  /** Blocks until the listener has had all that was declared before this call. */
  Outlook fresh() {
    return Call.await(refresh());
  }

  /** The same, without blocking. */
  synchronized CompletableFuture<Outlook> refresh() {
    wanted.complete(null);
    return nextRead;
  }

  private CompletableFuture<Outlook> awaitWanted() {
    wanted.join();
    synchronized (this) {
      CompletableFuture<Outlook> read = nextRead;
      wanted = new CompletableFuture<>();
      nextRead = new CompletableFuture<>();
      return read;
    }
  }

  /** A mirror's own copy serves also while it is behind. */
  private void read(Consumer<Outlook> listener, CompletableFuture<Outlook> result) {
    try {
      Outlook outlook =
          ledger.heardOutlook().map(DatedOutlook::outlook).orElseGet(() -> ledger.outlook().join());
      if (outlook.mark() != mark
          || !outlook.edition().columns().equals(columns)
          || !outlook.losses().equals(losses)) {
        listener.accept(outlook);
        mark = outlook.mark();
        columns = outlook.edition().columns();
        losses = outlook.losses();
      }
      result.complete(outlook);
    } catch (RuntimeException e) {
      if (!(Futures.cause(e) instanceof Unavailable) && !e.toString().equals(lastFailure)) {
        LOG.warn("the survey's groups and topics cannot be brought up to date here", e);
      }
      lastFailure = e.toString();
      result.completeExceptionally(e);
      FutureWaits.forAny(List.of(), Timeouts.HEARTBEAT.toNanos());
    }
  }
}
