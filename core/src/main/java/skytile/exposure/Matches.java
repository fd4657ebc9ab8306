package skytile.exposure;

import java.util.Arrays;

/**
 * What association decided about some detections, beside their Avro records. Recipe 1 decides
 * neither value, so its detections have zeros.
 *
 * @param confidences for each detection, as in {@link Decision#confidences}
 * @param shifts for each detection, its chip's shift along east and then north of its object's
 *     anchor, in micro-arcseconds. Empty if all are zero
 */
public record Matches(byte[] confidences, int[] shifts) {
  public Matches {
    if (Arrays.stream(shifts).allMatch(shift -> shift == 0)) {
      shifts = new int[0];
    }
  }

  public static Matches ofRecipe1(int detections) {
    return new Matches(new byte[detections], new int[0]);
  }

  public int size() {
    return confidences.length;
  }

  Matches range(int from, int to) {
    return new Matches(
        Arrays.copyOfRange(confidences, from, to),
        shifts.length == 0 ? shifts : Arrays.copyOfRange(shifts, 2 * from, 2 * to));
  }

  /** From 0 to 255. */
  public int confidence(int row) {
    return Byte.toUnsignedInt(confidences[row]);
  }

  public int eastShift(int row) {
    return shifts.length == 0 ? 0 : shifts[2 * row];
  }

  public int northShift(int row) {
    return shifts.length == 0 ? 0 : shifts[2 * row + 1];
  }
}
