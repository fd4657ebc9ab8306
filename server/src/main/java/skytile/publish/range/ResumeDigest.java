package skytile.publish.range;

import java.util.concurrent.CompletableFuture;
import skytile.exposure.DecidedExposure;
import skytile.exposure.HistoryDigest;
import skytile.save.access.LedgerClient;
import skytile.world.BadInput;

/**
 * The history that a subscriber's position rests on: the digest as of one exposure id. Its text is
 * the id, a hyphen and the digest. Subscribers hand that back without looking into it.
 */
public record ResumeDigest(long asOf, HistoryDigest digest) {
  /** The survey here does not begin with the history that a subscriber has read. */
  public static final class OtherHistory extends BadInput {
    OtherHistory(String why) {
      super(
          "the position does not fit this survey: "
              + why
              + ". To read on all the same, choose a new start and leave out the old position");
    }
  }

  /** The survey has yet to reach a subscriber's position, as after a restore. It should wait. */
  public static final class NotReached extends RuntimeException {
    NotReached(long asOf) {
      super(
          ("the position has read up to exposure %s, which this survey has not reached. After a"
                  + " restore the lost exposures are sent again, so keep the position and wait. If"
                  + " this lasts, check that the URL is the right survey's")
              .formatted(asOf),
          null,
          false,
          false);
    }
  }

  public static ResumeDigest parse(String text) {
    BadInput.require(
        text.matches("[0-9]{1,11}-\\p{XDigit}{32}"),
        "digest '" + text + "' is not one that a Progress record gave");
    int hyphen = text.indexOf('-');
    return new ResumeDigest(
        Long.parseLong(text.substring(0, hyphen)), HistoryDigest.parse(text.substring(hyphen + 1)));
  }

  public static ResumeDigest of(DecidedExposure exposure) {
    return new ResumeDigest(exposure.id(), exposure.digest());
  }

  /** As of an id that is not past the last decided exposure. */
  public static CompletableFuture<ResumeDigest> read(LedgerClient ledger, long asOf) {
    return ledger.digestAsOf(asOf).thenApply(found -> new ResumeDigest(asOf, found.orElseThrow()));
  }

  /**
   * Fails with {@link NotReached} or {@link OtherHistory} unless the survey has this very history.
   */
  public CompletableFuture<Void> check(LedgerClient ledger) {
    return ledger
        .digestAsOf(asOf)
        .thenAccept(
            here -> {
              if (here.isEmpty()) {
                throw new NotReached(asOf);
              }
              if (!here.get().equals(digest)) {
                throw new OtherHistory(
                    "the exposures up to %s differ from those that it has read. It is from another"
                            .formatted(asOf)
                        + " survey, or from history that was given up");
              }
            });
  }

  @Override
  public String toString() {
    return asOf + "-" + digest;
  }
}
