package skytile.export;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import skytile.alert.ObjectColumn;

/**
 * The columns of a table, and their places in a row of a few words. Rows of one width can be
 * sorted, kept on disk and searched there, whatever their table.
 */
final class Layout {
  /** Some bits of one of a row's words. */
  record Bits(int word, int shift, long mask) {
    /** Those that hold nothing. */
    static final Bits NONE = new Bits(0, 0, 0);

    /** A word that has a value in these bits, and nothing else. */
    long holding(long value) {
      return (value & mask) << shift;
    }

    long of(long word) {
      return word >>> shift & mask;
    }

    Bits part(int first, int count) {
      return new Bits(word, shift + first, -1L >>> -count);
    }
  }

  /**
   * A column.
   *
   * @param value a whole number, a band's code or a boolean as it is, and any other as its bits
   * @param present set unless it is null, or {@link Bits#NONE} if it never is
   * @param repeats whether a dictionary of its values is worth a try
   */
  record Field(String name, ObjectColumn.Type type, Bits value, Bits present, boolean repeats) {
    boolean isOptional() {
      return present.mask() != 0;
    }
  }

  private final String name;
  private final List<Field> fields = new ArrayList<>();
  private final IntArrayList usedBits = new IntArrayList();

  Layout(String name) {
    this.name = name;
  }

  String name() {
    return name;
  }

  List<Field> fields() {
    return fields;
  }

  int rowBytes() {
    return Long.BYTES * usedBits.size();
  }

  Field add(String name, ObjectColumn.Type type, boolean isOptional, boolean repeats) {
    Bits value = reserve(type);
    Bits present = isOptional ? reserve(ObjectColumn.Type.BOOLEAN) : Bits.NONE;
    fields.add(new Field(name, type, value, present, repeats));
    return fields.getLast();
  }

  /** Adds a column whose bits are reserved already. It is never null. */
  void addView(String name, ObjectColumn.Type type, Bits value, boolean repeats) {
    fields.add(new Field(name, type, value, Bits.NONE, repeats));
  }

  /** Takes room for a value in the first word that has it. */
  Bits reserve(ObjectColumn.Type type) {
    int width =
        switch (type) {
          case BOOLEAN -> 1;
          case BAND -> 3;
          case INT, FLOAT -> Integer.SIZE;
          case LONG, DOUBLE -> Long.SIZE;
        };
    int word = 0;
    while (word < usedBits.size() && usedBits.getInt(word) + width > Long.SIZE) {
      word++;
    }
    usedBits.size(Math.max(usedBits.size(), word + 1));
    int shift = usedBits.set(word, usedBits.getInt(word) + width);
    return new Bits(word, shift, -1L >>> -width);
  }
}
