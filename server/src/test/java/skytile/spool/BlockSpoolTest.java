package skytile.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.LongHistory;
import skytile.buffer.AlertBytes;
import skytile.owner.BuiltAlerts;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;

/** A block gives the very bytes that it was given, or nothing, whatever its disk has done. */
class BlockSpoolTest {
  private static final int MEMORY_BYTES = 1 << 20;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final ManualClock clock = new ManualClock();
  private final Random random = new Random(1);
  private long spareBytes = 1 << 30;
  private long rearmost = Long.MAX_VALUE;
  private long stoppedAt = Long.MAX_VALUE;
  private SpoolFiles files;

  private record Given(SpooledBlock block, List<byte[]> rows, Set<Integer> leftOut) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void anyRowsAreThoseThatWereGivenThroughDamageShortageAndRaces(int seed) {
    random.setSeed(seed);
    HistorySpool spool = spool(8 * MEMORY_BYTES, seed % 2 == 0 ? 1 << 16 : 1 << 20);
    rearmost = 0;
    List<Given> all = new ArrayList<>();
    int fromFiles = 0;
    for (int step = 1; step <= 200; step++) {
      all.add(add(spool, step, 1 + random.nextInt(150), 1 << random.nextInt(14), false));
      switch (random.nextInt(20)) {
        case 0 -> disk.flipBit();
        case 1 -> disk.loseFile();
        case 2 -> disk.failSome(Set.of(SimulatedDisk.Call.values()), 3);
        case 3 -> spareBytes = random.nextInt(32 * MEMORY_BYTES);
        case 4, 5, 6, 7, 8, 9 -> disk.heal();
        default -> spareBytes = 1 << 30;
      }
      fromFiles +=
          random.ints(6, 0, all.size()).boxed().toList().parallelStream()
              .map(all::get)
              .mapToInt(it -> read(it, 1 + it.rows.size() % 3) && it.block.isInFile() ? 1 : 0)
              .sum();
      assertThat(spool.memoryBytes()).isLessThanOrEqualTo(8 * MEMORY_BYTES);
      clock.advance(Duration.ofMillis(100));
    }
    assertThat(fromFiles).isGreaterThan(30);
    disk.heal();
    spool.close();
    assertThat(all).allMatch(it -> it.block.isGone());
    assertThat(spool.memoryBytes()).isZero();
    assertThat(disk.openFiles()).isZero();
  }

  @Test
  void onlyWhatALaterReaderWillWantIsWritten() {
    HistorySpool spool = spool(MEMORY_BYTES, 1 << 20);
    List<Given> passed = addMany(spool, 1, false);
    rearmost = 2;
    Given ahead = add(spool, 2, 50, 1500, false);
    passed = Stream.concat(passed.stream(), addMany(spool, 1, false).stream()).toList();
    assertThat(disk.list()).isEmpty();
    // A sixteenth of the memory is for readers that go back a little, and one block may be over.
    assertThat(passed.subList(0, 118)).noneMatch(it -> read(it, 1));
    assertThat(read(ahead, 1)).as("what is still wanted outlasts what was used since").isTrue();

    List<Given> awaited = addMany(spool, 3, false);
    rearmost = Long.MAX_VALUE;
    assertThat(awaited).allMatch(it -> read(it, 1));
    List<Given> wanted = addMany(spool, 4, true);
    int openFiles = disk.openFiles();
    assertThat(openFiles).isPositive();
    assertThat(wanted).allMatch(it -> read(it, 7));
    assertThat(disk.openFiles()).isEqualTo(openFiles);
    assertThat(disk.syncs()).isZero();
  }

  @Test
  void itGivesWayOnAFullDiskAndEmptiesWhenIdleAndAtAStart() {
    HistorySpool spool = spool(MEMORY_BYTES, 1 << 20);
    addMany(spool, 1, true);
    spareBytes = 0;
    IntStream.range(0, 20).forEach(_ -> clock.advance(Duration.ofSeconds(1)));
    addMany(spool, 2, true);
    assertThat(disk.list()).isEmpty();

    spareBytes = 1 << 30;
    addMany(spool, 3, true);
    IntStream.range(0, 100).forEach(_ -> clock.advance(Duration.ofSeconds(1)));
    assertThat(files.bytes()).isPositive().isEqualTo(disk.usedBytes());
    IntStream.range(0, 30).forEach(_ -> clock.advance(Duration.ofSeconds(1)));
    assertThat(disk.list()).isEmpty();

    addMany(spool, 4, true);
    assertThat(disk.list()).isNotEmpty();
    spool(MEMORY_BYTES, 1 << 20);
    assertThat(disk.list()).isEmpty();
  }

