package skytile.store.shard;

import skytile.exposure.ExtrasWanted;
import skytile.exposure.Ids;
import skytile.store.shard.Leaf.Field;

/** A leaf's entry for a block. */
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
  public int storedBytes() {
    return leaf.length(entry);
  }

  @Override
  public boolean isCached() {
    return run.file.isCached(leaf.position(entry), storedBytes());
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
    long position = leaf.position(entry);
    int length = (int) (leaf.position(entry + 1) - position);
    int inBatch = reads.values.add(position, length, leaf.checksum(entry));
    reads.askTimes(leaf);
    SideReads.Asked asked = leaf.hasExtras() ? reads.sides().ask(leaf, entry, extras) : null;
    return new StoredBlock(this, reads.values, inBatch, asked);
  }
}
