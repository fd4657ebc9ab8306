package skytile.table.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import skytile.exposure.Band;
import skytile.exposure.CheckedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.Heading;
import skytile.exposure.Ids;

/** Exposures and bodies for tests. */
public final class Samples {
  public static final Heading HEADING = new Heading(7, 61409.25, Band.R);

  private Samples() {}

  /** Rows over 200 chips, with every kind of value that a row may hold. */
  public static Exposure exposure(long seed, int size) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] keys = new int[size];
    double[] ra = new double[size];
    double[] dec = new double[size];
    float[] flux = new float[size];
    float[] fluxErr = new float[size];
    int[] flags = new int[size];
    for (int row = 0; row < size; row++) {
      keys[row] = Ids.key((int) (200L * row / size), row % Math.ceilDiv(size, 100));
      ra[row] = random.nextDouble(150, 153);
      dec[row] = random.nextDouble(-1.5, 1.5);
      flux[row] = random.nextInt(50) == 0 ? Float.NaN : (float) random.nextGaussian(0, 1e4);
      fluxErr[row] = random.nextInt(50) == 0 ? Float.NaN : random.nextFloat(100, 900);
      flags[row] = random.nextInt(8) == 0 ? random.nextInt() : 0;
    }
    Arrays.sort(keys);
    return new Exposure(7, HEADING.mjd(), HEADING.band(), keys, ra, dec, flux, fluxErr, flags);
  }

  static List<UploadReader.Part> byChip(UploadFormat format, Exposure exposure) {
    List<UploadReader.Part> parts = new ArrayList<>();
    for (int from = 0, to = 0; from < exposure.size(); from = to) {
      int chip = Ids.chipOf(exposure.keys()[from]);
      while (to < exposure.size() && Ids.chipOf(exposure.keys()[to]) == chip) {
        to++;
      }
      byte[] table = ExposureWriter.write(format, exposure, from, to);
      parts.add(UploadReader.Part.named("" + chip, format, ByteBuffer.wrap(table)));
    }
    return parts;
  }

  static CheckedExposure read(UploadFormat format, byte[] body) {
    return UploadReader.read(
        HEADING, List.of(UploadReader.Part.whole(format, ByteBuffer.wrap(body))));
  }

  static CheckedExposure csv(String body) {
    return read(UploadFormat.CSV, body.getBytes(UTF_8));
  }
}
