package skytile.exposure;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import skytile.sky.Position;
import skytile.sky.Quadrilateral;
import skytile.sky.Vector;
import skytile.wire.Wire;
import skytile.world.BadInput;

/**
 * Where an exposure's working chips lay on the sky, and how deep each saw.
 *
 * <p>Its bytes are the chips by rising number, little-endian: the number (1 byte), the depth (a
 * float), and the ra and dec of each corner (doubles). An exposure without coverage has no bytes.
 */
public record Coverage(byte[] bytes) {
  public static final Coverage NONE = new Coverage(new byte[0]);

  public static final int CORNERS = 4;
  private static final double MARGIN_DEG = 1e-5;
  private static final int CHIP_BYTES = 1 + Float.BYTES + CORNERS * 2 * Double.BYTES;
  private static final VarHandle FLOATS =
      MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle DOUBLES =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * One that worked.
   *
   * @param limitFlux its 5-sigma depth in nJy
   * @param corners four, in order
   */
  public record Chip(int chip, float limitFlux, List<Position> corners) {
    /** Throws {@link BadInput} if the corners make no chip. */
    public Quadrilateral outline() {
      return Quadrilateral.of(corners.stream().map(Position::vector).toList());
    }
  }

  public Coverage {
    if (bytes.length % CHIP_BYTES != 0) {
      throw new Wire.Malformed("a coverage of " + bytes.length + " bytes is no list of chips");
    }
  }

  public static Coverage ofBytes(byte[] bytes) {
    return bytes.length == 0 ? NONE : new Coverage(bytes);
  }

  /** Of valid chips with distinct numbers, in any order. */
  public static Coverage of(Collection<Chip> chips) {
    ByteBuffer out = ByteBuffer.allocate(chips.size() * CHIP_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (Chip chip : chips.stream().sorted(Comparator.comparingInt(Chip::chip)).toList()) {
      out.put((byte) chip.chip()).putFloat(chip.limitFlux());
      chip.corners().forEach(corner -> out.putDouble(corner.raDeg()).putDouble(corner.decDeg()));
    }
    return ofBytes(out.array());
  }

  public static float checkLimitFlux(double nanojanskys) {
    float flux = (float) nanojanskys;
    if (!(flux > 0 && Float.isFinite(flux))) {
      throw new BadInput(
          "a depth must be a finite flux above 0, not %s; leave out a chip whose depth is unknown"
              .formatted(Double.isNaN(nanojanskys) ? "an empty value or NaN" : nanojanskys));
    }
    return flux;
  }

  public boolean isEmpty() {
    return bytes.length == 0;
  }

  /** How many chips. */
  public int size() {
    return bytes.length / CHIP_BYTES;
  }

  /** By rising number. */
  public List<Chip> chips() {
    return IntStream.range(0, size()).mapToObj(this::chip).toList();
  }

  public Coverage without(IntPredicate dropped) {
    return of(chips().stream().filter(it -> !dropped.test(it.chip())).toList());
  }

  /** The depth of the deepest chip that holds a direction. This is the quick way for one alone. */
  public OptionalDouble limitAt(Vector direction) {
    return limitAt(direction, direction.position());
  }

  /** The same, for those who have the direction's position at hand. */
  public OptionalDouble limitAt(Vector direction, Position place) {
    double deepest = Double.POSITIVE_INFINITY;
    for (Chip chip : near(place, 0)) {
      if (chip.limitFlux() < deepest && chip.outline().contains(direction)) {
        deepest = chip.limitFlux();
      }
    }
    return Double.isFinite(deepest) ? OptionalDouble.of(deepest) : OptionalDouble.empty();
  }

  /** At least the chips that come within a distance of a place. It compares boxes in ra and dec. */
  public List<Chip> near(Position place, double radiusDeg) {
    double height = radiusDeg + MARGIN_DEG;
    double poleward = Math.abs(place.decDeg()) + height;
    double width = poleward < 90 ? height / Math.cos(Math.toRadians(poleward)) : 360;
    List<Chip> near = new ArrayList<>();
    for (int index = 0; index < size(); index++) {
      if (mayOverlap(index, place, width, height)) {
        near.add(chip(index));
      }
    }
    return near;
  }

  private boolean mayOverlap(int index, Position place, double halfWidth, double halfHeight) {
    double ra = ra(index, 0);
    double across = 0;
    for (int corner = 1; corner < CORNERS; corner++) {
      double east = Math.abs(turn(ra(index, corner) - ra));
      across = east > across ? east : across;
    }
    if (across > 20) {
      return true; // It may hold a pole.
    }
    if (Math.abs(turn(place.raDeg() - ra)) > across + halfWidth) {
      return false;
    }
    // An edge bulges towards the pole, by less than the second term.
    double reach = halfHeight + Math.toRadians(across) * across / 2;
    int sides = 0;
    for (int corner = 0; corner < CORNERS; corner++) {
      double north = dec(index, corner) - place.decDeg();
      sides += north > reach ? 1 : north < -reach ? -1 : 0;
    }
    return Math.abs(sides) < CORNERS;
  }

  private static double turn(double degrees) {
    return degrees > 180 ? degrees - 360 : degrees < -180 ? degrees + 360 : degrees;
  }

  private Chip chip(int index) {
    Position[] corners = new Position[CORNERS];
    Arrays.setAll(corners, corner -> new Position(ra(index, corner), dec(index, corner)));
    int at = index * CHIP_BYTES;
    return new Chip(
        Byte.toUnsignedInt(bytes[at]), (float) FLOATS.get(bytes, at + 1), List.of(corners));
  }

  private double ra(int index, int corner) {
    return angle(index, 2 * corner);
  }

  private double dec(int index, int corner) {
    return angle(index, 2 * corner + 1);
  }

  private double angle(int index, int nth) {
    return (double) DOUBLES.get(bytes, index * CHIP_BYTES + 1 + Float.BYTES + nth * Double.BYTES);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Coverage coverage && Arrays.equals(bytes, coverage.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "coverage of " + size() + (size() == 1 ? " chip" : " chips");
  }
}
