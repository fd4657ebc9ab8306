package skytile.save.access;

import java.util.Optional;
import skytile.save.ledger.Outlook;

/**
 * An outlook, and how new it is.
 *
 * @param asOfNanos it has all that the cluster had acknowledged by then; empty if that is not known
 */
public record DatedOutlook(Outlook outlook, Optional<Long> asOfNanos) {}
