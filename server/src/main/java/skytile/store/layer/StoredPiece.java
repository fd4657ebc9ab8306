package skytile.store.layer;

import org.jspecify.annotations.Nullable;
import skytile.exposure.Curve;
import skytile.exposure.DetectionLayout;
import skytile.exposure.Ids;
import skytile.store.block.BlockView;
import skytile.wire.ByteSink;
import skytile.world.Bisection;

/** Some rows of a block that a read has asked for. */
record StoredPiece(BlockPlace place, BlockView block, SideReads.@Nullable Asked extras)
    implements Layer.Piece {
  int firstRow() {
    return place.firstRow();
  }

  int endRow() {
    return firstRow() + place.detections();
  }

  /** Where its rows end that have this id or a lower one. They are nearly always all or none. */
  int endOf(long id) {
    if (id >= place.lastId()) {
      return endRow();
    }
    return id <= Ids.lastOf(0)
        ? firstRow()
        : firstRow() + Bisection.first(place.detections(), row -> block.id(firstRow() + row) > id);
  }

  @Override
  public int extraBytes() {
    return extras == null ? 0 : extras.history().unpackedBytes() + extras.others().unpackedBytes();
  }

  @Override
  public void appendTo(CurveBuffer buffer) {
    buffer.addPiece(this);
  }

  @Override
  public void appendTo(Curve curve, long after, BlockDecoder decoder) {
    decoder.add(this, after, curve);
  }

  @Override
  public void write(
      long after, long through, DetectionLayout layout, BlockDecoder decoder, ByteSink out) {
    decoder.write(this, after, through, layout, out);
  }
}
