package skytile.save.ledger;

import java.util.List;
import java.util.Optional;
import skytile.exposure.ExposureRecord;

/**
 * A loss may leave a history that ends with an exposure of an earlier release. That release may
 * have published the next ones too, with bytes that this one would not give them. No node can tell
 * whether it did, so the sender must show a receipt, or say that it means to go on. After the first
 * exposure that is saved so, the history is another anyway.
 */
public final class EarlierRelease {
  /** The recipe of releases 2 and 3, which every exposure gets that is saved without premises. */
  public static final int LAST_RECIPE = 2;

  /** Words that only this refusal has. */
  public static final String OTHER_BYTES = "other alert bytes under the same ids";

  private static final String REMEDY =
      "To keep their bytes, send each with its receipt; or restore with that release, send them"
          + " again there, and then upgrade. If it never had them, or other bytes will do, send"
          + " them with jump=true (--jump).";

  /** For whoever restores such a history. */
  public static final String WARNING =
      "An earlier release decided these exposures, and their alerts keep their bytes."
          + " A later exposure that gets other alert bytes from this release is refused. "
          + REMEDY;

  private EarlierRelease() {}

  /**
   * Whether this exposure's release would give other alerts than one that has this recipe. Release
   * 2, which read coverage in another way, is known by not counting new objects.
   */
  public static boolean decided(ExposureRecord exposure, int recipe) {
    return exposure.recipe() < recipe
        || (exposure.decision().isPresent() && exposure.newObjects().isEmpty());
  }

  /** Why an upload that would get this recipe may not follow the last saved exposure. */
  static Optional<String> objection(
      Command.Save save, Optional<ExposureRecord> last, int recipe, List<Loss> losses) {
    ExposureRecord next = save.exposure();
    return last.filter(it -> it.id() == save.previous() && decided(it, recipe))
        .filter(_ -> !save.jump() && save.given().receipt().isEmpty())
        .filter(_ -> losses.stream().anyMatch(loss -> loss.mayHaveTaken(next)))
        .map(
            it ->
                ("a restore or a go-on took this cluster back to exposure %s, of an earlier"
                        + " release. If that release published exposure %s and those after it,"
                        + " they would now get %s. %s")
                    .formatted(it.id(), next.id(), OTHER_BYTES, REMEDY));
  }
}
