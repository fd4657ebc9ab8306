package skytile.save.ledger;

import skytile.wire.Tag;

/**
 * How far exposures have come, as ids that are 0 before the first.
 *
 * @param backlog the count that is saved but not yet published
 */
@Tag("Marks")
public record Watermarks(long lastSaved, long lastDecided, long lastPublished, int backlog) {
  public static final Watermarks NONE = new Watermarks(0, 0, 0, 0);
}
