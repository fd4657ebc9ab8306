package skytile.table.avro;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.table.ReadBudget;

class AvroLayoutTest {
  @Test
  void anAvroFieldKeepsAboutAKibibyteOfTheBudget() {
    String rest =
        "\",\"type\":[\"null\",\"float\"],\"default\":null,\"doc\":\"" + "d".repeat(60) + "\"}";
    List<String> fields =
        IntStream.range(0, 150).mapToObj(at -> "{\"name\":\"c" + at + rest).toList();
    ReadBudget budget = new ReadBudget(200 * 150 * 1200);
    for (int chip = 0; chip < 200; chip++) {
      String schema =
          "{\"type\":\"record\",\"name\":\"chip%s\",\"fields\":[%s]}"
              .formatted(chip, String.join(",", fields));
      assertThat(AvroLayout.of(schema, budget).columns()).hasSize(150);
    }
  }
}
