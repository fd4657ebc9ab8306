package skytile.resolver;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skytile.association.Association;
import skytile.cluster.Charter;
import skytile.cluster.Replicas;
import skytile.ledger.Command;
import skytile.ledger.Held;
import skytile.ledger.Ledger;
import skytile.ledger.Payloads;
import skytile.ledger.Recorder;
import skytile.tile.AnchorService.Propose;
import skytile.world.Futures;
import skytile.world.Unavailable;
import skytile.world.World;

/**
 * Decides which object each detection belongs to. It runs beside the leader: tiles propose, it
 * applies the rule, and the log records.
 *
 * <p>A decision counts only if the last decided exposure is still the one that the tiles were asked
 * about. Replicas apply only committed decisions, so if any had been further on when it answered,
 * the decision is void. The resolver remembers nothing from one decision to the next, so a change
 * of leader cannot found an object twice.
 */
public final class Resolver {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final int MAX_EXPOSURES = 256;
  private static final int MAX_DETECTIONS = 100_000;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);

  private final World world;
  private final Recorder recorder;
  private final Replicas replicas;
  private boolean busy;

  public Resolver(World world, Recorder recorder, Replicas replicas) {
    this.world = world;
    this.recorder = recorder;
    this.replicas = replicas;
    recorder.onChange(this::advance);
  }

  private void advance() {
    Ledger ledger = recorder.ledger();
    long after = ledger.lastDecided();
    if (busy || !recorder.leads() || after == ledger.lastSaved()) {
      return;
    }
    busy = true;
    List<Held> held = ledger.held(after, Long.MAX_VALUE, MAX_EXPOSURES, MAX_DETECTIONS);
    Command decide = new Command.Decide(after, held.getLast().exposure().id());
    Charter charter = ledger.map().orElseThrow().charter();
    Futures.listen(
        world.loop(),
        prepare(charter, held)
            .thenCompose(batch -> resolve(batch, after))
            .thenComposeAsync(objectIds -> recorder.record(decide, objectIds), world.loop()),
        _ -> resume(),
        failure -> {
          if (failure instanceof Unavailable) {
            LOG.warn("exposures past {} wait: {}", after, failure.getMessage());
          } else {
            LOG.error("resolving past exposure {} failed", after, failure);
          }
          world.loop().schedule(PAUSE_AFTER_FAILURE, this::resume);
        });
  }

  private CompletableFuture<Batch> prepare(Charter charter, List<Held> held) {
    Payloads payloads = recorder.payloads();
    return CompletableFuture.supplyAsync(
        () ->
            new Batch(
                charter,
                held.stream()
                    .map(
                        one ->
                            Association.prepare(
                                payloads.exposure(one), charter.matchRadiusArcsec()))
                    .toList()),
        world.workers());
  }

  private CompletableFuture<byte[]> resolve(Batch batch, long after) {
    return replicas
        .ask(batch.shards(), shards -> new Propose(after, batch.patches(shards)))
        .thenApplyAsync(
            replies ->
                Payloads.encode(batch.decide(replies.stream().flatMap(List::stream).toList())),
            world.workers());
  }

  private void resume() {
    busy = false;
    advance();
  }
}
