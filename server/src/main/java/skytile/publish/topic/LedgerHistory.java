package skytile.publish.topic;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import skytile.publish.offsets.Ancestry;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.world.Futures;
import skytile.world.Unavailable;

/**
 * The history as a node's or a mirror's ledger has it.
 *
 * @param topicsRenewed ends once the served topics fit all that was declared before the call
 * @param knowsLosses whether they fit all losses of release 4, which begin no timeline
 */
public record LedgerHistory(
    LedgerClient ledger, Supplier<CompletableFuture<?>> topicsRenewed, BooleanSupplier knowsLosses)
    implements SurveyHistory {
  @Override
  public CompletableFuture<Ancestry> ancestry() {
    return ledger
        .timelines()
        .thenApply(LedgerHistory::ancestryOf)
        .thenCompose(known -> topicsRenewed.get().thenApply(_ -> known));
  }

  @Override
  public boolean isOn(long timeline) {
    return ledger.lastTimeline().equals(Optional.of(timeline)) && knowsLosses.getAsBoolean();
  }

  @Override
  public CompletableFuture<Long> lastDecided() {
    return ledger.freshDecided();
  }

  @Override
  public CompletableFuture<Long> lastGivenOut() {
    return ledger
        .catchUpPast(0)
        .thenCompose(_ -> ancestry())
        .thenCompose(
            known ->
                isOn(known.current())
                    ? lastDecided()
                    : Futures.unavailable("this node has yet to hear of the last fork"));
  }

  @Override
  public long lastHeard() {
    return ledger.lastWatermarks().lastDecided();
  }

  /** A mirror makes up the time of a fork that it has not heard of, and offsets rest on that. */
  public static Ancestry ancestryOf(Timelines known) {
    if (known.current().cause() == SurveyTimeline.Cause.UNHEARD) {
      throw new Unavailable("this mirror has yet to hear when its timeline began");
    }
    return new Ancestry(
        known.all().stream()
            .map(
                it ->
                    new Ancestry.Start(
                        it.id(), it.forkedAfter(), it.forkedMillis(), it.drawsOffsets()))
            .toList());
  }
}
