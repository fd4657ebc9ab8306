package skytile.store.shard;

import skytile.exposure.DetectionLayout;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasCodec;
import skytile.exposure.ExtrasWanted;

/** Joins the two {@link Side}s of a block into its rows' extras. For one thread. */
final class SideDecoder {
  private final ExtrasCodec codec = new ExtrasCodec();
  private final ExtrasBuffer history = new ExtrasBuffer();
  private final ExtrasBuffer others = new ExtrasBuffer();
  private ExtrasWanted wanted = ExtrasWanted.NONE;

  /** Takes the next block, and says whether it has anything that is wanted. */
  boolean unpack(SideReads.Asked block, int detections, ExtrasWanted fromIt) {
    wanted = fromIt;
    history.clear();
    others.clear();
    block.get(Side.HISTORY, wanted).unpack(detections, codec, history, 0);
    block.get(Side.OTHERS, wanted).unpack(detections, codec, others, 0);
    return !history.isEmpty() || !others.isEmpty();
  }

  /** A piece's columns of histories, by its own rows, until the next call. */
  DetectionLayout.Cells cells(StoredPiece piece, DetectionLayout layout) {
    SideReads.Asked asked = piece.extras();
    PackedSide side =
        asked == null ? PackedSide.NONE : asked.get(Side.HISTORY, ExtrasWanted.OF_HISTORIES);
    return codec.cells(
        side.bytes(), side.offset(), side.length(), piece.place().detections(), layout);
  }

  /** Copies what is wanted of one of its rows, which is of this exposure. */
  void copy(int blockRow, long exposureId, ExtrasBuffer into, int row) {
    if (wanted.wantsHistory(exposureId)) {
      into.add(row, history, blockRow);
    }
    if (wanted.wantsOthers(exposureId)) {
      into.add(row, others, blockRow);
    }
  }
}
