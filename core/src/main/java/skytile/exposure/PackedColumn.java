package skytile.exposure;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import skytile.wire.BitPacking;
import skytile.wire.Wire;

/**
 * One column of an {@link ExposureFile}. Each {@link Stripe} of rows is packed apart, so that all
 * cores can work, in {@link BitPacking} blocks of 128 rows.
 *
 * @param needed whether a reader that does not know the tag must refuse the file
 */
record PackedColumn(String tag, boolean needed, List<byte[]> stripes) {
  private static final int BLOCK_ROWS = 128;

  /**
   * Moves the values of so many rows into a block, or out of it. A call for each value would cost
   * more than packing it.
   */
  interface Mover {
    void move(int firstRow, long[] block, int count);
  }

  static PackedColumn of(String tag, int rows, Mover values) {
    return new PackedColumn(tag, true, Stripe.of(rows).map(one -> pack(one, values)).toList());
  }

  private static byte[] pack(Stripe stripe, Mover values) {
    long[] block = new long[BLOCK_ROWS];
    int blocks = Math.ceilDiv(stripe.to() - stripe.from(), BLOCK_ROWS);
    byte[] out = new byte[blocks * BitPacking.maxBytes(BLOCK_ROWS)];
    int at = 0;
    for (int first = stripe.from(); first < stripe.to(); first += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, stripe.to() - first);
      values.move(first, block, count);
      at = BitPacking.pack(block, count, out, at);
    }
    return Arrays.copyOf(out, at);
  }

  /** Each block of a stripe is its length (4 bytes), and what {@link ExtrasCodec} makes of it. */
  static PackedColumn of(String tag, int rows, Extras extras) {
    return new PackedColumn(tag, true, Stripe.of(rows).map(one -> pack(one, extras)).toList());
  }

  private static byte[] pack(Stripe stripe, Extras extras) {
    ExtrasCodec codec = new ExtrasCodec();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int first = stripe.from(); first < stripe.to(); first += BLOCK_ROWS) {
      byte[] block = codec.pack(extras, first, Math.min(stripe.to(), first + BLOCK_ROWS));
      out.writeBytes(length.putInt(0, block.length).array());
      out.writeBytes(block);
    }
    return out.toByteArray();
  }

  Extras unpackExtras(int rows) {
    checkStripes(rows);
    List<Extras> parts = Stripe.of(rows).map(this::unpackExtras).toList();
    ExtrasBuffer all = new ExtrasBuffer(parts.stream().mapToInt(it -> it.bytes().length).sum());
    for (Stripe stripe : Stripe.of(rows).toList()) {
      for (int row = stripe.from(); row < stripe.to(); row++) {
        all.add(row, parts.get(stripe.number()), row - stripe.from());
      }
    }
    return all.build();
  }

  private Extras unpackExtras(Stripe stripe) {
    ExtrasCodec codec = new ExtrasCodec();
    ExtrasBuffer out = new ExtrasBuffer();
    ByteBuffer in = ByteBuffer.wrap(stripes.get(stripe.number())).order(ByteOrder.LITTLE_ENDIAN);
    for (int first = stripe.from(); first < stripe.to(); first += BLOCK_ROWS) {
      int length = in.getInt();
      int count = Math.min(BLOCK_ROWS, stripe.to() - first);
      codec.unpack(in.array(), in.position(), length, count, out, first - stripe.from());
      in.position(in.position() + length);
    }
    return out.build();
  }

  private void checkStripes(int rows) {
    if (Stripe.of(rows).count() != stripes.size()) {
      throw new Wire.Malformed("the column " + tag + " does not have " + rows + " rows");
    }
  }

  /** Sets every row, from several threads. */
  void unpack(int rows, Mover setter) {
    checkStripes(rows);
    Stripe.of(rows).forEach(stripe -> unpack(stripe, stripes.get(stripe.number()), setter));
  }

  private static void unpack(Stripe stripe, byte[] in, Mover setter) {
    long[] block = new long[BLOCK_ROWS];
    int at = 0;
    for (int first = stripe.from(); first < stripe.to(); first += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, stripe.to() - first);
      at = BitPacking.unpack(in, at, block, count);
      setter.move(first, block, count);
    }
  }
}
