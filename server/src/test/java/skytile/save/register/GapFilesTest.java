package skytile.save.register;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.coverage.CoverageIndex;
import skytile.coverage.PoseShelf;
import skytile.coverage.UpperLimit;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.RegisterRow;
import skytile.exposure.Withdrawals;
import skytile.sky.Cone;
import skytile.sky.Position;
import skytile.sky.Vector;
import skytile.world.SimulatedDisk;

class GapFilesTest {
  /** Enough for a deep field. */
  private static final int VISITS = 4148;

  /** It lies in the place of the middle one of three chips. */
  private static final Vector STAR = Vector.of(12, 1.5);

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final List<RegisterRow> rows = new ArrayList<>();
  private int reads;

  /** The middle chip works in just one visit. */
  private void fill(int whole) {
    fill(id -> id == whole);
  }

  private void fill(IntPredicate isWhole) {
    rows.clear();
    HistoryDigest digest = HistoryDigest.origin(2);
    for (int id = 1; id <= VISITS; id++) {
      Coverage coverage =
          Coverage.of(
              isWhole.test(id) ? List.of(chip(0), chip(1), chip(2)) : List.of(chip(0), chip(2)));
      ExposureRecord visit =
          ExposureRecord.of(Exposure.blank(id, 61_000, Band.R, 0).with(coverage), 2);
      digest = digest.then(visit);
      rows.add(new RegisterRow(new DecidedExposure(visit, digest), true, new int[0], coverage));
    }
    RegisterStore store = RegisterStore.open(disk);
    store.append(rows);
    store.sync();
  }

  private static Coverage.Chip chip(int number) {
    double ra = 11.7 + 0.2 * number;
    return new Coverage.Chip(
        number,
        500,
        List.of(
            new Position(ra, 1.4),
            new Position(ra + 0.2, 1.4),
            new Position(ra + 0.2, 1.6),
            new Position(ra, 1.6)));
  }

  private UpperLimit limitAfterAStart() {
    return limit(start(), new long[0]);
  }

  private static UpperLimit limit(CoverageIndex index, long[] detectedIn) {
    return index
        .lastLimits()
        .before(0, STAR, VISITS + 1, 61_000, detectedIn, detectedIn.length, Withdrawals.NONE);
  }

  private CoverageIndex start() {
    reads = 0;
    CoverageIndex index =
        new CoverageIndex(
            () ->
                id -> {
                  reads++;
                  return rows.get((int) id - 1).coverage();
                },
            new GapFiles(RegisterStore.open(disk)),
            PoseShelf.NONE,
            1 << 24);
    rows.forEach(
        it -> index.add(CoverageIndex.pack(Stream.of(it.head().exposure())), it.head().id()));
    index.prepare(new Cone(STAR, 1));
    return index;
  }

  @Test
  void aSecondStartReadsFewVisitsUnlessTheFileIsDamaged() {
    fill(0);
    for (int round = 0; round < 2; round++) {
      assertThat(limitAfterAStart()).isNull();
      assertThat(reads).isGreaterThanOrEqualTo(VISITS);
      assertThat(limitAfterAStart()).isNull();
      assertThat(reads).isLessThan(100);
      disk.list().stream().filter(it -> it.endsWith(".gaps")).forEach(it -> disk.flipBit(it, 900));
    }
  }

  @Test
  void theFirstStartAfterARestoreReadsFewVisits() {
    fill(0);
    SkyIndex.prepareOffline(RegisterStore.open(disk));
    assertThat(limitAfterAStart()).isNull();
    assertThat(reads).isLessThan(100);
  }

  @Test
  void theGapsOfAnotherHistoryAreNotUsed() {
    fill(0);
    assertThat(limitAfterAStart()).isNull();
    disk.list().stream().filter(it -> !it.endsWith(".gaps")).forEach(disk::delete);
    assertThat(disk.list()).isNotEmpty();
    fill(500);
    assertThat(limitAfterAStart()).extracting(UpperLimit::exposureId).isEqualTo(500L);
    assertThat(limitAfterAStart()).extracting(UpperLimit::exposureId).isEqualTo(500L);
  }

  @Test
  void aSteadyStarIsNotSearchedAgainAfterAStartUnlessTheHistoryIsAnother() {
    long[] detectedIn = LongStream.rangeClosed(1, VISITS / 2).map(it -> 2 * it).toArray();
    fill(id -> id % 2 == 0);
    CoverageIndex index = start();
    reads = 0;
    assertThat(limit(index, detectedIn)).isNull();
    assertThat(reads).isGreaterThan(VISITS / 3);
    assertThat(index.takeTurnToStore()).isTrue();
    index.storeSearches();

    index = start();
    reads = 0;
    assertThat(limit(index, detectedIn)).isNull();
    assertThat(reads).isLessThan(10);

    disk.list().stream().filter(it -> !it.endsWith(".gaps")).forEach(disk::delete);
    fill(id -> id % 2 == 0 || id == 501);
    assertThat(limit(start(), detectedIn)).extracting(UpperLimit::exposureId).isEqualTo(501L);
  }
}
