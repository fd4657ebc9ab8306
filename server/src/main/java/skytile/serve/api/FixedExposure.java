package skytile.serve.api;

import skytile.save.access.LedgerClient;
import skytile.serve.http.Call;
import skytile.serve.http.HttpError;

/**
 * The exposure that an answer is as of, however much later its parts are fetched.
 *
 * @param history the start of the digest there, since a loss gives the id to another exposure
 */
record FixedExposure(long id, long history) {
  static final String HEADER = "Skytile-As-Of";

  private static final int OTHER_HISTORY = 409;

  static FixedExposure of(long id, LedgerClient ledger) {
    return new FixedExposure(
        id, Call.await(ledger.digestAsOf(id)).orElseThrow(() -> lost(id)).high());
  }

  /** Gives the id, or refuses if the survey no longer has this very exposure. */
  long idIn(LedgerClient ledger) {
    if (ledger.mayTrail() && Call.await(ledger.freshDecided()) < id) {
      Call.await(ledger.catchUpPast(id - 1)); // a mirror that is behind knows of no loss
    }
    if (!equals(of(id, ledger))) {
      throw lost(id);
    }
    return id;
  }

  static HttpError lost(long id) {
    return new HttpError(
        OTHER_HISTORY,
        "the answer began as of an exposure %s that this survey does not have. Start again"
            .formatted(id));
  }
}
