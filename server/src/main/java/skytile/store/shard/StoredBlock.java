package skytile.store.shard;

import org.jspecify.annotations.Nullable;
import skytile.exposure.Curve;
import skytile.wire.ByteSink;

/** A packed {@link CurveBlock} that a read has asked for. */
record StoredBlock(BlockPlace place, ReadBatch batch, int inBatch, SideReads.@Nullable Asked extras)
    implements Layer.Piece {
  byte[] bytes() {
    return batch.bytes();
  }

  int offset() {
    return batch.start() + inBatch;
  }

  Times times() {
    return place.leaf().times(place.run().file);
  }

  @Override
  public int extraBytes() {
    return extras == null ? 0 : extras.history().unpackedBytes() + extras.others().unpackedBytes();
  }

  @Override
  public void appendTo(CurveBuffer buffer) {
    buffer.addBlock(this);
  }

  @Override
  public void appendTo(Curve curve, long after, BlockDecoder decoder) {
    decoder.add(this, after, curve);
  }

  @Override
  public void write(long after, long through, BlockDecoder decoder, ByteSink out) {
    decoder.write(this, after, through, out);
  }
}
