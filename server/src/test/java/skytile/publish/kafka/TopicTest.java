package skytile.publish.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Column;
import skytile.world.BadInput;

class TopicTest {
  @ParameterizedTest
  @ValueSource(strings = {"\"z\" > 0.5", "band = 'z' AND \"z\" < 1", "band IN ('g') OR \"z\" = 2"})
  void aColumnMayHaveTheNameOfABand(String condition) {
    assertThat(Topic.parse("far: " + condition).filter(List.of(Column.parse("z:float"))))
        .isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"band = \"z\"", "\"r\" <> band", "BAND NOT IN ('g', \"r\")"})
  void aBandInTheWrongQuotesIsRefusedAtOnce(String condition) {
    assertThatThrownBy(() -> Topic.parse("red: " + condition)).isInstanceOf(BadInput.class);
  }
}
