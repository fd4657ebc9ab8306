package skytile.exposure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.sky.Healpix;
import skytile.wire.Wire;

class DecisionOffsetsTest {
  private static final double ARCSEC = 1 / 3600.0;

  /** The poles, RA 0, and corners where three and four faces meet. */
  private static final double[][] PLACES = {{0, 90}, {10, -90}, {0, 0}, {45, 0}, {90, 41.81}};

  private record Decided(Exposure rows, Decision decision) {}

  /** A fifth of the rows are founders. */
  private static Decided around(double[] place, int size, double scatterArcsec, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Exposure rows = Exposure.blank(1, 61_000, Band.R, size);
    long[] ids = new long[size];
    byte[] confidences = new byte[size];
    for (int row = 0; row < size; row++) {
      rows.ra()[row] = ra(random.nextGaussian(place[0], 0.01));
      rows.dec()[row] = dec(random.nextGaussian(place[1], 0.01));
      double scatter = random.nextInt(5) == 0 ? 0 : scatterArcsec * ARCSEC;
      ids[row] =
          Healpix.index(
              Healpix.MAX_ORDER,
              scatter == 0 ? rows.ra()[row] : ra(random.nextGaussian(rows.ra()[row], scatter)),
              dec(random.nextGaussian(rows.dec()[row], scatter)));
      confidences[row] = (byte) (random.nextInt(50) == 0 ? random.nextInt(256) : 255);
    }
    return new Decided(rows, new Decision(ids, confidences, random.ints(6).toArray()));
  }

  private static double ra(double degrees) {
    return (degrees + 360) % 360;
  }

  private static double dec(double degrees) {
    return Math.clamp(degrees, -90, 90);
  }

  @Test
  void everyDecisionComesBackAnywhereOnTheSky() {
    for (int seed = 0; seed < 100; seed++) {
      int size = new int[] {0, 1, 300, 8192, 8193}[seed / 20];
      double scatterArcsec = new double[] {0, 0.1, 10, 1000}[seed / 5 % 4];
      Decided made = around(PLACES[seed % 5], size, scatterArcsec, seed);
      for (Decision decision :
          new Decision[] {made.decision(), Decision.ofRecipe1(made.decision().objectIds())}) {
        Decision back =
            DecisionOffsets.decode(made.rows(), DecisionOffsets.encode(made.rows(), decision));

        assertThat(ExposureFile.encode(back))
            .as("seed %s", seed)
            .isEqualTo(ExposureFile.encode(decision));
      }
    }
  }

  /** Two axes of 10.5 bits for four rows in five, and which rows those are, make 2.2 bytes. */
  @Test
  void itTakesLittleMoreThanTheEntropyOfTheOffsets() {
    Decided made = around(new double[] {20, 10}, 40_000, 0.14, 1);

    assertThat(DecisionOffsets.encode(made.rows(), made.decision()).length / 40_000.0)
        .isLessThan(2.5);
  }

  @Test
  void aDamagedDecisionOrThatOfOtherRowsIsMalformed() {
    Decided made = around(PLACES[2], 300, 0.1, 1);
    byte[] coded = DecisionOffsets.encode(made.rows(), made.decision());
    for (int size : new int[] {0, 299, 301, 9000}) {
      assertThatThrownBy(
              () -> DecisionOffsets.decode(around(PLACES[2], size, 0.1, 1).rows(), coded))
          .isInstanceOf(Wire.Malformed.class);
    }
    coded[coded.length / 2] ^= 1;
    assertThatThrownBy(() -> DecisionOffsets.decode(made.rows(), coded))
        .isInstanceOf(Wire.Malformed.class);
  }
}
