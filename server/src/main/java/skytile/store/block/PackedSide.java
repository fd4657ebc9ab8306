package skytile.store.block;

import skytile.exposure.ExtrasBuffer;
import skytile.exposure.ExtrasCodec;

/** One {@code Side} of one block, checked, as {@link ExtrasCodec} packs it. */
public record PackedSide(byte[] bytes, int offset, int length, int unpackedBytes) {
  public static final PackedSide NONE = new PackedSide(new byte[0], 0, 0, 0);

  /** Packs the buffer's rows, and empties it. */
  public static PackedSide take(ExtrasBuffer rows, int count, ExtrasCodec codec) {
    if (rows.isEmpty()) {
      return NONE;
    }
    byte[] packed = codec.pack(rows, 0, count);
    PackedSide side = new PackedSide(packed, 0, packed.length, rows.length());
    rows.clear();
    return side;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public void unpack(int count, ExtrasCodec codec, ExtrasBuffer into, int firstRow) {
    if (!isEmpty()) {
      codec.unpack(bytes, offset, length, count, into, firstRow);
    }
  }
}
