package skytile.export;

import java.util.Arrays;
import skytile.export.Layout.Bits;
import skytile.export.Layout.Field;
import skytile.sky.RadixSort;
import skytile.world.Invariants;

/**
 * Up to so many rows of one {@link Layout}, with an array for each word. For one thread at a time.
 */
final class Rows {
  private final long[][] words;
  private final int capacity;
  private int size;

  Rows(Layout layout, int capacity) {
    words = new long[layout.rowBytes() / Long.BYTES][0];
    this.capacity = capacity;
  }

  int size() {
    return size;
  }

  int room() {
    return capacity - size;
  }

  int rowBytes() {
    return Long.BYTES * words.length;
  }

  void clear() {
    for (long[] word : words) {
      Arrays.fill(word, 0, size, 0);
    }
    size = 0;
  }

  /** Adds rows of zeros and nulls, and gives the first. */
  int add(int count) {
    Invariants.check(count <= room(), "rows stay within their bound");
    size += count;
    if (size > words[0].length) {
      int length = Math.clamp(4L * words[0].length, size, capacity);
      Arrays.setAll(words, at -> Arrays.copyOf(words[at], length));
    }
    return size - count;
  }

  /** Adds so many of another's rows, from a place in a list of them on. */
  void addCopies(Rows from, int[] rows, int first, int count) {
    int to = add(count);
    for (int word = 0; word < words.length; word++) {
      long[] source = from.words[word];
      long[] target = words[word];
      for (int at = 0; at < count; at++) {
        target[to + at] = source[rows[first + at]];
      }
    }
  }

  /** Adds rows that lie end to end. */
  void addWhole(long[] rows, int count) {
    int to = add(count);
    for (int word = 0; word < words.length; word++) {
      long[] target = words[word];
      for (int at = 0; at < count; at++) {
        target[to + at] = rows[at * words.length + word];
      }
    }
  }

  /** Lays so many of its rows end to end, from a place in a list of them on. */
  void copyWhole(int[] rows, int first, int count, long[] into) {
    for (int word = 0; word < words.length; word++) {
      long[] source = words[word];
      for (int at = 0; at < count; at++) {
        into[at * words.length + word] = source[rows[first + at]];
      }
    }
  }

  /** Gives a row its value in a column where it has none yet. */
  void set(int row, Field field, long value) {
    set(row, field.value(), value);
    if (field.isOptional()) {
      set(row, field.present(), 1);
    }
  }

  void set(int row, Bits bits, long value) {
    word(bits)[row] |= bits.holding(value);
  }

  /** Each row's word that has these bits, until rows are added. The array may be longer. */
  long[] word(Bits bits) {
    return words[bits.word()];
  }

  /** The first word. In a HATS catalog it is the row's cell of order 29. */
  long key(int row) {
    return words[0][row];
  }

  /** The rows by rising key, and then in their order. */
  int[] byKey() {
    return RadixSort.order(Arrays.copyOf(words[0], size));
  }
}
