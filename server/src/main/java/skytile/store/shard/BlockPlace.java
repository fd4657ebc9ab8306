package skytile.store.shard;

import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.store.shard.Leaf.Field;

/** A leaf's entry for a piece of a light curve. */
record BlockPlace(PackedRun run, Leaf leaf, int entry, int detections, int recordBytes, long lastId)
    implements Layer.Place {
  BlockPlace(PackedRun run, Leaf leaf, int entry) {
    this(
        run,
        leaf,
        entry,
        (int) leaf.get(Field.DETECTIONS, entry),
        (int) leaf.get(Field.RECORD_BYTES, entry),
        leaf.get(Field.LAST_ID, entry));
  }

  @Override
  public boolean isStored() {
    return true;
  }

  @Override
  public boolean isCached() {
    int value = leaf.value(entry);
    return run.file.isCached(leaf.position(value), leaf.length(value));
  }

  @Override
  public boolean count(long after, long through, Tally into) {
    long last = Ids.exposureOf(lastId);
    long first = detections == 1 ? last : earliestExposure();
    if (after < first && last <= through) {
      into.add(detections, recordBytes);
      return true;
    }
    return last <= after || through < first;
  }

  private long earliestExposure() {
    return entry > 0 && leaf.key(entry - 1) == leaf.key(entry)
        ? Ids.exposureOf(leaf.get(Field.LAST_ID, entry - 1))
        : run.region().after() + 1;
  }

  @Override
  public Layer.Piece ask(Fetch fetch, ExtrasWanted extras) {
    Fetch.OfRun reads = fetch.of(run.file);
    SideReads.Asked asked = leaf.hasExtras() ? reads.sides().ask(leaf, entry, extras) : null;
    return new StoredPiece(
        this, reads.block(leaf, leaf.value(entry)), (int) leaf.get(Field.FIRST_ROW, entry), asked);
  }
}
