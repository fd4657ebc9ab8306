package skytile.table;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import skytile.exposure.Column;
import skytile.exposure.ExtrasBuffer;
import skytile.world.BadInput;

/**
 * One of a survey's own columns, as a table has it. Its values are kept as they are, unless they
 * are {@linkplain Conversion#ofOwn fluxes in another unit}. A number is rounded to a float or a
 * double, but never to a whole number.
 *
 * @param name as the table spells it
 * @param slot where a {@link Row} shows it
 */
public record DeclaredColumn(
    int number, Column column, String name, int slot, int maskSlot, Conversion storage) {
  private static final double EXACT_INTEGERS = 0x1p53;

  /** Those of the found columns that are in this list, with its numbers, in the order of a row. */
  public static List<DeclaredColumn> among(List<DeclaredColumn> found, List<Column> counted) {
    Map<Column, DeclaredColumn> byColumn =
        found.stream().collect(Collectors.toMap(DeclaredColumn::column, it -> it));
    return Arrays.stream(Column.inRowOrder(counted))
        .boxed()
        .flatMap(
            number ->
                Stream.ofNullable(byColumn.get(counted.get(number)))
                    .map(
                        it ->
                            new DeclaredColumn(
                                number, it.column, it.name, it.slot, it.maskSlot, it.storage)))
        .toList();
  }

  /** Whether its values are saved as other numbers than the table has. */
  public boolean isScaled() {
    return storage.isScaled();
  }

  /** Adds the row's value, unless it has none. */
  public void read(Row row, ExtrasBuffer into) {
    if (hasValue(row)) {
      bits(row).ifPresent(bits -> into.put(0, number, column, bits));
    }
  }

  /**
   * The row's value whatever the type: a Long if it is surely whole or is a truth, and NaN for
   * none.
   */
  public Number number(Row row) {
    Number written = numberAsWritten(row);
    if (written instanceof Long || !hasValue(row)) {
      return written;
    } else if (row.losesDigits(slot)) {
      throw new BadInput(
          "it is a whole number of 2^63 or more, or a large one with a decimal point, which would"
              + " lose digits");
    }
    double value = written.doubleValue();
    boolean isWhole =
        Math.abs(value) < storage.exactIntegers()
            && Double.compare(value, (double) (long) value) == 0
            && !row.isRoundedToWhole(slot);
    return isWhole ? (Number) (long) value : (Number) value;
  }

  /** The same, but that a real is never a Long, and may have lost digits. */
  public Number numberAsWritten(Row row) {
    if (!hasValue(row)) {
      return Double.NaN;
    } else if (row.isInteger(slot)) {
      return row.integer(slot);
    } else if (row.isText(slot) && row.text(slot).matches("(?i)true|false")) {
      return truth(row);
    }
    return real(row);
  }

  private boolean hasValue(Row row) {
    return !row.saysNoValue(slot) && !row.isTrue(maskSlot) && !storage.isNull(row, slot);
  }

  private OptionalLong bits(Row row) {
    return switch (column.type()) {
      case DOUBLE -> OptionalLong.of(Double.doubleToLongBits(real(row)));
      case FLOAT -> OptionalLong.of(Float.floatToIntBits(asFloat(row)));
      case BOOLEAN -> isNan(row) ? OptionalLong.empty() : OptionalLong.of(truth(row));
      case LONG -> isNan(row) ? OptionalLong.empty() : OptionalLong.of(whole(row));
      case INT -> isNan(row) ? OptionalLong.empty() : OptionalLong.of(asInt(whole(row)));
    };
  }

  /** Programs keep whole numbers with gaps as reals, with NaN in the gaps. */
  private boolean isNan(Row row) {
    return row.isReal(slot) && Double.isNaN(row.real(slot));
  }

  private double real(Row row) {
    if (!row.isText(slot)) {
      return row.nearestDouble(slot) * storage.scale();
    }
    return switch (row.text(slot).toLowerCase(Locale.ROOT)) {
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> row.real(slot);
    };
  }

  private float asFloat(Row row) {
    double value = real(row);
    float nearest = row.isText(slot) || storage.isScaled() ? (float) value : row.nearestFloat(slot);
    if (Float.isInfinite(nearest) && Double.isFinite(value)) {
      throw new BadInput(value + " is too large for a float");
    }
    return nearest;
  }

  private long whole(Row row) {
    if (row.isReal(slot) && Math.abs(row.real(slot)) >= EXACT_INTEGERS) {
      throw new BadInput(
          "%s is too large for %s, or is a real that may have lost digits"
              .formatted(
                  Row.quote(row.text(slot)),
                  column.type() == Column.Type.INT ? "an int" : "a long"));
    }
    requireUnrounded(row);
    return storage.integer(row, slot);
  }

  private void requireUnrounded(Row row) {
    if (row.isRoundedToWhole(slot)) {
      throw new BadInput(
          "the value is only near %s, and is not rounded to a whole number"
              .formatted(row.text(slot)));
    }
  }

  private static long asInt(long value) {
    if (value != (int) value) {
      throw new BadInput(
          "%s is not within %s to %s, as an int is"
              .formatted(value, Integer.MIN_VALUE, Integer.MAX_VALUE));
    }
    return value;
  }

  private long truth(Row row) {
    requireUnrounded(row);
    return switch (row.text(slot).toLowerCase(Locale.ROOT)) {
      case "true", "t", "1", "1.0" -> 1;
      case "false", "f", "0", "0.0" -> 0;
      default -> throw new BadInput(Row.quote(row.text(slot)) + " is not true, false, 1 or 0");
    };
  }
}
