package skytile.store.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import skytile.alert.ObjectRows;

class CellCodecTest {
  @Test
  void allRowsOrAFewComeBackWhateverTheShareAndTheVarietyOfExceptions() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 3000; trial++) {
      int rows = random.nextInt(1, 400);
      int shift = random.nextInt(Long.SIZE);
      long[] values = random.longs(1L << random.nextInt(10)).map(it -> it >> shift).toArray();
      values[0] = random.nextBoolean() ? ObjectRows.NULL : values[0];
      long[] like = random.nextBoolean() ? random.longs(rows).toArray() : null;
      long[] cells = new long[rows];
      double share = Math.pow(random.nextDouble(), 2);
      for (int row = 0; row < rows; row++) {
        long guess = like == null ? values[0] : like[row];
        cells[row] = random.nextDouble() < share ? values[random.nextInt(values.length)] : guess;
      }
      ByteBuffer packed = ByteBuffer.allocate(CellCodec.maxBytes(rows));
      CellCodec.write(cells, like, random.nextBoolean(), packed);

      int[] wanted = random.ints(random.nextInt(20), 0, rows).sorted().distinct().toArray();
      Supplier<long[]> fewLike = like == null ? null : () -> at(like, wanted);
      assertThat(CellCodec.read(packed.rewind(), rows, like == null ? null : () -> like))
          .isEqualTo(cells);
      assertThat(CellCodec.pick(packed.rewind(), rows, wanted, fewLike))
          .isEqualTo(at(cells, wanted));
    }
  }

  private static long[] at(long[] cells, int[] rows) {
    return Arrays.stream(rows).mapToLong(row -> cells[row]).toArray();
  }
}
