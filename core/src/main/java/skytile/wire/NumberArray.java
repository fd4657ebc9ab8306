package skytile.wire;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;

/** The arrays of numbers, each copied whole to or from a buffer, whose position moves past it. */
public enum NumberArray {
  BYTES(byte[].class, Byte.BYTES),
  INTS(int[].class, Integer.BYTES),
  LONGS(long[].class, Long.BYTES),
  FLOATS(float[].class, Float.BYTES),
  DOUBLES(double[].class, Double.BYTES);

  private static final NumberArray[] KINDS = values();

  final Class<?> type;
  private final int elementBytes;

  NumberArray(Class<?> type, int elementBytes) {
    this.type = type;
    this.elementBytes = elementBytes;
  }

  /** The length of an array's elements. */
  public static int bytes(Object array) {
    for (NumberArray kind : KINDS) {
      if (kind.type == array.getClass()) {
        return Math.multiplyExact(Array.getLength(array), kind.elementBytes);
      }
    }
    throw new IllegalArgumentException("not an array of numbers: " + array.getClass());
  }

  public static void write(ByteBuffer out, Object array) {
    switch (array) {
      case int[] ints -> out.asIntBuffer().put(ints);
      case long[] longs -> out.asLongBuffer().put(longs);
      case float[] floats -> out.asFloatBuffer().put(floats);
      case double[] doubles -> out.asDoubleBuffer().put(doubles);
      default -> out.put(out.position(), (byte[]) array);
    }
    out.position(out.position() + bytes(array));
  }

  /** Refuses a count that the remaining bytes could not hold. */
  public Object read(ByteBuffer in, int count) {
    if (count < 0 || count > in.remaining() / elementBytes) {
      throw new Wire.Malformed("a count of " + count + " with " + in.remaining() + " bytes left");
    }
    Object array = Array.newInstance(type.componentType(), count);
    switch (this) {
      case BYTES -> in.get(in.position(), (byte[]) array);
      case INTS -> in.asIntBuffer().get((int[]) array);
      case LONGS -> in.asLongBuffer().get((long[]) array);
      case FLOATS -> in.asFloatBuffer().get((float[]) array);
      case DOUBLES -> in.asDoubleBuffer().get((double[]) array);
    }
    in.position(in.position() + count * elementBytes);
    return array;
  }
}