  /** The reader that is furthest back could otherwise follow the deletions for ever. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsAwaitedDoesNotGiveWayToNewerFiles(boolean isHeapShort) {
    spareBytes = isHeapShort ? 1 << 30 : 4 * MEMORY_BYTES;
    HistorySpool spool = spool(MEMORY_BYTES, isHeapShort ? 2 * 8 * 1000 : 1 << 20);
    rearmost = 1;
    List<Given> first = addMany(spool, 2, false);
    List<Given> second = addMany(spool, 4, false);
    assertThat(first.subList(0, 20)).allMatch(it -> read(it, 1));
    assertThat(second).noneMatch(it -> it.block.isInFile());

    rearmost = 3;
    List<Given> third = addMany(spool, 5, false);
    assertThat(first).allMatch(it -> it.block.isGone());
    assertThat(third).anyMatch(it -> it.block.isInFile());
    assertThat(disk.usedBytes()).isLessThan(2 * MEMORY_BYTES);
  }

  @Test
  void whatOnlyAStoppedReaderAwaitsGivesWayToOneWhoReads() {
    spareBytes = 4 * MEMORY_BYTES;
    HistorySpool spool = spool(MEMORY_BYTES, 1 << 20);
    stoppedAt = 1;
    List<Given> first = addMany(spool, 2, false);
    addMany(spool, 3, false);
    assertThat(first.subList(0, 20)).allMatch(it -> read(it, 1));
    assertThat(files.hasJustRefused()).as("for one who may never read").isFalse();

    rearmost = 4;
    List<Given> later = addMany(spool, 4, false);

    assertThat(later.subList(0, 20)).allMatch(it -> read(it, 1));
    assertThat(first).allMatch(it -> it.block.isGone());
  }

  /** Only then do other streams wait for that reader. */
  @Test
  void aFullDiskIsReportedOnceABlockThatAReaderWillSoonWantIsLost() {
    spareBytes = 0;
    HistorySpool spool = spool(MEMORY_BYTES, 1 << 20);
    addMany(spool, 1, false);
    assertThat(files.hasJustRefused()).isFalse();

    rearmost = 2;
    addMany(spool, 2, false);
    assertThat(files.hasJustRefused()).isTrue();
  }

  private HistorySpool spool(long memoryBytes, long heapBytes) {
    files = new SpoolFiles(disk, () -> spareBytes, clock, Runnable::run);
    return new HistorySpool(
        files,
        memoryBytes,
        heapBytes,
        () ->
            (id, _) ->
                id >= rearmost
                    ? Demand.Level.SOON
                    : id >= stoppedAt ? Demand.Level.PERHAPS : Demand.Level.NONE);
  }

  /** Several times the memory. */
  private List<Given> addMany(HistorySpool spool, long exposureId, boolean isWanted) {
    return IntStream.range(0, 60)
        .mapToObj(_ -> add(spool, exposureId, 50, 1500, isWanted))
        .toList();
  }

  private Given add(HistorySpool spool, long exposureId, int size, int most, boolean isWanted) {
    List<byte[]> rows = new ArrayList<>();
    NavigableMap<Integer, LongHistory> leftOut = new TreeMap<>();
    var out = new AlertBytes.Builder(size, (long) size * most / 2);
    for (int row = 0; row < size; row++) {
      rows.add(new byte[1 + random.nextInt(most)]);
      random.nextBytes(rows.getLast());
      out.add(rows.getLast());
      if (random.nextInt(40) == 0) {
        leftOut.put(row, new LongHistory(row, 0, 0, 0, List.of(), 0, 0));
      }
    }
    var block = new SpooledBlock(new BuiltAlerts(out.build(), leftOut), exposureId, 0, isWanted);
    spool.add(block);
    return new Given(block, rows, leftOut.keySet());
  }

  /**
   * Checks all rows but those that a number divides, or with 1 all, and says if they were there.
   */
  private static boolean read(Given given, int gap) {
    int[] rows =
        IntStream.range(0, given.rows.size()).filter(it -> gap == 1 || it % gap > 0).toArray();
    Optional<BuiltAlerts> found = given.block.read(rows);
    found.ifPresent(
        alerts -> {
          assertThat(alerts.bytes().size()).isEqualTo(rows.length);
          for (int at = 0; at < rows.length; at++) {
            assertThat(alerts.bytes().bytes(at)).isEqualTo(given.rows.get(rows[at]));
            assertThat(Optional.ofNullable(alerts.leftOut().get(at)).map(LongHistory::detections))
                .isEqualTo(Optional.of(rows[at]).filter(given.leftOut::contains));
          }
          alerts.bytes().release();
        });
    return found.isPresent();
  }
}
