package skytile.exposure;

import java.util.Arrays;
import java.util.Locale;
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
    BOOLEAN,
    INT,
    LONG,
    FLOAT,
    DOUBLE;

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

  /** As it is declared, such as {@code reliability:float:history}. */
  @Override
  public String toString() {
    return name + ":" + type.label() + (history ? ":history" : "");
  }
}
