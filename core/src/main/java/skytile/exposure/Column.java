package skytile.exposure;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import skytile.world.BadInput;

/**
 * One of a survey's own columns. Each may be null in any row. A survey's columns are a list that
 * only grows, and a column's place in that list, from 0, is its <em>number</em>. Stored rows name
 * their columns by number.
 *
 * @param history whether the entries of a history have it too, and not only an alert's detection
 */
public record Column(String name, Type type, boolean history) {
  /** How many a survey may declare in all. */
  public static final int MAX_COUNT = 128;

  /** What a column holds. */
  public enum Type {
    BOOLEAN(0, 1),
    INT(1, Integer.BYTES),
    LONG(2, Long.BYTES),
    FLOAT(3, Float.BYTES),
    DOUBLE(4, Double.BYTES);

    private static final Type[] BY_CODE = values();

    private final int code;
    private final int bytes;

    Type(int code, int bytes) {
      this.code = code;
      this.bytes = bytes;
    }

    /** Its stored form. */
    int code() {
      return code;
    }

    static Type ofCode(int code) {
      return BY_CODE[code];
    }

    public int bytes() {
      return bytes;
    }

    /** A value as a real number, from what {@link ExtraCells#bits} gives. */
    public double toDouble(long bits) {
      return switch (this) {
        case FLOAT -> Float.intBitsToFloat((int) bits);
        case DOUBLE -> Double.longBitsToDouble(bits);
        case BOOLEAN, INT, LONG -> (double) bits;
      };
    }

    /** The same as text, which reads back exactly. */
    public String toText(long bits) {
      return switch (this) {
        case BOOLEAN -> Boolean.toString(bits != 0);
        case INT, LONG -> Long.toString(bits);
        case FLOAT -> Float.toString(Float.intBitsToFloat((int) bits));
        case DOUBLE -> Double.toString(Double.longBitsToDouble(bits));
      };
    }

    /** As users write it, which is also its name in Avro. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    public static Type parse(String label) {
      return Arrays.stream(values())
          .filter(type -> type.label().equals(label))
          .findAny()
          .orElseThrow(
              () ->
                  new BadInput(
                      "the type '" + label + "' is not one of boolean, int, long, float, double"));
    }
  }

  /** Reads a declaration, as {@link #toString} writes it. */
  public static Column parse(String declaration) {
    List<String> words = List.of(declaration.split(":", -1));
    boolean history = words.size() == 3 && words.getLast().equals("history");
    BadInput.require(
        words.size() == 2 || history,
        "'%s' is not NAME:TYPE or NAME:TYPE:history, such as reliability:float"
            .formatted(declaration));
    return new Column(requireName(words.getFirst()), Type.parse(words.get(1)), history);
  }

  /** Reads what {@link #format} writes. */
  public static List<Column> parseAll(String list) {
    return list.isEmpty()
        ? List.of()
        : Arrays.stream(list.split(",", -1)).map(Column::parse).toList();
  }

  /** Their declarations, with commas between them. */
  public static String format(List<Column> columns) {
    return columns.stream().map(Column::toString).collect(Collectors.joining(","));
  }

  /** Avro, SQL, ADQL and URLs all take such a name as it is. */
  static String requireName(String name) {
    BadInput.require(
        name.matches("[A-Za-z]\\w{0,63}"),
        "a column's name is up to 64 ASCII letters, digits and _, and starts with a letter; '%s' is not"
            .formatted(name));
    return name;
  }

  /** The numbers of some columns, in the order in which a row's {@link ExtraCells} have them. */
  public static int[] inRowOrder(List<Column> declared) {
    return IntStream.range(0, declared.size())
        .boxed()
        .sorted(Comparator.comparing(number -> !declared.get(number).history()))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** As it is declared, such as {@code reliability:float:history}. */
  @Override
  public String toString() {
    return name + ":" + type.label() + (history ? ":history" : "");
  }
}
