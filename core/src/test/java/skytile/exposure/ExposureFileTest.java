package skytile.exposure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.sky.Healpix;
import skytile.wire.BitPacking;
import skytile.wire.Envelope;
import skytile.wire.Wire;
import skytile.world.BadInput;

class ExposureFileTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void blocksOfEveryWidthAndCountComeBack() {
    for (int width = 0; width <= 64; width++) {
      for (int count = 1; count < 70; count++) {
        long base = random.nextLong();
        long mask = width == 0 ? 0 : -1L >>> (64 - width);
        long[] values = random.longs(count).map(bits -> base + (bits & mask)).toArray();
        byte[] room = new byte[3 + BitPacking.maxBytes(count)];
        int end = BitPacking.pack(values, count, room, 3);
        byte[] packed = Arrays.copyOf(room, end);
        long[] unpacked = new long[count];
        assertThat(BitPacking.unpack(packed, 3, unpacked, count)).isEqualTo(end);
        assertThat(unpacked).isEqualTo(values);
      }
    }
  }

  @Test
  void everyBitOfAnyRowsAndDecisionComesBack() {
    for (int rows : new int[] {0, 1, 127, 129, 8192, 20_000}) {
      Exposure exposure = Exposure.blank(7, 61409.25, Band.Y, rows);
      byte[] confidences = new byte[rows];
      random.nextBytes(confidences);
      for (int row = 0; row < rows; row++) {
        exposure.keys()[row] = random.nextInt(1 << 28);
        exposure.ra()[row] = random.nextDouble(360);
        exposure.dec()[row] = row % 9 == 0 ? -0.0 : random.nextDouble(-90, 90);
        exposure.flux()[row] = Float.intBitsToFloat(random.nextInt());
        exposure.fluxErr()[row] = row % 7 == 0 ? Float.NaN : Float.intBitsToFloat(random.nextInt());
        exposure.flags()[row] = random.nextInt();
      }
      Exposure back = ExposureFile.decodeRows(ExposureFile.encode(exposure));
      assertThat(Wire.encode(Exposure.class, back))
          .isEqualTo(Wire.encode(Exposure.class, exposure));
      long[] ids = random.longs(rows, 0, Healpix.cellCount(Healpix.MAX_ORDER)).toArray();
      for (Decision decision :
          List.of(Decision.ofRecipe1(ids), new Decision(ids, confidences, new int[] {1, -2, 3}))) {
        assertThat(ExposureFile.decodeDecision(ExposureFile.encode(decision)))
            .usingRecursiveComparison()
            .isEqualTo(decision);
      }
    }
  }

  @Test
  void aChipsDetectionsAndTheirObjectsTakeUnder26BytesEach() {
    int rows = 2000;
    Exposure chip = Exposure.blank(7, 61409.25, Band.R, rows);
    long[] ids = new long[rows];
    for (int row = 0; row < rows; row++) {
      chip.keys()[row] = Ids.key(17, row);
      chip.ra()[row] = 266 + random.nextDouble(0.18);
      chip.dec()[row] = -29 + random.nextDouble(0.31);
      chip.flux()[row] = (float) (5000 * random.nextGaussian());
      chip.fluxErr()[row] = (float) random.nextDouble(100, 300);
      chip.flags()[row] = random.nextInt(16);
      ids[row] = Healpix.index(Healpix.MAX_ORDER, chip.ra()[row], chip.dec()[row]);
    }
    assertThat(
            ExposureFile.encode(chip).length + ExposureFile.encode(Decision.ofRecipe1(ids)).length)
        .isLessThan(26 * rows);
  }

  @Test
  void anyFlippedBitIsRefused() {
    byte[] whole = ExposureFile.encode(Decision.ofRecipe1(new long[] {5, 9}));
    for (int bit = 0; bit < whole.length * 8; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      assertThatThrownBy(() -> ExposureFile.decodeDecision(damaged))
          .isInstanceOf(Wire.Malformed.class);
    }
  }

  private record LaterDecision(int rows, List<PackedColumn> columns) {}

  @Test
  void anUnknownColumnIsSkippedUnlessItIsNeeded() {
    assertThat(ExposureFile.decodeDecision(withExtraColumn(false)).objectIds()).containsExactly(1);
    assertThatThrownBy(() -> ExposureFile.decodeDecision(withExtraColumn(true)))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("'extra'");
  }

  private static byte[] withExtraColumn(boolean needed) {
    return Envelope.encode(
        new LaterDecision(
            1,
            List.of(
                PackedColumn.of("objectX", 1, (_, block, _) -> block[0] = 1),
                new PackedColumn("extra", needed, List.of()),
                PackedColumn.of("objectY", 1, (_, block, _) -> block[0] = 0))));
  }
}
