package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import skytile.exposure.Ids;

class FilterHistoryTest {
  @Test
  void itNamesTheFilterThatChoseEachAlertOrSaysThatItHasForgotten() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      String padding = " ".repeat(seed % 4 == 0 ? 5000 : 0);
      String condition = "first";
      FilterHistory history = FilterHistory.from(1, condition);
      Map<Place, String> chosenAfter = new HashMap<>();
      Place place = Place.afterExposure(0);
      int changes = 0;
      for (int step = random.nextInt(200); step >= 0; step--) {
        while (random.nextInt(3) == 0) {
          condition = padding + ++changes;
          history = history.then(place, condition);
        }
        chosenAfter.put(place, condition);
        long exposureId = place.completeThrough() + 1;
        place =
            random.nextInt(4) == 0
                ? Place.afterExposure(exposureId + random.nextInt(2))
                : Place.after(place.objectId() + 1, Ids.alertId(exposureId, random.nextInt(99)));
      }
      boolean mayForget = changes >= FilterHistory.MAX_ERAS || !padding.isEmpty();
      for (var chosen : chosenAfter.entrySet()) {
        FilterHistory.Stretch stretch = history.at(chosen.getKey());
        assertThat(stretch.isKnown() ? stretch.condition().equals(chosen.getValue()) : mayForget)
            .as("seed %d at %s", seed, chosen.getKey())
            .isTrue();
      }
      assertThat(history.at(place).isKnown()).isTrue();
      assertThat(history.toString()).hasSizeLessThan(2 * FilterHistory.MAX_CHARACTERS);
    }
  }
}
