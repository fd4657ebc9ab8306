package skytile.store.shard;

import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasCodec;

/** One {@link Side} of one block, checked, as {@link ExtrasCodec} packs it. */
record PackedSide(byte[] bytes, int offset, int length, int unpackedBytes) {
  static final PackedSide NONE = new PackedSide(new byte[0], 0, 0, 0);

  /** Packs the buffer's rows, and empties it. */
  static PackedSide take(ExtrasBuffer rows, int count, ExtrasCodec codec) {
    if (rows.isEmpty()) {
      return NONE;
    }
    byte[] packed = codec.pack(rows, 0, count);
    PackedSide side = new PackedSide(packed, 0, packed.length, rows.length());
    rows.clear();
    return side;
  }

  boolean isEmpty() {
    return length == 0;
  }

  void unpack(int count, ExtrasCodec codec, ExtrasBuffer into, int firstRow) {
    if (!isEmpty()) {
      codec.unpack(bytes, offset, length, count, into, firstRow);
    }
  }
}
