package skytile.table;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skytile.table.Declaration.Aspect;
import skytile.world.BadInput;

/** Named columns and their rows, in any format. A fault in the format is a {@code BadInput}. */
public interface Table {
  List<Column> columns();

  Metadata metadata();

  /** The rows in order, cut into pieces that different threads may scan at once. */
  List<Piece> pieces();

  /**
   * A column, and all that the file declares about it.
   *
   * @param title as the file has it, such as "RA (J2000) [deg]"
   * @param name the title without its brackets, which are among the declarations
   */
  record Column(String title, String name, List<Declaration> declarations) {
    private static final Pattern BRACKETS = Pattern.compile("[(\\[]([^)\\]]*+)[)\\]] *+");
    private static final Pattern TITLE =
        Pattern.compile("([^(\\[]++)((?:" + BRACKETS.pattern() + "){1,3})");

    public static Column titled(String title) {
      Matcher parts = TITLE.matcher(title);
      if (!parts.matches()) {
        return new Column(title, title, List.of());
      }
      Column column = new Column(title, parts.group(1).strip(), List.of());
      for (Matcher note = BRACKETS.matcher(parts.group(2)); note.find(); ) {
        column = column.with(Aspect.UNIT, note.group(1));
      }
      return column;
    }

    /** A value that is null or blank declares nothing. */
    public Column with(Aspect aspect, @Nullable Object value) {
      String text = value == null ? "" : value.toString().strip();
      return text.isEmpty() ? this : with(List.of(new Declaration(aspect, text)));
    }

    public Column with(List<Declaration> more) {
      List<Declaration> all = new ArrayList<>(declarations);
      all.addAll(more);
      return new Column(title, name, all);
    }
  }

  /**
   * A value for the whole table, such as a FITS keyword.
   *
   * @param values several if one header gives it more than once
   */
  record Parameter(Column column, List<String> values) {
    public static Parameter of(String name, String value) {
      return new Parameter(Column.titled(name), List.of(value.strip()));
    }

    /** Makes one of each name that a header repeats. */
    public static List<Parameter> ofOneHeader(List<Parameter> all) {
      Map<String, Parameter> byKey = new LinkedHashMap<>();
      for (Parameter each : all) {
        byKey
            .computeIfAbsent(
                ColumnNames.key(each.column.title()),
                _ -> new Parameter(each.column, new ArrayList<>()))
            .values
            .addAll(each.values);
      }
      return List.copyOf(byKey.values());
    }

    /** The one value that is given, however often. A blank says nothing beside another. */
    public String value() {
      String first = values.stream().filter(value -> !value.isEmpty()).findFirst().orElse("");
      for (String other : values) {
        if (!other.isEmpty() && !isSame(first, other)) {
          throw new BadInput(
              "%s is given twice, as %s and as %s; remove the one that is wrong"
                  .formatted(Row.quote(column.title()), Row.quote(first), Row.quote(other)));
        }
      }
      return first;
    }

    private static boolean isSame(String one, String other) {
      // Long ids may differ in digits that a double does not hold.
      return one.equals(other)
          || ((one + other).contains(".") && Conversion.number(one) == Conversion.number(other));
    }
  }

  /**
   * What a file says of a whole table.
   *
   * @param own the table's parameters. Of two with one title, the first is the nearer, and counts.
   * @param shared those of the file around it, such as the primary header's keywords
   * @param declarations what holds for each column that does not say otherwise
   * @param text all that the file has around its rows, but for this table's titles
   */
  record Metadata(
      List<Parameter> own, List<Parameter> shared, List<Declaration> declarations, FileText text) {
    public static Metadata of(List<Parameter> own, FileText text) {
      return new Metadata(own, List.of(), List.of(), text);
    }

    /** Nearest first. */
    List<Parameter> parameters() {
      return Stream.concat(own.stream(), shared.stream()).toList();
    }
  }

  /** A table that is given as its parts. */
  record Assembled(List<Column> columns, Metadata metadata, List<Piece> pieces) implements Table {}

  /** Consecutive rows. */
  interface Piece {
    /**
     * Fills the row with each of the piece's rows in turn, and shows it to the visitor. The row is
     * left at the piece's last line, so that the next piece's lines can be counted on from it.
     */
    void scan(Row row, Consumer<Row> visitor);
  }

  /**
   * Shows the visitor every row in order, on this thread. Only the last row can show that a default
   * was unsafe, so nothing that was read counts until this returns.
   */
  default void scan(Row row, Consumer<Row> visitor) {
    pieces().forEach(piece -> piece.scan(row, visitor));
    Defaults.requireSafe(List.of(row));
  }
}
