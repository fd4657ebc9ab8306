package skytile.store.shard;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import skytile.exposure.DetectionCodec;
import skytile.exposure.Slice;
import skytile.wire.Checksum;
import skytile.world.Invariants;

/**
 * Times the ways to turn checked blocks in memory into Avro records, and holds their bytes against
 * the plain codec's. Each time is a block's best, which other work on the machine disturbs least.
 */
public final class LayoutBench {
  private static final int ROWS = 512;
  private static final int BLOCKS = 400;

  private interface Decoder {
    int decode(byte[] block, byte[] out);
  }

  private LayoutBench() {}

  public static void main(String[] args) {
    AgedField field = new AgedField(0, 64 * 2 * BLOCKS);
    List<HeldSlice> slices =
        IntStream.rangeClosed(1, ROWS)
            .mapToObj(id -> new HeldSlice(field.fullSlice(100_000L + id)))
            .toList();
    TimeTable table = new TimeTable();
    slices.forEach(
        it -> table.indexOf(it.slice.visit().exposureId(), it.slice.mjd(), it.slice.band().code()));
    Times times = new Times(table.bytes());
    byte[][] avro = new byte[BLOCKS][];
    byte[][] bits = new byte[BLOCKS][];
    byte[][] rows = new byte[BLOCKS][];
    byte[] room = new byte[CurveBlock.maxBytes(ROWS)];
    for (int object = 0; object < BLOCKS; object++) {
      CurveBlock block = new CurveBlock();
      long[][] fields = new long[ByteRows.FIELDS][ROWS];
      int end = 0;
      for (int row = 0; row < ROWS; row++) {
        Slice slice = slices.get(row).slice;
        slice.confidences()[object] = 0; // no record has it
        block.add(slices.get(row), row, object);
        end = slice.writeRecord(object, room, end);
        fields[0][row] = row;
        fields[1][row] = slice.visit().keys()[object];
        fields[2][row] = Double.doubleToRawLongBits(slice.ra()[object]);
        fields[3][row] = Double.doubleToRawLongBits(slice.dec()[object]);
        fields[4][row] = Float.floatToIntBits(slice.flux()[object]);
        fields[5][row] = Float.floatToIntBits(slice.fluxErr()[object]);
        fields[6][row] = slice.flags()[object];
      }
      avro[object] = Arrays.copyOf(room, end);
      bits[object] = Arrays.copyOf(room, block.pack(ROWS, room) + Long.BYTES);
      rows[object] = Arrays.copyOf(room, ByteRows.pack(fields, ROWS, room) + Long.BYTES);
    }
    BlockView view = new BlockView();
    time(
        "bit columns",
        bits,
        avro,
        (block, out) -> {
          view.open(block, 0, ROWS, times);
          return view.writeRecords(0, ROWS, out, 0);
        });
    time(
        "byte rows", rows, avro, (block, out) -> ByteRows.writeRecords(block, 0, ROWS, times, out));
    time(
        "Avro",
        avro,
        avro,
        (block, out) -> {
          System.arraycopy(block, 0, out, 0, block.length);
          return block.length;
        });
  }

  private static void time(String name, byte[][] blocks, byte[][] expected, Decoder decoder) {
    byte[] out = new byte[(ROWS + 2) * DetectionCodec.MAX_BYTES];
    int[] sums = Arrays.stream(blocks).mapToInt(it -> Checksum.of(it, 0, it.length)).toArray();
    long[] best = new long[BLOCKS];
    Arrays.fill(best, Long.MAX_VALUE);
    for (int round = 0; round < 300; round++) {
      for (int at = 0; at < BLOCKS; at++) {
        long start = System.nanoTime();
        Invariants.check(Checksum.of(blocks[at], 0, blocks[at].length) == sums[at], "it is whole");
        int end = decoder.decode(blocks[at], out);
        best[at] = Math.min(best[at], System.nanoTime() - start);
        Invariants.check(
            Arrays.equals(out, 0, end, expected[at], 0, expected[at].length),
            "the records are right");
      }
    }
    System.out.printf(
        Locale.ROOT,
        "%s: %.1f bytes, %.2f ns%n",
        name,
        Arrays.stream(blocks).mapToInt(it -> it.length).average().orElseThrow() / ROWS,
        Arrays.stream(best).average().orElseThrow() / ROWS);
  }
}
