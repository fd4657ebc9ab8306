package skytile.exposure;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Extras that nobody changes.
 *
 * @param ends of each row up to the last that has a value
 */
public record Extras(byte[] bytes, int[] ends) implements ExtraRows {
  /** Of any number of rows that hold only nulls. */
  public static final Extras NONE = new Extras(new byte[0], new int[0]);

  /** Of one row. */
  public static Extras ofRow(byte[] bytes) {
    return bytes.length == 0 ? NONE : new Extras(bytes, new int[] {bytes.length});
  }

  public boolean isEmpty() {
    return ends.length == 0;
  }

  /** As a message holds them, in a component that release 3 does not have. */
  public Optional<Extras> ifAny() {
    return isEmpty() ? Optional.empty() : Optional.of(this);
  }

  @Override
  public int end(int row) {
    return row < ends.length ? ends[row] : bytes.length;
  }

  /** Whether each value's number is that of a column of its kind. */
  public boolean fit(List<Column> columns) {
    for (int row = 0; row < ends.length; row++) {
      for (ExtraCells cell = cells(row); cell.next(); ) {
        if (cell.number() >= columns.size()
            || cell.kind() != ExtraCells.kindOf(columns.get(cell.number()))) {
          return false;
        }
      }
    }
    return true;
  }

  /** About what they take of memory. */
  public int size() {
    return bytes.length + Integer.BYTES * ends.length;
  }

  /** The rows from the first to just before the second. */
  public Extras range(int from, int to) {
    if (isEmpty()) {
      return NONE;
    }
    ExtrasBuffer range = new ExtrasBuffer(start(to) - start(from));
    for (int row = from; row < to; row++) {
      range.add(row - from, this, row);
    }
    return range.build();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Extras extras
        && Arrays.equals(bytes, extras.bytes)
        && Arrays.equals(ends, extras.ends);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return bytes.length + " bytes of extras in " + ends.length + " rows";
  }
}
