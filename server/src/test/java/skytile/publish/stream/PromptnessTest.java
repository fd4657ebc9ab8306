package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PromptnessTest {
  @ParameterizedTest
  @CsvSource({"1, 0, true", "5, 10, true", "300, 400, true", "1, 9, false", "50, 3000, false"})
  void aReaderIsJudgedByItsShareOfTimeWithoutRoom(long withMillis, long withoutMillis, boolean is) {
    Promptness reader = new Promptness(0);
    reader.note(false, 0);
    long nanos = 3_600_000_000_000L;
    for (int round = 0; round < 4000; round++) {
      reader.note(true, nanos);
      nanos += withMillis * 1_000_000;
      reader.note(false, nanos);
      if (round > 2000) {
        assertThat(reader.isPrompt(nanos)).isEqualTo(is);
      }
      nanos += withoutMillis * 1_000_000;
    }
    assertThat(reader.isPrompt(nanos)).isEqualTo(is);
  }
}
