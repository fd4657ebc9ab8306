package skytile.arrow;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

class CsvTableWriterTest {
  @Test
  void aRowOfNullsIsNeverAnEmptyLine() {
    byte[] nullNullSevenNull = {0, 0, 2, 14, 0};
    Schema one = SchemaBuilder.record("Row").fields().optionalInt("a").endRecord();
    Schema two = SchemaBuilder.record("Row").fields().optionalInt("a").optionalInt("b").endRecord();
    assertThat(new CsvTableWriter(one).batch(nullNullSevenNull, 5).get())
        .asString()
        .isEqualTo("\"\"\n\"\"\n7\n\"\"\n");
    assertThat(new CsvTableWriter(two).batch(nullNullSevenNull, 5).get())
        .asString()
        .isEqualTo(",\n7,\n");
  }
}
