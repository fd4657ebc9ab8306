package skytile.save.access;

import java.util.Optional;
import skytile.save.ledger.Outlook;

/**
 * An outlook, and how new it is.
 *
 * @param asOfNanos it has all that the cluster had acknowledged by then; empty if that is not known
 */
public record DatedOutlook(Outlook outlook, Optional<Long> asOfNanos) {
  /** Whether it surely has all that the cluster had acknowledged by that time. */
  public boolean isAsOf(long nanos) {
    return asOfNanos.filter(asOf -> asOf - nanos >= 0).isPresent();
  }
}
