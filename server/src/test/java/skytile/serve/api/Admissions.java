package skytile.serve.api;

import java.util.List;
import java.util.Optional;
import skytile.exposure.ContentHash;
import skytile.exposure.HistoryDigest;
import skytile.exposure.UploadReceipt;
import skytile.save.ledger.Admission;

/** What a made-up ledger answers to the route of uploads. */
final class Admissions {
  static final UploadReceipt RECEIPT =
      new UploadReceipt(7, 3, new ContentHash(1, 2), HistoryDigest.origin(2), List.of());
  static final Admission SAVED = new Admission.Saved(Optional.of(RECEIPT));
  static final Admission REPEAT = new Admission.AlreadySaved(Optional.of(RECEIPT), 1);

  private Admissions() {}
}
