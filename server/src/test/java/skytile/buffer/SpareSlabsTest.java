package skytile.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.world.Await;

class SpareSlabsTest {
  private static final int SHARE_BYTES = 8 << 20;

  private final SpareSlabs spares = new SpareSlabs(SHARE_BYTES);
  private final Set<ByteBuffer> made = Collections.newSetFromMap(new IdentityHashMap<>());

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSteadyUseOfMoreThanTheShareMakesLittleNewMemory(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Queue<ByteBuffer> inUse = new ArrayDeque<>();
    int most = 3000;
    for (int step = 0; step < 200_000; step++) {
      inUse.add(take(1024 << random.nextInt(4)));
      if (inUse.size() > most) {
        spares.keep(inUse.remove());
      }
    }
    assertThat(made.size()).isLessThan(2 * most);
  }

  @Test
  void aSizeThatNobodyAsksForMakesWay() {
    takeTheShare(1 << 16).forEach(spares::keep);
    takeTheShare(1 << 17);
    int before = made.size();
    int taken = takeTheShare(1 << 16).size();
    assertThat(made.size() - before).isGreaterThan(taken * 9 / 10);
  }

  @Test
  void onlyWhatIsHeldCountsAsUsed() throws InterruptedException {
    takeTheShare(1 << 16).forEach(spares::keep);
    assertThat(spares.usedBeyond(0)).isZero();
    ByteBuffer held = spares.take(1 << 20);
    takeTheShare(1 << 17); // These push out spare ones, and are never given back.
    assertThat(spares.usedBeyond(SHARE_BYTES)).isEqualTo(held.capacity());

    made.clear();

    Await.until(
        "the lost ones to be subtracted",
        () -> {
          System.gc();
          return spares.usedBeyond(0) == held.capacity();
        });
    spares.keep(held);
    assertThat(spares.usedBeyond(0)).isZero();
  }

  private List<ByteBuffer> takeTheShare(int bytes) {
    return Stream.generate(() -> take(bytes)).limit(SHARE_BYTES / bytes).toList();
  }

  private ByteBuffer take(int bytes) {
    ByteBuffer memory = spares.take(bytes);
    made.add(memory);
    return memory;
  }
}
