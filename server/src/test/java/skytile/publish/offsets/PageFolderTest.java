package skytile.publish.offsets;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import skytile.world.Disk;
import skytile.world.ReadOnlyDisk;
import skytile.world.SimulatedDisk;

class PageFolderTest {
  private static final int ROOM = 1000;

  private boolean refuses;

  static IntStream seeds() {
    return IntStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aDiskThatHangsOrRefusesChangesNoPageAndGetsAllOnceItIsWell(int seed) {
    var random = new SplittableRandom(seed);
    Disk disk = new SimulatedDisk(seed);
    Supplier<Disk> now = () -> refuses ? new ReadOnlyDisk(disk) : disk;
    Queue<Runnable> waiting = new ArrayDeque<>();
    var writer = new PageFolder.Writer(waiting::add, new Semaphore(ROOM));
    PageFolder folder = new PageFolder(() -> Optional.of(now.get()), now, writer);
    List<byte[]> pages = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      int number = Math.max(0, pages.size() - random.nextInt(4));
      switch (random.nextInt(8)) {
        case 0 -> refuses = !refuses;
        case 1, 2 -> runAll(waiting);
        case 3 -> {
          folder.deleteFrom(number);
          pages.subList(number, pages.size()).clear();
        }
        default -> {
          pages.add(new byte[] {(byte) step});
          folder.write(pages.size() - 1, pages.getLast());
        }
      }
      assertThat(pagesOf(folder)).containsExactlyElementsOf(pages);
    }
    refuses = false;
    folder.close();
    runAll(waiting);

    assertThat(pagesOf(PageFolder.direct(disk))).containsExactlyElementsOf(pages);
    assertThat(writer.room().availablePermits()).isEqualTo(ROOM);
  }

  private void runAll(Queue<Runnable> waiting) {
    while (!waiting.isEmpty()) {
      try {
        waiting.remove().run();
      } catch (UncheckedIOException refusal) {
        assertThat(refuses).isTrue();
      }
    }
  }

  private static List<byte[]> pagesOf(PageFolder folder) {
    return IntStream.range(0, folder.count())
        .mapToObj(it -> folder.read(it).orElseThrow())
        .toList();
  }
}
