package skytile.publish.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import skytile.alert.AlertJson;
import skytile.alert.AlertSchema;
import skytile.alert.Recipe;
import skytile.exposure.Column;
import skytile.exposure.Edition;
import skytile.publish.pull.PulledAlert;
import skytile.world.Allocation;

class ValueFormatTest {
  @Test
  void noLineIsLongerThanItsBoundAndTheLimitIsExact() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      AlertSchema schema = schemaOf(random.nextInt(129) >> random.nextInt(8), random);
      PulledAlert.InMemory alert = alertOf(schema, random.nextInt(4) * random.nextInt(50), random);
      byte[] ended = AlertJson.lines(schema, alert.bytes(), alert.bytes().length);
      byte[] line = Arrays.copyOf(ended, ended.length - 1);

      assertThat(ValueFormat.JSON.mostBytes(alert))
          .as("seed %s", seed)
          .isGreaterThanOrEqualTo(line.length);
      ByteArrayOutputStream joined = new ByteArrayOutputStream();
      ValueFormat.JSON.valueOf(alert, line.length).orElseThrow().forEach(joined::writeBytes);
      assertThat(joined.toByteArray()).isEqualTo(line);
      assertThat(ValueFormat.JSON.valueOf(alert, line.length - 1)).isEmpty();
    }
  }

  @Test
  void littleIsMadeOfALineThatIsFarPastTheLimit() throws IOException {
    Random random = new Random(1);
    PulledAlert alert = alertOf(schemaOf(128, random), 20_000, random);
    assertThat(ValueFormat.JSON.valueOf(alert, 10 << 20)).isEmpty();

    assertThat(Allocation.of(() -> ValueFormat.JSON.valueOf(alert, 100_000))).isLessThan(2 << 20);
  }

  private static AlertSchema schemaOf(int width, Random random) {
    int letters = random.nextBoolean() ? 60 : random.nextInt(60);
    Column.Type[] types = Column.Type.values();
    List<Column> columns =
        IntStream.range(0, width)
            .mapToObj(
                it ->
                    new Column(
                        "c" + it + "x".repeat(letters),
                        types[random.nextInt(types.length)],
                        random.nextInt(8) > 0))
            .toList();
    return Recipe.of(new Edition(Recipe.NEWEST, columns)).schema();
  }

  /** Half of all histories are from before the columns were declared. */
  private static PulledAlert.InMemory alertOf(AlertSchema schema, int entries, Random random)
      throws IOException {
    GenericRecord alert = randomRecord(schema.avro(), random);
    GenericRecord entry =
        randomRecord(schema.avro().getField("history").schema().getElementType(), random);
    if (random.nextBoolean()) {
      schema.history().fields().forEach(it -> entry.put(it.column().name(), null));
    }
    alert.put("history", Collections.nCopies(entries, entry));
    if (alert.hasField("historyType")) {
      alert.put("historyType", List.of());
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema.avro())
        .write(alert, EncoderFactory.get().directBinaryEncoder(out, null));
    return new PulledAlert.InMemory(1, 1, schema, out.toByteArray());
  }

  private static GenericRecord randomRecord(Schema schema, Random random) {
    return (GenericRecord) new RandomData(schema, 1, random.nextLong()).iterator().next();
  }
}
