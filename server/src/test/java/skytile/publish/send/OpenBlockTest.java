package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.buffer.AlertBytes;
import skytile.buffer.Slab;
import skytile.buffer.SlabRanges;

class OpenBlockTest {
  /** Later chunks reuse the memory of released ones, so a slab that is freed early shows. */
  @Test
  void aBlockHoldsJustItsRowsOutlivesTheirChunksAndThenFreesEverySlab() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      boolean isTagged = random.nextBoolean();
      OpenBlock block = newBlock(isTagged);
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      Set<Slab> slabs = new HashSet<>();
      for (int left = random.nextInt(4); left >= 0; left--) {
        AlertBytes chunk = randomAlerts(random, random.nextInt(200_000));
        for (int row : random.ints(30, 0, chunk.size()).distinct().sorted().toArray()) {
          block.add(chunk, row, row);
          expected.writeBytes(new byte[isTagged ? 1 : 0]);
          expected.writeBytes(chunk.bytes(row));
        }
        if (left > 0) {
          block.pause();
        } else {
          block.finish();
        }
        Set<Slab> ofChunk = new HashSet<>(slabsOf(chunk));
        slabs.addAll(ofChunk);
        chunk.release();
        if (left > 0) {
          block.bytes().ranges().stream()
              .filter(it -> 2 * it.length() >= it.slab().capacity())
              .forEach(it -> ofChunk.remove(it.slab()));
          assertThat(ofChunk)
              .as("a paused block keeps no slab but those that it half fills")
              .noneMatch(Slab::tryRetain);
        }
      }
      randomAlerts(random, 200_000).release();
      slabs.addAll(block.bytes().slabs());

      assertThat(block.bytes().toArray()).as("seed %d", seed).isEqualTo(expected.toByteArray());
      block.drop();
      assertThat(block.length()).isEqualTo(expected.size());
      assertThat(slabs).as("seed %d", seed).noneMatch(Slab::tryRetain);
    }
  }

  @Test
  void aRunOfAlertsIsNotCopied() {
    AlertBytes chunk = randomAlerts(new SplittableRandom(1), 1 << 20);
    for (boolean isTagged : new boolean[] {false, true}) {
      OpenBlock block = newBlock(isTagged);
      IntStream.range(0, chunk.size()).forEach(row -> block.add(chunk, row, row));
      block.finish();
      assertThat(block.bytes().slabs()).containsExactlyElementsOf(slabsOf(chunk));
      block.drop();
    }
    chunk.release();
  }

  @Test
  void alertsWhoseHistoriesLieElsewhereHaveTheSameBytes() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      boolean isTagged = random.nextBoolean();
      var built = new AlertBytes.Builder(4, random.nextInt(4000));
      List<byte[]> alerts = new ArrayList<>();
      for (int row = 0; row < 20; row++) {
        byte[] alert = new byte[300 + random.nextInt(2) * random.nextInt(100_000)];
        random.nextBytes(alert);
        alerts.add(alert);
        int end = alert.length - random.nextInt(1, 100);
        SlabRanges history = SlabRanges.copyOf(Arrays.copyOfRange(alert, 200, alert.length));
        ByteBuffer out = built.begin(300).put(alert, 0, 200);
        built.insert(history, end - 200);
        out.put(alert, end, alert.length - end);
        built.end();
        history.release();
      }
      AlertBytes chunk = built.build();

      OpenBlock block = newBlock(isTagged);
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      for (int row = 0; row < chunk.size(); row += random.nextInt(1, 3)) {
        assertThat(Arrays.mismatch(chunk.bytes(row), alerts.get(row))).isEqualTo(-1);
        block.add(chunk, row, row);
        expected.writeBytes(new byte[isTagged ? 1 : 0]);
        expected.writeBytes(alerts.get(row));
        if (random.nextInt(4) == 0) {
          block.pause();
        }
      }
      block.finish();
      Set<Slab> slabs = slabsOf(chunk);
      chunk.release();
      assertThat(Arrays.mismatch(block.bytes().toArray(), expected.toByteArray())).isEqualTo(-1);
      block.drop();
      assertThat(slabs).as("seed %d", seed).noneMatch(Slab::tryRetain);
    }
  }

  private static OpenBlock newBlock(boolean isTagged) {
    return new OpenBlock(
        new AvroContainer("null", isTagged, false),
        Recipe.of(Recipe.NEWEST).schema(),
        Optional.empty());
  }

  private static Set<Slab> slabsOf(AlertBytes chunk) {
    SlabRanges all = new SlabRanges();
    chunk.share(0, chunk.size(), true, all);
    Set<Slab> slabs = Set.copyOf(all.slabs());
    all.release();
    return slabs;
  }

  private static AlertBytes randomAlerts(SplittableRandom random, int expectedBytes) {
    var alerts = new AlertBytes.Builder(20, expectedBytes);
    for (int left = random.nextInt(20, 60); left > 0; left--) {
      byte[] alert = new byte[100 + random.nextInt(3) * random.nextInt(5000)];
      random.nextBytes(alert);
      alerts.add(alert);
    }
    return alerts.build();
  }
}
