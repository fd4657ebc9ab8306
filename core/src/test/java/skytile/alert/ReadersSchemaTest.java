package skytile.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.message.RawMessageDecoder;
import org.apache.avro.message.RawMessageEncoder;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import skytile.exposure.Column;

class ReadersSchemaTest {
  @Test
  void eachFormReadsTheAlertsOfEverySchemaAndHasAnIdOfItsOwn() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<Column.Type> types = List.of(Column.Type.values());
    Map<Integer, Schema> byId = new HashMap<>();
    for (int survey = 0; survey < 12; survey++) {
      List<Column> columns =
          IntStream.range(0, 3)
              .mapToObj(
                  at ->
                      new Column(
                          "own" + at,
                          types.get(random.nextInt(types.size())),
                          random.nextBoolean()))
              .toList();
      List<AlertSchema> all = AlertSchema.all(columns);
      ReadersSchema newest = ReadersSchema.of(all.getLast());
      assertThat(byId.computeIfAbsent(newest.id(), _ -> newest.avro())).isEqualTo(newest.avro());
      Schema served = new Schema.Parser().parse(newest.avro().toString());
      for (AlertSchema written : all) {
        assertThat(byId.computeIfAbsent(written.id(), _ -> written.avro()))
            .isEqualTo(written.avro());
        for (Object alert : new RandomData(written.avro(), 3, random.nextLong())) {
          GenericRecord read =
              new RawMessageDecoder<GenericRecord>(GenericData.get(), written.avro(), served)
                  .decode(new RawMessageEncoder<>(GenericData.get(), written.avro()).encode(alert));
          assertThat(bandsOf(read)).isEqualTo(bandsOf((GenericRecord) alert));
        }
      }
    }
  }

  private static List<String> bandsOf(GenericRecord alert) {
    return ((List<?>) alert.get("history"))
        .stream()
            .map(GenericRecord.class::cast)
            .map(entry -> entry.get("detectionId") + " " + entry.get("band"))
            .toList();
  }
}
