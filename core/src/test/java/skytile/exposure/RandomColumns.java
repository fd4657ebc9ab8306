package skytile.exposure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;

/** A survey's own columns, which are declared at random as it goes on, and values for them. */
public final class RandomColumns {
  private static final List<Column.Type> TYPES = List.of(Column.Type.values());
  private static final long[] EDGES = {
    0,
    1,
    -1,
    Long.MIN_VALUE,
    Long.MAX_VALUE,
    Integer.MIN_VALUE,
    Integer.MAX_VALUE,
    0x7f80_0000L,
    0x7ff0L << 48,
    Float.floatToIntBits(7.038531E-26f)
  };

  private final SplittableRandom random;
  private final List<Column> declared = new ArrayList<>();

  public RandomColumns(long seed) {
    random = new SplittableRandom(seed);
  }

  public List<Column> declared() {
    return List.copyOf(declared);
  }

  /** Declares some more, of which neighbours are often alike. */
  public RandomColumns declare(int count) {
    for (int left = Math.min(count, Column.MAX_COUNT - declared.size()); left > 0; ) {
      Column.Type type = TYPES.get(random.nextInt(TYPES.size()));
      boolean history = random.nextBoolean();
      int alike = random.nextInt(4) == 0 ? random.nextInt(1, left + 1) : 1;
      for (; alike > 0; alike--, left--) {
        declared.add(new Column("own" + declared.size(), type, history));
      }
    }
    return this;
  }

  /** The next exposure of the survey, before which more columns are sometimes declared. */
  public Exposure next(Exposure exposure) {
    if (random.nextInt(4) == 0) {
      declare(random.nextInt(40) == 0 ? Column.MAX_COUNT : random.nextInt(1, 4));
    }
    return random.nextInt(8) == 0 ? exposure : exposure.with(extras(values(exposure.size())));
  }

  /** Each row's values by their numbers. A column is full, sparse or empty, and tame or wild. */
  public List<Map<Integer, Long>> values(int rows) {
    List<Map<Integer, Long>> values =
        IntStream.range(0, rows).<Map<Integer, Long>>mapToObj(_ -> new TreeMap<>()).toList();
    for (int number = 0; number < declared.size(); number++) {
      double filled = List.of(1.0, 1.0, 0.9, 0.1, 0.0).get(random.nextInt(5));
      long base = random.nextLong();
      int spread = List.of(0, 3, 20, 63).get(random.nextInt(4));
      for (Map<Integer, Long> row : values) {
        long bits =
            spread == 63 && random.nextBoolean()
                ? EDGES[random.nextInt(EDGES.length)]
                : base + (random.nextLong() >>> 1 >>> (63 - spread));
        if (random.nextDouble() < filled) {
          row.put(number, as(declared.get(number).type(), bits));
        }
      }
    }
    return values;
  }

  private static long as(Column.Type type, long bits) {
    return switch (type) {
      case BOOLEAN -> bits & 1;
      case INT -> (int) bits;
      case LONG -> bits;
      case FLOAT -> Float.floatToIntBits(Float.intBitsToFloat((int) bits));
      case DOUBLE -> Double.doubleToLongBits(Double.longBitsToDouble(bits));
    };
  }

  public Extras extras(List<Map<Integer, Long>> values) {
    return extras(declared, values);
  }

  public static Extras extras(List<Column> declared, List<Map<Integer, Long>> values) {
    ExtrasBuffer extras = new ExtrasBuffer();
    int[] order = Column.inRowOrder(declared);
    for (int row = 0; row < values.size(); row++) {
      for (int number : order) {
        Long bits = values.get(row).get(number);
        if (bits != null) {
          extras.put(row, number, declared.get(number), bits);
        }
      }
    }
    return extras.build();
  }

  public static Map<Integer, Long> valuesOf(ExtraRows extras, int row) {
    Map<Integer, Long> values = new TreeMap<>();
    for (ExtraCells cell = extras.cells(row); cell.next(); ) {
      values.put(cell.number(), cell.bits());
    }
    return values;
  }

  /** The same of a detection that Avro's own reader gave. */
  public static Map<Integer, Long> valuesOf(GenericRecord detection) {
    Map<Integer, Long> values = new TreeMap<>();
    for (Schema.Field field : detection.getSchema().getFields()) {
      Object value = detection.get(field.pos());
      if (field.name().startsWith("own") && value != null) {
        values.put(
            Integer.parseInt(field.name().substring(3)),
            switch (value) {
              case Boolean truth -> truth ? 1L : 0L;
              case Float real -> (long) Float.floatToRawIntBits(real);
              case Double real -> Double.doubleToRawLongBits(real);
              default -> ((Number) value).longValue();
            });
      }
    }
    return values;
  }

  /** Those of a row's values that a history has. */
  public Map<Integer, Long> ofHistories(Map<Integer, Long> values) {
    Map<Integer, Long> some = new TreeMap<>(values);
    some.keySet().removeIf(number -> !declared.get(number).history());
    return some;
  }

  /** A row's bytes, to compare. */
  public static String describe(ExtraRows extras, int row) {
    return HexFormat.of()
        .formatHex(Arrays.copyOfRange(extras.bytes(), extras.start(row), extras.end(row)));
  }
}
