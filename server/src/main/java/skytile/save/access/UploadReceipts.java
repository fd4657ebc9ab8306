package skytile.save.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Timeouts;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.UploadReceipt;
import skytile.save.ledger.Admission;
import skytile.save.ledger.EarlierRelease;
import skytile.save.ledger.Terms;
import skytile.world.Futures;
import skytile.world.Scheduler;
import skytile.world.Unavailable;

/**
 * Gives and checks the receipts that the ledger cannot: those of repeats, and of exposures without
 * premises, whose past is a digest of decisions. An ordinary upload needs no read here.
 */
final class UploadReceipts {
  /** In pauses of {@link Timeouts#RETRY}. */
  private static final long WAITS_FOR_DECISION = Timeouts.ANSWER.dividedBy(Timeouts.RETRY);

  private static final class Undecided extends Unavailable {
    Undecided(long id) {
      super(
          ("a receipt of recipe 2 names the decisions up to exposure %s, which are not"
                  + " made yet; send it again")
              .formatted(id));
    }
  }

  private final Scheduler loop;
  private final LedgerClient ledger;

  UploadReceipts(Scheduler loop, LedgerClient ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  /**
   * The answer with its receipt. Content that was saved before may have another past than the
   * sender's receipts name, which makes it a conflict.
   */
  CompletableFuture<Admission> complete(long exposureId, Terms terms, Admission answer) {
    return switch (answer) {
      case Admission.Saved(Optional<UploadReceipt> told) ->
          own(exposureId, terms, told)
              .thenApply(
                  it ->
                      it.flatMap(terms::otherThan)
                          .<Admission>map(Admission.Conflict::new)
                          .orElse(new Admission.Saved(it)));
      case Admission.AlreadySaved(Optional<UploadReceipt> told, long requestId) ->
          own(exposureId, terms, told)
              .thenCombine(
                  otherPrevious(terms),
                  (it, other) ->
                      it.flatMap(terms::otherThan)
                          .or(() -> other)
                          .<Admission>map(Admission.Conflict::new)
                          .orElse(new Admission.AlreadySaved(it, requestId)));
      default -> completedFuture(answer);
    };
  }

  private CompletableFuture<Optional<String>> otherPrevious(Terms terms) {
    Optional<UploadReceipt> given = terms.previousReceipt();
    return find(given.map(UploadReceipt::exposureId).orElse(0L))
        .thenApply(
            saved ->
                given
                    .filter(it -> saved.filter(it::agreesWith).isEmpty())
                    .map(Terms::otherPrevious));
  }

  /**
   * Empty if it would name a decision that is not made. A shard that is down must not stop the
   * acknowledgments, so only a sender that asks for its own receipt to be checked waits for that.
   */
  private CompletableFuture<Optional<UploadReceipt>> own(
      long exposureId, Terms terms, Optional<UploadReceipt> told) {
    return (told.isPresent() ? completedFuture(told) : find(exposureId))
        .thenCompose(
            found ->
                found.isPresent()
                    ? completedFuture(found)
                    : Futures.unavailable("the exposure was given up just now"))
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof Undecided && terms.receipt().isEmpty()
                    ? completedFuture(Optional.empty())
                    : CompletableFuture.failedFuture(failure));
  }

  /** The receipt of an exposure, if it is saved. */
  private CompletableFuture<Optional<UploadReceipt>> find(long id) {
    return row(id)
        .thenCompose(
            saved -> {
              if (saved.isEmpty() || saved.get().premises().isPresent()) {
                return completedFuture(saved.flatMap(this::receiptOf));
              }
              // Release 1 wrote its own recipe into rows that a later release may yet decide.
              CompletableFuture<Optional<ExposureRecord>> settled =
                  saved.get().recipe() < EarlierRelease.LAST_RECIPE
                      ? digestAsOf(id, WAITS_FOR_DECISION).thenCompose(_ -> row(id))
                      : completedFuture(saved);
              return settled.thenCombine(
                  digestAsOf(id - 1, WAITS_FOR_DECISION),
                  (row, past) -> row.map(it -> UploadReceipt.of(it, past)));
            });
  }

  private Optional<UploadReceipt> receiptOf(ExposureRecord saved) {
    boolean knowsKeys = ledger.map().filter(it -> it.has(FeatureLevel.CORRECTIONS)).isPresent();
    return UploadReceipt.of(saved).map(it -> knowsKeys ? it.keyedFor(saved) : it);
  }

  private CompletableFuture<Optional<ExposureRecord>> row(long id) {
    return (id == 0 ? completedFuture(List.<ExposureRecord>of()) : ledger.exposures(id, 0, 1))
        .thenApply(rows -> rows.stream().filter(it -> it.id() == id).findAny());
  }

  private CompletableFuture<HistoryDigest> digestAsOf(long id, long waitsLeft) {
    return ledger
        .digestAsOf(id)
        .thenCompose(
            digest -> {
              if (digest.isPresent()) {
                return completedFuture(digest.get());
              }
              if (waitsLeft == 0) {
                throw new Undecided(id);
              }
              CompletableFuture<Void> pause = new CompletableFuture<>();
              loop.schedule(Timeouts.RETRY, () -> pause.complete(null));
              return pause.thenCompose(_ -> digestAsOf(id, waitsLeft - 1));
            });
  }
}
