package skytile.store.layer;

import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;

/**
 * What a leaf's entry says of a piece of a light curve.
 *
 * @param earliestExposure none of its detections is of an earlier one
 */
record BlockPlace(
    StoredBlock block,
    int entry,
    int firstRow,
    int detections,
    int recordBytes,
    long earliestExposure,
    long lastId)
    implements Layer.Place {
  @Override
  public boolean isStored() {
    return true;
  }

  @Override
  public boolean isCached() {
    return block.file().isCached(block.position(), block.length());
  }

  @Override
  public boolean count(long after, long through, Tally into) {
    long last = Ids.exposureOf(lastId);
    if ((after < earliestExposure || (detections == 1 && after < last)) && last <= through) {
      into.add(detections, recordBytes);
      return true;
    }
    return detections == 1 || last <= after || through < earliestExposure;
  }

  @Override
  public Layer.Piece ask(Fetch fetch, ExtrasWanted extras) {
    Fetch.OfRun reads = fetch.of(block.file());
    return new StoredPiece(
        this,
        reads.block(block),
        block.links().hasExtras() ? reads.sides().ask(this, extras) : null);
  }
}
