package skytile.publish.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import skytile.alert.Recipe;
import skytile.exposure.Ids;
import skytile.owner.AlertKeys;
import skytile.owner.Heads;
import skytile.owner.ListScope;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;

class SheetFilesTest {
  private static final int HEAD_BYTES = 10_000;
  private static final byte[] OF_THE_OWNERS = {1};
  private static final Duration TENTH = Duration.ofMillis(100);

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ManualClock clock = new ManualClock();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long roomBytes = 1000L * HEAD_BYTES;
  private final SheetFiles files = start();
  private int callsToOwners;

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
    var first = read(key, 0);
    var second = read(key, 0);
    clock.advance(Duration.ofSeconds(1));
    assertThat(first.resultNow()).isEqualTo(OF_THE_OWNERS);
    assertThat(second.resultNow()).isEqualTo(OF_THE_OWNERS);
    clock.advance(Duration.ofSeconds(20));
    assertThat(files.has(key)).isFalse();

    work();
    clock.advance(Duration.ofSeconds(10));
    var third = read(key, 0);
    work();
    assertThat(third.resultNow()).startsWith(head(1));
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "20, 1", "90, 3", "5, 50", "30, 300"})
  void sheetsComeNearlyAtThePaceOfTheDiskOrOfTheOwnersWhicheverIsQuicker(
      int diskTenths, int ownersTenths) {
    Sheet.Key key = write(1);
    int sheets = 0;
    var read = read(key, ownersTenths);
    for (int tenth = 1; tenth <= 1200; tenth++) {
      clock.advance(TENTH);
      if (tenth % diskTenths == 0) {
        work();
      }
      if (read.isDone()) {
        sheets++;
        read = read(key, ownersTenths);
      }
    }
    assertThat(sheets).isGreaterThan(1000 / Math.min(diskTenths, ownersTenths));
    assertThat(callsToOwners).isLessThanOrEqualTo(1 + 1200 / ownersTenths);
  }

  @Test
  void aPlannedStopLeavesNone() {
    write(1);
    var closed = files.close();
    write(2);
    assertThat(closed).isCompleted();
    assertThat(disk.list()).isEmpty();
  }

  @Test
  void theNextProcessDeletesThem() {
    write(1);
    disk.write("other", head(2));
    start();
    assertThat(disk.list()).containsExactly("other");
  }

  private CompletableFuture<byte[]> read(Sheet.Key key, int ownersTenths) {
    return files.read(
        key,
        Heads::bytes,
        () -> {
          callsToOwners++;
          CompletableFuture<byte[]> reply = new CompletableFuture<>();
          clock.schedule(TENTH.multipliedBy(ownersTenths), () -> reply.complete(OF_THE_OWNERS));
          return reply;
        });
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
