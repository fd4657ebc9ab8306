package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.alert.Recipe;
import skytile.exposure.Ids;
import skytile.owner.AlertKeys;
import skytile.owner.Heads;
import skytile.owner.ListScope;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;

class SheetFilesTest {
  private static final int HEAD_BYTES = 10_000;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ManualClock clock = new ManualClock();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long roomBytes = 1000L * HEAD_BYTES;
  private final SheetFiles files = start();

  @Test
  void theOldestMakeWayAndAllDoWhenTheSurveyNeedsTheDisk() {
    roomBytes = 42L * HEAD_BYTES;
    var keys = LongStream.rangeClosed(1, 30).mapToObj(this::write).toList();
    assertThat(keys).filteredOn(files::has).isEqualTo(keys.subList(20, 30));
    assertThat(disk.usedBytes()).isLessThan(roomBytes / 4);

    roomBytes = 0;
    clock.advance(Duration.ofSeconds(1));
    work();
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void nobodyWaitsLongForADiskThatIsStuckAndItServesAgainAfterwards() {
    Sheet.Key key = write(1);
    var read = files.read(key);
    for (int second = 0; second < 11; second++) {
      clock.advance(Duration.ofSeconds(1));
    }
    assertThat(read.resultNow()).isEmpty();
    assertThat(files.read(key).resultNow()).isEmpty();

    work();
    read = files.read(key);
    work();
    assertThat(read.resultNow().orElseThrow().bytes()).startsWith(head(1));
  }

  @Test
  void theNextProcessDeletesThem() {
    write(1);
    disk.write("other", head(2));
    start();
    assertThat(disk.list()).containsExactly("other");
  }

  private SheetFiles start() {
    var room = new SheetFiles.Room(disk, () -> roomBytes - disk.usedBytes());
    return new SheetFiles(room, clock, tasks::add, _ -> true);
  }

  private Sheet.Key write(long id) {
    Span.Key span = new Span.Key(id, id, Recipe.of(Recipe.NEWEST), ListScope.ALL, "");
    AlertKeys keys = new AlertKeys(new long[] {7}, new long[] {Ids.alertId(id, 0)}, new int[1]);
    Outline outline = new Outline(span, keys, 1, true, false, 0);
    Heads heads = new Heads(keys, span.recipe(), head(id), new int[] {HEAD_BYTES});
    files.offer(outline.key(0), new Sheet(outline, keys, heads, new Siftings(0)));
    work();
    return outline.key(0);
  }

  private static byte[] head(long seed) {
    byte[] bytes = new byte[HEAD_BYTES];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  private void work() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
