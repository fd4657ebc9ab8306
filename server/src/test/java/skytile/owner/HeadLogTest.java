package skytile.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import skytile.alert.AlertSchema;
import skytile.exposure.Band;
import skytile.exposure.DecidedExposure;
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
  private final AlertSchema schema = shard.reading().recipe().schema();

  @Test
  void aStuckDiskHoldsUpNoReaderAndLittleWaitsForIt() {
    HeadLog log = log(200_000);
    for (int visit = 0; visit < 100; visit++) {
      long id = shard.visit(60_000 + visit, 15);
      AlertKeys rows = shard.alerts(id, id);
      HeadSet set = set(rows, 0);
      HeadLog.Draft draft = log.begin(exposure(id), set);
      CompletableFuture<Optional<HeadPage>> awaited = page(log, set, 0);
      assertThat(awaited).isNotDone();

      draft.put(0, pack(rows), true);

      assertThat(awaited.resultNow().orElseThrow().size()).isEqualTo(rows.size());
    }
    write();
    assertThat(disk.usedBytes()).isBetween(50_000L, 110_000L).isEqualTo(log.diskBytes());
  }

  @Test
  void pagesThatComeOutOfOrderAreReadBackByTheNextProcess() {
    long id = shard.visit(60_000, Integer.MAX_VALUE);
    AlertKeys rows = shard.alerts(id, id);
    HeadSet set = set(rows, 0, 30, 60, 90);
    HeadLog.Draft draft = log(1 << 20).begin(exposure(id), set);
    for (int page : new int[] {2, 0, 3, 1}) {
      draft.put(page, pack(rows.where(row -> row / 30 == page)), true);
      write();
    }

    HeadLog next = log(1 << 20);

    assertThat(next.find(exposure(id))).containsExactly(set);
    for (int row = 0; row < rows.size(); row++) {
      long objectId = rows.objectIds()[row];
      long alertId = rows.alertIds()[row];
      HeadPage page = page(next, set, set.pageOf(objectId, alertId)).resultNow().orElseThrow();
      assertThat(page.find(objectId, alertId, 0)).isEqualTo(row % 30);
    }
  }

  @Test
  void aSetThatLacksRowsOrAPageGetsNoFile() {
    HeadLog log = log(1 << 20);
    for (boolean isLost : new boolean[] {false, true}) {
      long id = shard.visit(60_000, Integer.MAX_VALUE);
      AlertKeys rows = shard.alerts(id, id);
      HeadSet set = set(rows, 0, 50);
      HeadLog.Draft draft = log.begin(exposure(id), set);
      draft.put(0, pack(rows.where(row -> row < 50)), true);
      write();
      if (isLost) {
        draft.lose(1, new IllegalStateException());
      } else {
        draft.put(1, pack(rows.where(row -> row > 70)), false);
      }
      write();

      assertThat(page(log, set, 0).resultNow()).isPresent();
      assertThat(page(log, set, 1).resultNow().isEmpty()).isEqualTo(isLost);
      assertThat(disk.list()).isEmpty();
      assertThat(disk.openFiles()).isZero();
    }
  }

  private HeadLog log(long memoryBytes) {
    var settings = new HeadLog.Settings(() -> disk, HeadLog.DEFAULT_NIGHTS);
    HeadLog log = new HeadLog(settings, () -> 1 << 30, memoryBytes, new ManualClock(), writer::add);
    log.start();
    write();
    return log;
  }

  private void write() {
    while (!writer.isEmpty()) {
      writer.remove().run();
    }
  }

  private HeadPage pack(AlertKeys rows) {
    return HeadPage.of(schema, shard.reading().walk(rows, null));
  }

  private CompletableFuture<Optional<HeadPage>> page(HeadLog log, HeadSet set, int index) {
    return log.page(exposure(set.exposureId()), schema, set, index, Long.MAX_VALUE);
  }

  private static HeadSet set(AlertKeys rows, int... firstRows) {
    AlertKeys firsts = rows.select(firstRows);
    long id = rows.exposureId(0);
    return new HeadSet(
        id, exposure(id).digest(), new int[] {0}, firsts.objectIds(), firsts.alertIds());
  }

  private static DecidedExposure exposure(long id) {
    return new DecidedExposure(
        ExposureRecord.of(Exposure.blank(id, 60_000, Band.R, 1), 3), new HistoryDigest(7, id));
  }
}
