package skytile.save.ledger;

import java.util.Optional;
import skytile.exposure.UploadReceipt;

/**
 * The exposures that an operator has given up. Each is a declaration that is named by its id, and
 * whose document is the id that it would have followed. One that was saved all the same, in a race
 * with the order, counts as saved.
 */
public final class Skips {
  public static final String KIND = "skip";

  private Skips() {}

  /** What an upload follows that names this {@code previous}. */
  public static long previousFor(Ledger ledger, long previous) {
    return previousFor(ledger.declarations(), ledger.lastSaved(), previous);
  }

  /**
   * The same under these terms. A receipt whose past is all that is saved shows that the ids
   * between were given up, though the skips may be lost.
   */
  public static long previousFor(Ledger ledger, long previous, Terms terms) {
    boolean comesNext =
        previous > ledger.lastSaved()
            && terms.receipt().isPresent()
            && ledger.map().isPresent()
            && ledger.register().nextPast().equals(terms.receipt().map(UploadReceipt::past));
    return comesNext ? ledger.lastSaved() : previousFor(ledger, previous);
  }

  public static long previousFor(SurveyDeclarations all, long lastSaved, long previous) {
    long followed = previous;
    for (Optional<Long> before = find(all, followed);
        followed > lastSaved && before.isPresent();
        before = find(all, followed)) {
      followed = before.get();
    }
    return followed;
  }

  /** Why an exposure whose id is not taken may not be saved. */
  public static Optional<Admission> refusal(Ledger ledger, long exposureId) {
    return find(ledger.declarations(), exposureId)
        .map(
            _ ->
                new Admission.Conflict(
                    "an operator has skipped exposure %s, so it cannot be saved"
                        .formatted(exposureId)));
  }

  /** Whether it only removes the record of a skip that the survey has passed. */
  static boolean isTidying(LoggedDeclaration change) {
    return change.kind().equals(KIND)
        && change.document().isEmpty()
        && Long.parseLong(change.name()) < change.afterExposure();
  }

  private static Optional<Long> find(SurveyDeclarations all, long exposureId) {
    return all.find(KIND, Long.toString(exposureId))
        .flatMap(LoggedDeclaration::document)
        .map(Long::valueOf);
  }
}
