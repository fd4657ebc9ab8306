package skytile.table.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.world.Allocation;
import skytile.world.BadInput;

/** What anyone may send costs no more than its size suggests. */
class HostileTablesTest {
  private static final byte[] ROW = new byte[24];
  private static final String VOTABLE =
      """
      <?xml version="1.0"%s?><VOTABLE><RESOURCE><TABLE>
      <FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>
      <FIELD name="name" datatype="char" arraysize="*"/>
      <DATA><TABLEDATA><TR><TD>1</TD><TD>2</TD><TD>Cé</TD></TR></TABLEDATA></DATA>
      </TABLE></RESOURCE></VOTABLE>\
      """;

  @Test
  void anAvroSchemaCostsInProportionToItsLength() throws IOException {
    String record =
        "{\"type\":\"record\",\"name\":\"R\",\"namespace\":\"%s\",\"aliases\":[%s],\"fields\":[%s]}";
    String space = "n".repeat(100_000);
    String field = "{\"name\":\"f%s\",\"type\":%s}";
    String link = "{\"type\":\"record\",\"name\":\"t%s\",\"fields\":[" + field + "]}";
    for (String type :
        List.of(
            record.formatted(space, many(i -> "\"a" + i + "\""), ""),
            record.formatted(
                space,
                "",
                many(
                    i ->
                        field.formatted(
                            i, "{\"type\":\"fixed\",\"name\":\"t" + i + "\",\"size\":0}"))),
            record.formatted(space, "", many(i -> field.formatted(i, "[\"null\",\"R\"]"))),
            "[" + many(i -> link.formatted(i, i, "\"t" + Math.max(0, i - 1) + "\"")) + "]")) {
      byte[] file = AvroTest.container(type, "null", 0, new byte[0]);
      assertThat(Allocation.of(() -> names(file))).isLessThan(250L * file.length);
    }
  }

  @Test
  void anAvroSchemaIsPaidFor() throws IOException {
    String type = "{\"type\":\"null\",\"x\":[" + "[],".repeat(300_000) + "[]]}";
    byte[] file = AvroTest.container(type, "null", 1, ROW);
    assertThatThrownBy(() -> names(file)).isInstanceOf(BadInput.TooLarge.class);
  }

  @Test
  void avroNamesAreFoundInTheirNamespaces() throws IOException {
    String type =
        """
        {"type": "record", "name": "a.R", "fields": [
          {"name": "early", "type": "b.F"},
          {"name": "one", "type": {"type": "fixed", "name": "F", "size": 1}},
          {"name": "two", "type": {"type": "fixed", "name": "F", "namespace": "b", "size": 10}},
          {"name": "near", "type": "F"}, {"name": "bare", "type": ["null", "Row"]}]}\
        """;
    assertThat(names(AvroTest.container(type, "null", 1, new byte[24 + 23]))).hasSize(1);
    assertThatThrownBy(() -> names(AvroTest.container("\"c.F\"", "null", 1, ROW)))
        .hasMessageContaining("does not define the type 'c.F'");
  }

  @Test
  void anAvroTypeMayBeSpeltOutAgainIfItIsTheSame() throws IOException {
    String point =
        """
        {"type": "record", "name": "P", "doc": "%s", "fields": [{"name": "x", "type": %s}]}\
        """;
    String fixed = "{\"type\": \"fixed\", \"name\": \"F\", \"size\": 1}";
    String all =
        """
        {"type": "record", "name": "R", "fields": [
          {"name": "a", "type": %s}, {"name": "b", "type": %s}, {"name": "c", "type": "P"}]}\
        """;
    String first = point.formatted("one", fixed);
    for (String same : List.of(fixed, "\"F\"")) {
      String type = all.formatted(first, point.formatted("two", same));
      assertThat(names(AvroTest.container(type, "null", 1, new byte[24 + 3]))).hasSize(1);
    }
    for (String other : List.of("\"int\"", fixed.replace("1", "2"), fixed.replace("F", "G"))) {
      String type = all.formatted(first, point.formatted("one", other));
      assertThatThrownBy(() -> names(AvroTest.container(type, "null", 1, new byte[24 + 3])))
          .hasMessageContaining("two types named");
    }
  }

  @Test
  void aLargeAvroBlockIsNotCopied() throws IOException {
    int padding = 32 << 20;
    String type = "{\"type\":\"fixed\",\"name\":\"F\",\"size\":" + padding + "}";
    byte[] file = AvroTest.container(type, "null", 1, new byte[ROW.length + padding]);
    assertThat(names(file)).hasSize(1);
    assertThat(Allocation.of(() -> names(file))).isLessThan(padding / 8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"#\n", "#x\n", "# a, b\n", "#,,,x\n"})
  void commentLinesCostLittle(String line) {
    int lines = 500_000;
    byte[] file = ("name,ra,dec\na,1,2\n" + line.repeat(lines)).getBytes(UTF_8);
    assertThat(Allocation.of(() -> names(file))).isLessThan(300L * lines);
  }

  @Test
  void anyNumberOfGzipMembersIsRead() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (String member :
        Stream.concat(Collections.nCopies(30_000, "").stream(), Stream.of("name,ra,dec\na,1,2\n"))
            .toList()) {
      try (OutputStream gzip = new GZIPOutputStream(file)) {
        gzip.write(member.getBytes(UTF_8));
      }
    }
    assertThat(names(file.toByteArray())).containsExactly("a");
    file.write(1);
    assertThatThrownBy(() -> names(file.toByteArray())).isInstanceOf(BadInput.class);
  }

  @Test
  void aVoTableInTheWrongEncodingIsRefusedInSilence() {
    PrintStream usual = System.err;
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    System.setErr(new PrintStream(printed, true, UTF_8));
    try {
      assertThatThrownBy(() -> names(VOTABLE.formatted("").getBytes(ISO_8859_1)))
          .isInstanceOf(BadInput.class)
          .hasMessageContaining("UTF-8");
    } finally {
      System.setErr(usual);
    }
    assertThat(printed.toString(UTF_8)).doesNotContain("Fatal Error");
    assertThat(names(VOTABLE.formatted(" encoding='ISO-8859-1'").getBytes(ISO_8859_1)))
        .containsExactly("Cé");
    assertThat(names(("\ufeff" + VOTABLE.formatted("")).getBytes(UTF_8))).containsExactly("Cé");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.67420E+14", "267420000000000.0"})
  void anIdThatWasAFloatIsRefusedHoweverSmall(String id) {
    assertThatThrownBy(() -> ObjectIdReader.read(("objectId\n" + id + "\n").getBytes(UTF_8), 10))
        .hasMessageContaining("may have lost digits");
  }

  private static String many(IntFunction<String> each) {
    return IntStream.range(0, 3000).mapToObj(each).collect(Collectors.joining(","));
  }

  private static List<String> names(byte[] file) {
    List<String> names = new ArrayList<>();
    WatchlistReader.read(
        file, OptionalDouble.of(1), true, 1_000_000, (_, _, _, name) -> names.add(name));
    return names;
  }
}
