package skytile.exposure;

import java.util.List;
import java.util.Optional;

/**
 * What the ledger fixes as it saves an exposure, beside its recipe. Exposures have them from recipe
 * 3 on.
 *
 * @param past names the match radius, and the contents, recipes and riders of all earlier
 *     exposures. Those determine every decision, so it needs none, and is known at the
 *     acknowledgment. For an exposure without premises, the digest before it takes this place
 * @param riders that take effect with this exposure, in order
 * @param losses how many of those that release 4 recorded may have taken another exposure of its
 *     id. No alert, digest or receipt depends on it
 * @param columnsMark {@linkplain Edition#columnsMark names} all the columns that it has. It follows
 *     from the riders so far, and spares a reader of this row the search for them
 * @param hasChecksum whether its receipt has, as from feature level 3 on
 */
public record Premises(
    HistoryDigest past, List<Rider> riders, int losses, long columnsMark, boolean hasChecksum) {
  /** As release 4.0 fixed them. */
  public Premises(HistoryDigest past, List<Rider> riders, int losses, long columnsMark) {
    this(past, riders, losses, columnsMark, false);
  }

  public Premises withoutRiders() {
    return new Premises(past, List.of(), losses, columnsMark, hasChecksum);
  }

  /** The past of the exposure after this one. It is empty if that is the digest as of this one. */
  public static Optional<HistoryDigest> pastAfter(ExposureRecord exposure) {
    return exposure.premises().map(own -> own.past().thenUndecided(exposure));
  }
}
