package skytile.table.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Locale.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Column;
import skytile.exposure.Detection;
import skytile.exposure.RandomColumns;
import skytile.table.Binding;
import skytile.table.FitsText;
import skytile.table.Mapping;
import skytile.world.BadInput;

/** A declared column's text is rounded once, to its type, and never to a whole number. */
class DeclaredDigitsTest {
  private static final String NEAR_A_TIE = "7.038531E-26";

  private final Path file;

  DeclaredDigitsTest(@TempDir Path folder) {
    file = folder.resolve("table");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "ipac", "float", "double", "char", "D70.17", "E70.6"})
  void aFloatIsTheNearestToItsText(String format) throws IOException {
    List<String> cells = new ArrayList<>(List.of(NEAR_A_TIE, "3.4028235677973366E38", "-0.0"));
    Random random = new Random(1);
    for (int draw = 0; draw < 2000; draw++) {
      float low = Float.intBitsToFloat(random.nextInt(draw % 8 == 0 ? 1 << 23 : 0x7f7fffff));
      BigDecimal tie = new BigDecimal((low + (double) Math.nextUp(low)) / 2);
      String digits = "%." + random.nextInt(5, 40) + "E";
      cells.add(String.format(ROOT, digits, random.nextBoolean() ? tie : tie.negate()));
    }
    check(format, Column.Type.FLOAT, cells, cell -> bits(Float.parseFloat(cell)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "ipac", "double", "char", "D70.17", "E70.6"})
  void aLongIsExactlyItsTextOrRefused(String format) throws IOException {
    List<String> cells =
        new ArrayList<>(List.of("4503599627370497.5", "1.E-400", "0.E-400", "999999999999999.95"));
    Random random = new Random(2);
    for (int draw = 0; draw < 2000; draw++) {
      BigDecimal near =
          BigDecimal.valueOf(random.nextLong() >> random.nextInt(10, 64))
              .add(BigDecimal.valueOf(random.nextInt(-2, 3), random.nextInt(1, 25)));
      cells.add(random.nextBoolean() ? near.toPlainString() : String.format(ROOT, "%.45E", near));
    }
    check(
        format,
        Column.Type.LONG,
        cells,
        cell ->
            Optional.of(new BigDecimal(cell).stripTrailingZeros())
                .filter(it -> it.scale() <= 0)
                .map(BigDecimal::longValueExact));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "float", "E70.6"})
  void nearlyOneIsNoIntAndNotTrue(String format) throws IOException {
    List<String> cells = List.of("1.0000000000000000001", "1.0", "1.00000001", "1.E-400");
    for (Column.Type type : List.of(Column.Type.INT, Column.Type.BOOLEAN)) {
      check(format, type, cells, cell -> Optional.of(1L).filter(_ -> cell.equals("1.0")));
    }
  }

  @Test
  void otherSpellingsAreRoundedOnceToo() throws IOException {
    long whole = (1L << 60) + (1L << 36) + 1;
    for (String format : List.of("csv", "float")) {
      check(format, Column.Type.FLOAT, List.of("" + whole), _ -> bits((float) whole));
      check(format, Column.Type.FLOAT, List.of("1e39"), _ -> Optional.empty());
    }
    check("float", Column.Type.INT, List.of("16777217"), _ -> Optional.empty());
    double widened = Float.parseFloat(NEAR_A_TIE);
    check("float", Column.Type.DOUBLE, List.of(NEAR_A_TIE), _ -> bits(widened));
    check("F70.2", Column.Type.DOUBLE, List.of("35", "3.5D-1", "3.5-1", "350E-1"), _ -> bits(0.35));
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "float", "double", "D70.17", "E70.6"})
  void aFluxKeepsTheValueThatEarlierUploadsWereSavedWith(String format) throws IOException {
    Column shared = new Column("psfFlux", Column.Type.FLOAT, false);
    Detection read = read(format, shared, List.of(NEAR_A_TIE)).getFirst().orElseThrow();
    assertThat(read.flux()).isEqualTo((float) Double.parseDouble(NEAR_A_TIE));
    assertThat(bits(Float.parseFloat(NEAR_A_TIE))).contains(valueOf(read));
  }

  private static Optional<Long> bits(float value) {
    return Optional.of((long) Float.floatToIntBits(value));
  }

  private static Optional<Long> bits(double value) {
    return Optional.of(Double.doubleToLongBits(value));
  }

  private static long valueOf(Detection detection) {
    return RandomColumns.valuesOf(detection.extras(), 0).values().iterator().next();
  }

  private void check(
      String format, Column.Type type, List<String> cells, Function<String, Optional<Long>> oracle)
      throws IOException {
    List<Optional<Detection>> read = read(format, new Column("x", type, false), cells);
    for (int at = 0; at < cells.size(); at++) {
      assertThat(read.get(at).map(DeclaredDigitsTest::valueOf))
          .as(cells.get(at))
          .isEqualTo(oracle.apply(cells.get(at)));
    }
  }

  /** A row that is refused is empty. */
  private List<Optional<Detection>> read(String format, Column column, List<String> cells)
      throws IOException {
    String fourth = column.name().equals("x") ? "flux" : "other";
    List<String> names = List.of("ra", "dec", "fluxErr", fourth, column.name());
    Files.writeString(file, text(format, names, cells), ISO_8859_1);
    Mapping mapping = Mapping.NONE.with(List.of(column));
    List<Optional<Detection>> rows = new ArrayList<>();
    TableFile.read(
        file,
        mapping,
        (_, table) -> {
          Binding binding = Binding.ofFile(table, mapping, Map.of());
          DetectionReader reader = new DetectionReader(binding, OptionalInt.empty());
          table.scan(
              binding.newRow(),
              row -> {
                try {
                  rows.add(Optional.of(reader.read(row)));
                } catch (BadInput refused) {
                  assertThat(reader.failedColumn()).isEqualTo(column.name());
                  rows.add(Optional.empty());
                }
              });
        });
    return rows;
  }

  /** The format may be a VOTable's datatype, or the form of a FITS ASCII column. */
  private static String text(String format, List<String> lastNames, List<String> cells) {
    List<String> names = new ArrayList<>(List.of("exposureId", "mjd", "band"));
    names.addAll(lastNames);
    int others = names.size() - 1;
    return switch (format) {
      case "csv" -> String.join(",", names) + "\n" + each("1,".repeat(others) + "%s\n", cells);
      case "ipac" ->
          each("|%70s", names)
              + "|\n"
              + "|%70s".formatted("double").repeat(names.size())
              + "|\n"
              + each(" %70s".formatted(1).repeat(others) + " %70s \n", cells);
      case "float", "double", "char" ->
          "<VOTABLE><RESOURCE><TABLE>"
              + each("<FIELD name='%s' datatype='double'/>", names.subList(0, others))
              + "<FIELD name='%s' datatype='%s'/>".formatted(names.getLast(), format)
              + "<DATA><TABLEDATA>"
              + each("<TR>" + "<TD>1</TD>".repeat(others) + "<TD>%s</TD></TR>", cells)
              + "</TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>";
      default ->
          FitsText.primary("")
              + FitsText.asciiTable(
                  names, format, 70, each("%70s".formatted("1.").repeat(others) + "%70s", cells));
    };
  }

  private static String each(String pattern, List<String> values) {
    return values.stream().map(pattern::formatted).collect(Collectors.joining());
  }
}
