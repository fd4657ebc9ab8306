package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.alert.AlertField;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.heads.HeadLog;
import skytile.heads.HeadPage;
import skytile.heads.HeadSet;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;

/** The log by itself, with a writer that runs only when it is let. */
class HeadLogTest {
  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final Queue<Runnable> writer = new ArrayDeque<>();
  private final StaredShard shard = new StaredShard(new SimulatedDisk(1), 100, 1);
  private final Recipe recipe = shard.reading().recipe();
  private final ManualClock clock = new ManualClock();

  @Test
  void aStuckDiskHoldsUpNoReaderAndLittleWaitsForIt() {
    HeadLog log = log(200_000);
    for (int visit = 0; visit < 100; visit++) {
      long id = shard.visit(60_000 + visit, 15);
      AlertKeys rows = shard.alerts(id, id);
      HeadLog.Draft draft = begin(log, List.of(rows));
      CompletableFuture<Optional<HeadPage>> awaited = page(log, id, 0);
      assertThat(awaited).isNotDone();

      draft.put(0, pack(rows));

      assertThat(awaited.resultNow().orElseThrow().size()).isEqualTo(rows.size());
    }
    settle();
    assertThat(disk.usedBytes()).isBetween(50_000L, 110_000L).isEqualTo(log.diskBytes());
  }

  @Test
  void pagesThatComeOutOfOrderAreReadBackByTheNextProcess() {
    long id = shard.visit(60_000, Integer.MAX_VALUE);
    AlertKeys rows = shard.alerts(id, id);
    List<AlertKeys> pages =
        IntStream.range(0, 4).mapToObj(it -> rows.where(row -> row / 30 == it)).toList();
    HeadLog.Draft draft = begin(log(1 << 20), pages);
    for (int page : new int[] {2, 0, 3, 1}) {
      draft.put(page, pack(pages.get(page)));
      write();
    }

    HeadLog next = log(1 << 20);

    assertThat(next.find(id, id)).map(HeadLog.Entry::set).containsExactly(set(pages));
    for (int row = 0; row < rows.size(); row++) {
      long objectId = rows.objectIds()[row];
      long alertId = rows.alertIds()[row];
      HeadPage page =
          page(next, id, set(pages).pageOf(objectId, alertId)).resultNow().orElseThrow();
      assertThat(page.find(objectId, alertId, 0)).isEqualTo(row % 30);
    }
  }

  @Test
  void aSetThatLacksAPageGetsNoFile() {
    HeadLog log = log(1 << 20);
    long id = shard.visit(60_000, Integer.MAX_VALUE);
    AlertKeys rows = shard.alerts(id, id);
    HeadLog.Draft draft = begin(log, List.of(rows.between(0, 50), rows.between(50, 100)));
    draft.put(0, pack(rows.between(0, 50)));
    write();
    draft.lose(1, new IllegalStateException());
    settle();

    assertThat(page(log, id, 0).resultNow()).isPresent();
    assertThat(page(log, id, 1).resultNow()).isEmpty();
    assertThat(disk.list()).isEmpty();
    assertThat(disk.openFiles()).isZero();
  }

  @Test
  void smallSetsShareAFileInWhichAScanReadsAndChecksOnlyItsColumns() {
    HeadLog log = log(1 << 20);
    for (int visit = 0; visit < 20; visit++) {
      long id = shard.visit(60_000 + visit * 0.01, 15);
      begin(log, List.of(shard.alerts(id, id))).put(0, pack(shard.alerts(id, id)));
    }
    settle();
    assertThat(disk.list()).hasSize(1);
    // Past the header of the first column, which has the first exposure's ids.
    disk.flipBit(disk.list().getFirst(), 8 * 20);

    HeadLog.Entry first = log(1 << 20).find(1, 1).getFirst();

    Set<AlertField> flux = EnumSet.of(AlertField.FLUX);
    assertThat(
            first
                .scan(0, Runnable::run, it -> it.columns(flux).doubles(AlertField.FLUX))
                .join()
                .orElseThrow())
        .isEqualTo(pack(shard.alerts(1, 1)).columns(flux).doubles(AlertField.FLUX));
    assertThat(first.scan(0, Runnable::run, HeadPage::alertIds).join()).isEmpty();
    assertThat(disk.list()).isEmpty();
  }

  private HeadLog log(long memoryBytes) {
    var settings = new HeadLog.Settings(() -> disk, HeadLog.DEFAULT_NIGHTS);
    HeadLog log = new HeadLog(settings, _ -> true, () -> 1 << 30, memoryBytes, clock, writer::add);
    log.start();
    write();
    return log;
  }

  private void write() {
    while (!writer.isEmpty()) {
      writer.remove().run();
    }
  }

  /** Until shared files have been ended too. */
  private void settle() {
    write();
    clock.advance(Duration.ofSeconds(20));
    write();
  }

  private HeadPage pack(AlertKeys rows) {
    return HeadPage.of(recipe.schema(), shard.reading().walk(rows, null));
  }

  private static CompletableFuture<Optional<HeadPage>> page(HeadLog log, long id, int index) {
    return log.find(id, id).getFirst().page(index, Integer.MAX_VALUE);
  }

  private HeadLog.Draft begin(HeadLog log, List<AlertKeys> pages) {
    HeadSet set = set(pages);
    return log.begin(set, ExposureRecord.of(Exposure.blank(set.last(), 60_000, Band.R, 1), 3));
  }

  private HeadSet set(List<AlertKeys> pages) {
    long id = pages.getFirst().exposureId(0);
    var bounds = pages.stream().map(it -> it.bounds(0, it.size())).toList();
    return new HeadSet(id, id, new HistoryDigest(7, id), recipe.edition(), List.of(1L), bounds);
  }
}
