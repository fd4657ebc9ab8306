package skytile.match;

import java.nio.ByteBuffer;
import skytile.exposure.ContentHash;
import skytile.save.ledger.Lineage;
import skytile.wire.Wire;

/**
 * Names an exposure's matching by a digest of all that its calls are functions of: a committed
 * history, the owners, and the rows and recipe of every exposure since. Unlike the history's own
 * digest, it is known before those are decided, so a call can wait at the owners for its
 * predecessor.
 */
public record Turn(long exposureId, long high, long low) {
  private record Root(Lineage committed, int cuts, Owners owners) {}

  private record Link(Turn before, long id, String rowsHash, int recipe) {}

  /** That of a committed exposure, after which these owners start. */
  static Turn root(Lineage committed, int cuts, Owners owners) {
    return of(committed.exposureId(), new Root(committed, cuts, owners));
  }

  Turn then(long id, String rowsHash, int recipe) {
    return of(id, new Link(this, id, rowsHash, recipe));
  }

  private static Turn of(long exposureId, Record inputs) {
    ByteBuffer hash =
        ByteBuffer.wrap(ContentHash.sha256().digest(Wire.encode(inputs.getClass(), inputs)));
    return new Turn(exposureId, hash.getLong(), hash.getLong());
  }
}
