package skytile.save.ledger;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import skytile.exposure.Column;
import skytile.exposure.UploadReceipt;

/** The answer to an exposure that asks to be saved. */
public sealed interface Admission {
  /**
   * It is on the disks of a majority.
   *
   * @param receipt the leader has none for an exposure without premises, and the node that took the
   *     upload adds it, unless the decisions that it would name are not made
   */
  record Saved(Optional<UploadReceipt> receipt) implements Admission {}

  /**
   * The same content was saved under this id before.
   *
   * @param requestId of the request that saved it, as far as {@link RequestIds} knows
   */
  record AlreadySaved(Optional<UploadReceipt> receipt, long requestId) implements Admission {}

  /** It must be read again, under these columns. */
  record OtherColumns(List<Column> columns) implements Admission {}

  /** It must be read again, under what the survey has declared by now. */
  record OtherDeclarations() implements Admission {}

  /** It cannot be saved as it was sent. */
  record Conflict(String reason) implements Admission {}

  /** It has no receipt, and might take a lost id since the survey forked after this exposure. */
  record AwaitsReopen(long forkedAfter) implements Admission {}

  /** The exposure that it must follow is not saved yet. */
  record TooEarly(long lastSaved) implements Admission {}

  /** Too many saved exposures are not published yet. */
  record Backlogged(int backlog, int max) implements Admission {
    /** What its sender is told to wait. */
    public static final Duration RETRY_AFTER = Duration.ofSeconds(5);
  }
}
