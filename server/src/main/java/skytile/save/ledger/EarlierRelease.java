package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import skytile.exposure.ExposureRecord;

/**
 * A loss may leave a history that ends with an exposure of an earlier release. That release may
 * have published the next ones too, with bytes that this one would not give them.
 */
public final class EarlierRelease {
  /** The recipe of releases 2 and 3, which every exposure gets that is saved without premises. */
  public static final int LAST_RECIPE = 2;

  /** Words that only this refusal has. */
  public static final String OTHER_BYTES = "other alert bytes under the same ids";

  /** For whoever restores such a history. */
  public static final String WARNING =
      "An earlier release decided these exposures, and their alerts keep their bytes. If it"
          + " published later ones too, this release gives those the same bytes only if they are"
          + " sent with their receipts. Without any, restore with that release, send them again"
          + " there, and then upgrade.";

  private EarlierRelease() {}

  /**
   * Whether this exposure's release would give other alerts than one that has this recipe. Release
   * 2, which read coverage in another way, is known by not counting new objects.
   */
  public static boolean decided(ExposureRecord exposure, int recipe) {
    return exposure.recipe() < recipe
        || (exposure.decision().isPresent() && exposure.newObjects().isEmpty());
  }

  /** Why release 4 refused an upload that would get this recipe after the last saved exposure. */
  static Optional<String> objection(
      Command.Save save, Optional<ExposureRecord> last, int recipe, List<EarlierLoss> losses) {
    ExposureRecord next = save.exposure();
    return last.filter(it -> it.id() == save.previous() && decided(it, recipe))
        .filter(_ -> !save.jump() && save.given().receipt().isEmpty())
        .filter(_ -> losses.stream().anyMatch(loss -> loss.mayHaveTaken(next)))
        .map(
            it ->
                ("a restore or a go-on took this cluster back to exposure %s, of an earlier"
                     + " release. If that release published exposure %s and those after it, they"
                     + " would now get %s. Send each with its receipt, or if other bytes will do,"
                     + " with jump=true (--jump).")
                    .formatted(it.id(), next.id(), OTHER_BYTES));
  }
}
