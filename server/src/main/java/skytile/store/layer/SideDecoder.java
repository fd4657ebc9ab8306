package skytile.store.layer;

import skytile.exposure.DetectionLayout;
import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasCodec;
import skytile.exposure.ExtrasWanted;
import skytile.store.block.PackedSide;
import skytile.store.index.Side;

/** Joins the two {@link Side}s of a block into its rows' extras. For one thread. */
final class SideDecoder {
  private final ExtrasCodec codec = new ExtrasCodec();
  private final ExtrasBuffer history = new ExtrasBuffer();
  private final ExtrasBuffer others = new ExtrasBuffer();
  private final ExtrasCodec othersCodec = new ExtrasCodec();
  private ExtrasWanted wanted = ExtrasWanted.NONE;

  // The last layout that had other columns than those of histories, and its two parts.
  private DetectionLayout split = DetectionLayout.CORE;
  private DetectionLayout ofHistory = DetectionLayout.CORE;
  private DetectionLayout ofOthers = DetectionLayout.CORE;

  /**
   * Takes some rows of the next block, and says whether they have anything that is wanted.
   *
   * @param firstWhole no row before it is wanted with all its columns
   */
  boolean unpack(
      SideReads.Asked block, ExtrasCodec.Rows rows, int firstWhole, ExtrasWanted fromIt) {
    wanted = fromIt;
    var whole = new ExtrasCodec.Rows(rows.count(), firstWhole, rows.to());
    unpack(block.get(Side.HISTORY, wanted), wanted.ofHistories() ? rows : whole, history);
    unpack(block.get(Side.OTHERS, wanted), whole, others);
    return !history.isEmpty() || !others.isEmpty();
  }

  private void unpack(PackedSide side, ExtrasCodec.Rows rows, ExtrasBuffer into) {
    into.clear();
    codec.unpack(side.bytes(), side.offset(), side.length(), rows, wanted.only(), into, 0);
  }

  /**
   * A piece's columns, by its own rows, until the next call. Those of histories must come first.
   */
  @SuppressWarnings("ReferenceEquality")
  DetectionLayout.Cells cells(StoredPiece piece, DetectionLayout layout) {
    if (layout.column(layout.size() - 1).history()) {
      return cells(piece, Side.HISTORY, layout, codec);
    }
    if (layout != split) {
      split = layout;
      ofHistory = layout.ofHistories();
      ofOthers = layout.inRowOrder(column -> !column.history());
    }
    DetectionLayout.Cells rest = cells(piece, Side.OTHERS, ofOthers, othersCodec);
    if (ofHistory.isCore()) {
      return rest;
    }
    DetectionLayout.Cells first = cells(piece, Side.HISTORY, ofHistory, codec);
    return (row, out, offset) -> rest.write(row, out, first.write(row, out, offset));
  }

  private static DetectionLayout.Cells cells(
      StoredPiece piece, Side of, DetectionLayout layout, ExtrasCodec codec) {
    SideReads.Asked asked = piece.extras();
    PackedSide side = asked == null ? PackedSide.NONE : asked.get(of, layout.wanted());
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
