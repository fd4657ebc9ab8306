package skytile.sky;

import java.util.Arrays;

/**
 * Orders cells and ids in linear time. Those of one field share many bits, and the highest of the
 * others tell nearly all apart, so only those are sorted on. It needs 24 bytes for each key, and
 * more for many that tie on those.
 */
public final class RadixSort {
  private static final int MAX_DIGIT_BITS = 11;

  /** With so many bits more than would count the keys, few of them tie. */
  private static final int SPARE_BITS = 11;

  private static final int MAX_INSERTED = 24;

  private RadixSort() {}

  /** The places of the keys, which are not negative, by rising key and then rising place. */
  public static int[] order(long[] keys) {
    int size = keys.length;
    long varying = 0;
    for (long key : keys) {
      varying |= key ^ keys[0];
    }
    long[] from = new long[size];
    int[] order = new int[size];
    for (int at = 0; at < size; at++) {
      from[at] = Long.compress(keys[at], varying);
      order[at] = at;
    }
    if (size <= MAX_INSERTED) {
      insert(from, order, 0, size);
      return order;
    }
    int bits = Long.bitCount(varying);
    int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(size);
    int widest = Math.min(sizeBits, MAX_DIGIT_BITS);
    int passes = Math.ceilDiv(Math.min(bits, sizeBits + SPARE_BITS), widest);
    int digitBits = Math.min(widest, Math.ceilDiv(bits, Math.max(1, passes)));
    int lowBits = Math.max(0, bits - passes * digitBits);
    int[] starts = new int[1 << digitBits];
    long[] to = new long[size];
    int[] next = new int[size];
    for (int shift = lowBits; shift < bits; shift += digitBits) {
      findStarts(from, shift, starts);
      distribute(from, order, shift, starts, to, next);
      long[] spareKeys = from;
      int[] spareOrder = order;
      from = to;
      order = next;
      to = spareKeys;
      next = spareOrder;
    }
    if (lowBits > 0) {
      settleTies(from, order, lowBits);
    }
    return order;
  }

  /** Orders each stretch of keys that differ only in their low bits. */
  private static void settleTies(long[] keys, int[] order, int lowBits) {
    for (int first = 0, end = 1; first < keys.length; first = end++) {
      while (end < keys.length && (keys[end] ^ keys[first]) >>> lowBits == 0) {
        end++;
      }
      if (end - first <= MAX_INSERTED) {
        insert(keys, order, first, end);
      } else {
        int[] places = Arrays.copyOfRange(order, first, end);
        int[] within = order(Arrays.copyOfRange(keys, first, end));
        for (int at = 0; at < within.length; at++) {
          order[first + at] = places[within[at]];
        }
      }
    }
  }

  private static void insert(long[] keys, int[] order, int first, int end) {
    for (int next = first + 1; next < end; next++) {
      long key = keys[next];
      int place = order[next];
      int at = next;
      for (; at > first && keys[at - 1] > key; at--) {
        keys[at] = keys[at - 1];
        order[at] = order[at - 1];
      }
      keys[at] = key;
      order[at] = place;
    }
  }

  private static void findStarts(long[] keys, int shift, int[] starts) {
    Arrays.fill(starts, 0);
    for (long key : keys) {
      starts[(int) (key >>> shift) & (starts.length - 1)]++;
    }
    for (int digit = 0, start = 0; digit < starts.length; digit++) {
      int count = starts[digit];
      starts[digit] = start;
      start += count;
    }
  }

  private static void distribute(
      long[] keys, int[] order, int shift, int[] starts, long[] keysOut, int[] orderOut) {
    for (int at = 0; at < keys.length; at++) {
      int place = starts[(int) (keys[at] >>> shift) & (starts.length - 1)]++;
      keysOut[place] = keys[at];
      orderOut[place] = order[at];
    }
  }
}
