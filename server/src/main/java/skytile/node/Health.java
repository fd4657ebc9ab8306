package skytile.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import skytile.save.access.ClusterStatus;
import skytile.save.access.LedgerClient;
import skytile.serve.http.Call;
import skytile.serve.http.Response;
import skytile.serve.http.Route;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/** The routes that supervisors and load balancers poll. Each answers 200, or 503 and the reason. */
public final class Health {
  public static final String LIVE = "/healthz";
  public static final String READY = "/readyz";
  public static final String STREAMS = "/readyz/streams";
  public static final String KAFKA = "/readyz/kafka";

  private static final int STUCK_SECONDS = 10;

  private final int self;
  private final Scheduler loop;
  private final LedgerClient ledger;
  private final CompletableFuture<?> warm;
  private final Runnable requireKafka;
  private CompletableFuture<ClusterStatus> asked =
      CompletableFuture.failedFuture(new Unavailable("not asked yet"));

  Health(
      int self,
      Scheduler loop,
      LedgerClient ledger,
      CompletableFuture<?> warm,
      Runnable requireKafka) {
    this.self = self;
    this.loop = loop;
    this.ledger = ledger;
    this.warm = warm;
    this.requireKafka = requireKafka;
  }

  List<Route> routes() {
    return List.of(
        Route.get(LIVE, _ -> live()).asVital(),
        Route.get(READY, _ -> ready()).asVital(),
        Route.get(STREAMS, _ -> streams()).asVital(),
        Route.get(KAFKA, _ -> kafka()).asVital());
  }

  /** Liveness ignores other nodes, since restarting this one would not cure them. */
  private Response live() {
    boolean turning =
        CompletableFuture.supplyAsync(() -> true, loop)
            .completeOnTimeout(false, STUCK_SECONDS, TimeUnit.SECONDS)
            .join();
    return answer(turning, "the control thread is stuck");
  }

  private Response ready() {
    if (!warm.isDone()) {
      throw new Unavailable("warming up");
    }
    ClusterStatus status = Call.await(status());
    ClusterStatus.Node node =
        status.nodes().stream()
            .filter(each -> each.member().id() == self)
            .findAny()
            .orElseThrow(() -> new Unavailable("node " + self + " is not a member of the cluster"));
    if (!node.ready()) {
      throw new Unavailable(
          node.connected() ? node.waitingFor() : "the leader does not hear it, or cannot call it");
    }
    return answer(!status.flow().isStalled(), String.join(" ", status.problems()));
  }

  /** Subscribers ask this whenever their stream is quiet, so it waits for nothing. */
  private Response streams() {
    ledger.requireAsFitAsAny();
    return ok();
  }

  private Response kafka() {
    requireKafka.run();
    return ok();
  }

  /** Concurrent probes share one request to the leader. */
  private synchronized CompletableFuture<ClusterStatus> status() {
    if (asked.isDone()) {
      asked = ledger.ownStatus();
    }
    return asked;
  }

  private static Response answer(boolean well, String otherwise) {
    if (!well) {
      throw new Unavailable(otherwise);
    }
    return ok();
  }

  private static Response ok() {
    return Response.text("text/plain", "ok\n");
  }
}
