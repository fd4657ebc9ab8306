package skytile.telescope;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Detection;
import skytile.exposure.ExtraCells;
import skytile.exposure.Extras;

class SpoolTest {
  @Test
  void shuffledRowsComeBackInEachExposuresOrderHoweverManyWereHeld() throws IOException {
    Random random = new Random(1);
    List<Spool.Chain> chains = Stream.generate(Spool.Chain::new).limit(40).toList();
    Map<Spool.Chain, List<Spool.Entry>> expected = new HashMap<>();
    try (Spool spool = new Spool()) {
      for (int row = 0; row < 200_000; row++) {
        Spool.Chain chain = chains.get(random.nextInt(1 + row / 5000));
        byte[] extras = new byte[row % 50 == 0 ? random.nextInt(ExtraCells.MAX_ROW_BYTES + 1) : 0];
        random.nextBytes(extras);
        Detection detection =
            new Detection(
                row % 256, row, random.nextDouble(360), -1, 2, 3, -row, Extras.ofRow(extras));
        Spool.Entry entry = new Spool.Entry(row / 70_000, row, row + 1, row % 9 == 0, detection);
        spool.append(chain, entry);
        expected.computeIfAbsent(chain, _ -> new ArrayList<>()).add(entry);
      }
      spool.endAppending();
      for (Spool.Chain chain : chains) {
        assertThat(Arrays.stream(spool.indexes(chain)).mapToObj(spool::get).toList())
            .isEqualTo(expected.get(chain));
      }
    }
  }
}
