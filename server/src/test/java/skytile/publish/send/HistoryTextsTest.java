package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.exposure.DetectionLayout.CORE;
import static skytile.publish.send.HistoryTexts.STRETCH_ENTRIES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.AlertJson;
import skytile.buffer.SlabRanges;
import skytile.exposure.DetectionCodec;

class HistoryTextsTest {
  /** All objects have the same ids here, as they might have after a restore. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100_000, 10_000_000})
  void aHistoryHasItsPlainTextWhateverIsKeptOrDroppedMeanwhile(int bytes) throws IOException {
    SplittableRandom random = new SplittableRandom(bytes);
    HistoryTexts texts = new HistoryTexts(bytes);
    List<Runnable> checks = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      int count = Math.max(1, random.nextInt(5) * STRETCH_ENTRIES + random.nextInt(-1, 3));
      byte[] records = history(random.nextInt(4), count);
      SlabRanges text = write(texts, records, count);
      checks.add(
          () -> {
            assertThat(text.toArray()).isEqualTo(AlertJson.elements(CORE, records, true));
            text.release();
          });
      if (checks.size() > 5) {
        checks.remove(random.nextInt(checks.size())).run();
      }
    }
    checks.forEach(Runnable::run);
  }

  @Test
  void anObjectsNextAlertIsSentFromTheSameMemory() throws IOException {
    HistoryTexts texts = new HistoryTexts(1 << 20);
    SlabRanges first = write(texts, history(1, 1000), 1000);
    SlabRanges next = write(texts, history(1, 1001), 1001);
    int sharedBytes =
        next.ranges().stream().filter(first.ranges()::contains).mapToInt(it -> it.length()).sum();
    assertThat(sharedBytes).isGreaterThan(next.length() / 100 * 85);
  }

  private static SlabRanges write(HistoryTexts texts, byte[] records, int count)
      throws IOException {
    SlabRanges text = new SlabRanges();
    assertThat(texts.write(CORE, records, 0, count, text)).isEqualTo(records.length);
    return text;
  }

  private static byte[] history(int object, int count) {
    SplittableRandom random = new SplittableRandom(object);
    byte[] records = new byte[count * DetectionCodec.MAX_BYTES];
    int end = 0;
    for (int id = 0; id < count; id++) {
      double ra = random.nextDouble(360);
      end = DetectionCodec.write(id, 61_000 + id, 2, ra, 0, random.nextInt(), 0, 0, records, end);
    }
    return Arrays.copyOf(records, end);
  }
}
