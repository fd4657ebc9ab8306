package skytile.save.register;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.HistoryDigest;
import skytile.exposure.RegisterRow;
import skytile.save.ledger.Lineage;
import skytile.save.ledger.RowQuery;
import skytile.wire.Envelope;
import skytile.world.BadInput;
import skytile.world.Disk;
import skytile.world.FolderDisk;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

class RegisterStoreTest {
  private static final int PAGE_ROWS = 4;
  private static final int CHIP_BYTES = 69;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<RegisterRow> all = rows(43, 3);
  private SimulatedDisk disk = new SimulatedDisk(1);

  /** Ids have gaps, and time steps back and forth. */
  private List<RegisterRow> rows(int count, int maxChips) {
    List<RegisterRow> rows = new ArrayList<>();
    HistoryDigest digest = HistoryDigest.origin(2);
    for (long id = 2; rows.size() < count; id += random.nextInt(1, 4)) {
      ExposureRecord record =
          new ExposureRecord(
              id,
              61_000 + id / 8 + random.nextInt(6) / 2.0,
              Band.R,
              1,
              new ContentHash(id, random.nextLong()),
              new Footprint(0, 0, 0),
              2);
      byte[] coverage = new byte[CHIP_BYTES * random.nextInt(maxChips)];
      random.nextBytes(coverage);
      digest = digest.then(record);
      rows.add(
          new RegisterRow(
              new DecidedExposure(record, digest),
              true,
              random.ints(3L * random.nextInt(maxChips)).toArray(),
              Coverage.ofBytes(coverage)));
    }
    return rows;
  }

  private RegisterStore load() {
    RegisterStore store = new RegisterStore(disk, PAGE_ROWS);
    store.load();
    return store;
  }

  private RegisterStore filled() {
    RegisterStore store = load();
    store.append(all);
    store.sync();
    return load();
  }

  /** Gives how many of the rows it has. */
  private int assertHoldsABeginning(RegisterStore store) {
    List<RegisterRow> found = new ArrayList<>();
    for (long after = 0; after < store.end().exposureId(); after = found.getLast().id()) {
      found.addAll(store.rows(after, Long.MAX_VALUE));
    }
    assertThat(found).usingRecursiveComparison().isEqualTo(all.subList(0, found.size()));
    return found.size();
  }

  /** Each unmapping stops every thread of the JVM, and a search for a limit may open a page. */
  @Test
  void aPageThatIsOpenForItsCoverageIsNotMapped(@TempDir Path folder) throws IOException {
    RegisterStore store = new RegisterStore(new FolderDisk(folder), PAGE_ROWS);
    store.load();
    store.append(all);
    store.sync();
    RegisterRow covered =
        all.stream().filter(it -> !it.coverage().isEmpty()).findFirst().orElseThrow();

    try (var pages = store.coverages()) {
      assertThat(pages.of(covered.id())).isEqualTo(covered.coverage());
      assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
          .filteredOn(line -> line.contains(folder.getFileName().toString()))
          .isEmpty();
    }
  }

