package skytile.alert;

import static org.apache.avro.SchemaCompatibility.checkReaderWriterCompatibility;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import skytile.exposure.Column;
import skytile.world.KnownBug;

class AlertSchemaTest {
  private static final List<AlertSchema> ALL =
      AlertSchema.all(
          Stream.of("reliability:float:history", "ssObjectId:long", "isDipole:boolean:history")
              .map(Column::parse)
              .toList());

  /** Kafka's records name them for ever. */
  @Test
  void theIdsNeverChange() {
    assertThat(ALL)
        .map(AlertSchema::id)
        .containsExactly(1, 2, 1257425589, 1117446548, 1310507243, 1692243919);
  }

  @Test
  @KnownBug(value = "schema-text-gives-the-old-rise-rate", fails = "in any band")
  void theNewestRecipesSchemaDoesNotDescribeAnOlderRiseRate() {
    assertThat(Recipe.of(Recipe.NEWEST).schema().avro().getField("riseRate").doc())
        .doesNotContain("any band");
  }

  @Test
  void eachReadsTheAlertsOfAllOthersAndIsKnownByItsText() {
    for (AlertSchema writer : ALL) {
      assertThat(AlertSchema.of(new Schema.Parser().parse(writer.avro().toString())))
          .isSameAs(writer);
      for (AlertSchema reader : ALL) {
        assertThat(
                checkReaderWriterCompatibility(reader.avro(), writer.avro())
                    .getResult()
                    .getIncompatibilities())
            .isEmpty();
      }
    }
  }
}
