package skytile.store.write;

import org.jspecify.annotations.Nullable;
import skytile.store.block.CurveBlock;
import skytile.store.block.InputBlock;
import skytile.store.block.PackedSide;

/**
 * Some rows of a block, with what their leaf says of them.
 *
 * @param unpacked the block's columns, until the next piece. Null for a long piece, which is all of
 *     its block
 */
record InputPiece(
    InputBlock block,
    @Nullable CurveBlock unpacked,
    int firstRow,
    int detections,
    int recordBytes,
    long lastId,
    PackedSide history,
    PackedSide others) {}
