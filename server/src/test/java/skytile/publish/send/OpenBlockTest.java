package skytile.publish.send;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.buffer.AlertBytes;
import skytile.buffer.Slab;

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
        chunk.release();
        if (left > 0) {
          assertThat(slabsOf(chunk)).as("a paused block keeps no chunk").noneMatch(Slab::tryRetain);
        }
        slabs.addAll(slabsOf(chunk));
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
      assertThat(block.bytes().slabs()).containsExactly(chunk.slab(0));
      block.drop();
    }
    chunk.release();
  }

  private static OpenBlock newBlock(boolean isTagged) {
    return new OpenBlock(new AvroContainer("null", isTagged, false), Optional.empty());
  }

  private static Set<Slab> slabsOf(AlertBytes chunk) {
    return Set.copyOf(IntStream.range(0, chunk.size()).mapToObj(chunk::slab).toList());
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