  @Test
  void writingPagesDoesNotListTheFolderForEach(@TempDir Path dir) {
    Disk folder = new FolderDisk(dir);
    List<String> calls = new ArrayList<>();
    InvocationHandler noting =
        (_, method, arguments) -> {
          calls.add(method.getName());
          return method.invoke(folder, arguments);
        };
    Class<?>[] type = {Disk.class};
    var noted = (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), type, noting);
    RegisterStore store = new RegisterStore(noted, PAGE_ROWS);
    store.appendSynced(all.subList(0, 1));
    calls.clear();
    store.appendSynced(all.subList(1, all.size()));
    assertThat(calls).contains("rename").doesNotContain("list");
  }

  @Test
  void aSearchFindsJustTheExposuresInItsRangesWhereverTimeSteppedBack() {
    RegisterStore store = load();
    for (int count = 0; count < all.size(); count++) {
      List<DecidedExposure> heads = all.stream().limit(count).map(RegisterRow::head).toList();
      for (int search = 0; search < 100; search++) {
        long after = random.nextInt(60);
        long through = random.nextInt(120);
        double from = 60_999 + random.nextInt(24) / 2.0;
        double until = from + random.nextInt(24) / 2.0;
        int limit = random.nextInt(12);
        RowQuery query = new RowQuery(after, through, from, until, limit, random.nextBoolean());
        List<DecidedExposure> matching =
            heads.stream()
                .filter(it -> it.id() > after && it.id() <= through)
                .filter(it -> it.exposure().mjd() >= from && it.exposure().mjd() <= until)
                .toList();
        int kept = Math.min(limit, matching.size());
        int first = query.isFromEnd() ? matching.size() - kept : 0;
        List<DecidedExposure> expected = matching.subList(first, first + kept);

        assertThat(store.exposures(query)).isEqualTo(expected);
        assertThat(store.fromTail(query).orElse(expected)).isEqualTo(expected);
      }
      store.append(all.subList(count, count + 1));
      if (random.nextInt(3) == 0) {
        store.sync();
        store = load();
      }
    }
  }

  @Test
  void aStartReadsOnlyTheTailAndACoverageOnlyItsOwnBytes() {
    List<RegisterRow> wide = rows(700, 400);
    RegisterStore store = RegisterStore.open(disk);
    store.append(wide);
    store.sync();
    long tailBytes = disk.read(RegisterStore.TAIL).orElseThrow().length;
    long before = disk.readBytes();

    store = RegisterStore.open(disk);
    assertThat(disk.readBytes() - before).isEqualTo(tailBytes);
    assertThat(disk.usedBytes()).isGreaterThan(tailBytes + 2L * RegisterPages.PAGE_BYTES);
    for (RegisterRow row : wide) {
      before = disk.readBytes();
      assertThat(store.coverage(row.id())).isEqualTo(row.coverage());
      assertThat(disk.readBytes() - before).isLessThan(row.bytes() + 6000);
    }
    assertThat(store.coverage(1)).isEqualTo(Coverage.NONE);
  }

  @Test
  void aPowerCutAtAnyStepKeepsAllThatWasSynced() {
    for (int seed = 0; seed < 400; seed++) {
      disk = new SimulatedDisk(seed);
      RegisterStore store = load();
      disk.failAfter(seed / 4);
      try {
        for (int from = 0; from < all.size(); from += 5) {
          store.append(all.subList(from, Math.min(all.size(), from + 5)));
          store.sync();
        }
      } catch (UncheckedIOException _) {
        disk.powerCut();
      }

      assertHoldsABeginning(load());
      assertThat(load().end().exposureId()).isGreaterThanOrEqualTo(store.syncedThrough());
    }
  }

  @Test
  void aKillBetweenSyncsThatFailFindsNoGap() {
    for (int seed = 0; seed < 100; seed++) {
      disk = new SimulatedDisk(seed);
      RegisterStore store = load();
      store.append(all.subList(0, PAGE_ROWS + 1));
      disk.failSome(Set.of(SimulatedDisk.Call.SYNC), 3);
      for (int tries = 0; tries < 10; tries++) {
        try {
          store.sync();
        } catch (UncheckedIOException _) {
          assertHoldsABeginning(load());
        }
      }
      disk.heal();
      store.sync();
      disk.powerCut();

      assertThat(assertHoldsABeginning(load())).isEqualTo(PAGE_ROWS + 1);
    }
  }

  @Test
  void aRepairThatFailsLeavesThePageAndIsNotTakenForDone() {
    RegisterStore store = filled();
    PageRange page = store.ranges().getFirst();
    List<RegisterRow> rows = all.subList(0, PAGE_ROWS);
    disk.failSome(Set.of(SimulatedDisk.Call.SYNC), 2);

    int unsynced = 0;
    for (int tries = 0; tries < 40; tries++) {
      try {
        store.mend(page, rows);
        store.pages().verify(page);
      } catch (UncheckedIOException _) {
        assertThat(assertHoldsABeginning(load())).isEqualTo(all.size());
        unsynced += catchThrowable(() -> store.pages().verify(page)) == null ? 0 : 1;
      }
    }

    assertThat(unsynced).as("those that failed after the renaming").isPositive();
  }

  @Test
  void aRepairThatFailedToSyncIsDoneAgainByTheNextProcessBeforeItCountsAsSynced() {
    for (int seed = 0; seed < 40; seed++) {
      disk = new SimulatedDisk(seed);
      RegisterStore store = filled();
      PageRange page = store.ranges().getFirst();
      disk.flipBit(page.name(), 200);
      disk.failSome(Set.of(SimulatedDisk.Call.SYNC), 2);
      var _ = catchThrowable(() -> store.mend(page, all.subList(0, PAGE_ROWS)));
      disk.heal();
      RegisterStore next = load();
      if (catchThrowable(() -> next.pages().verify(page)) == null) {
        next.sync();
        disk.powerCut();
        assertThat(assertHoldsABeginning(load())).as("seed " + seed).isEqualTo(all.size());
      }
    }
  }

  @Test
  void aCutThatIsKilledAtAnyStepKeepsTheRowsBeforeItAndDeletesNothing() {
    for (int seed = 0; seed < 400; seed++) {
      disk = new SimulatedDisk(seed);
      int kept = random.nextInt(1, all.size());
      long lastKept = all.get(kept - 1).id();
      RegisterStore store = filled();
      long bytes = disk.usedBytes();
      disk.failAfter(random.nextInt(30));
      try {
        store.cutAfter(lastKept);
      } catch (UncheckedIOException _) {
        disk.powerCut();
        assertThat(assertHoldsABeginning(load())).isGreaterThanOrEqualTo(kept);
        load().cutAfter(lastKept);
      }

      assertThat(assertHoldsABeginning(load())).isEqualTo(kept);
      assertThat(disk.usedBytes()).isGreaterThanOrEqualTo(bytes);
    }
  }

  @Test
  void noFlippedBitGivesAWrongRowAndTheScrubFindsEach() {
    filled();
    String page = disk.list().get(3);
    long firstId = all.get(3 * PAGE_ROWS).id();
    for (long bit = 0; bit < 8L * disk.read(page).orElseThrow().length; bit += 7) {
      disk.flipBit(page, bit);
      RegisterStore store = load();

      assertThatThrownBy(() -> store.rows(firstId - 1, firstId)).isInstanceOf(Unavailable.class);
      assertThatThrownBy(() -> IntStream.range(0, 12).forEach(_ -> store.scrub(1 << 20)))
          .isInstanceOf(Unavailable.class);
      disk.flipBit(page, bit);
    }
  }

  @Test
  void aMissingPageIsAGapThatFailsOnlyItsOwnReads() {
    filled();
    disk.delete(disk.list().get(2));
    RegisterStore store = load();
    long before = all.get(2 * PAGE_ROWS - 1).id();

    assertThat(store.end()).isEqualTo(Lineage.of(all.getLast().head()));
    assertThat(store.exposures(RowQuery.between(0, before, 99))).hasSize(2 * PAGE_ROWS);
    assertThatThrownBy(() -> store.exposures(RowQuery.between(0, before + 1, 99)))
        .isInstanceOf(Unavailable.class);
  }

  @Test
  void aTailThatCannotBeReadStaysUntilItsRowsComeFromElsewhere() {
    filled();
    disk.failSome(Set.of(SimulatedDisk.Call.READ), 1);
    RegisterStore store = new RegisterStore(disk, PAGE_ROWS);
    assertThatThrownBy(store::load).isInstanceOf(UncheckedIOException.class);
    disk.heal();
    store.sync();
    assertThat(store.syncedThrough()).isZero();
    assertThat(assertHoldsABeginning(load())).isEqualTo(43);

    store.append(all.subList(40, 41));
    store.sync();
    assertThat(assertHoldsABeginning(load())).isEqualTo(41);
    assertThat(disk.list()).contains("tail.aside-0");
  }

  @Test
  void rowsCountAsSyncedOnlyWithTheirWaits() {
    RegisterStore store = load();
    store.append(all.stream().limit(6).map(it -> RegisterRow.bare(it.head(), false)).toList());
    store.sync();
    assertThat(store.syncedThrough()).isZero();

    store = load();
    store.publish(Map.of(all.get(1).id(), 0.25), all.get(4).id());
    assertThat(store.syncedThrough()).isZero();
    store.sync();

    assertThat(store.syncedThrough()).isEqualTo(all.get(4).id());
    assertThat(load().publishedThrough()).isEqualTo(all.get(4).id());
    assertThat(load().exposures(RowQuery.between(0, Long.MAX_VALUE, 9)))
        .extracting(row -> row.exposure().waitSeconds().orElse(-1))
        .containsExactly(-1.0, 0.25, -1.0, -1.0, -1.0, -1.0);
  }

  @Test
  void aTagThatALaterReleaseMarksAsNeededIsRefused() {
    byte[] index =
        Envelope.encode(
            new PageFile.Index(
                Lineage.NONE, new long[0], 0, new int[1], new int[1], List.of("retracted")));
    disk.write(
        RegisterStore.TAIL,
        ByteBuffer.allocate(Integer.BYTES + index.length).putInt(index.length).put(index).array());

    assertThatThrownBy(this::load).isInstanceOf(BadInput.class).hasMessageContaining("retracted");
  }
}
