package skytile.save.register;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import skytile.coverage.UpperLimit;
import skytile.exposure.Band;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Premises;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.ledger.AlertCounts;
import skytile.sky.Healpix;
import skytile.sky.Position;
import skytile.wire.Envelope;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

class SkyIndexTest {
  private static final int PAGE_ROWS = 2;
  private static final int GROUP_ROWS = PAGE_ROWS * SkyFiles.GROUP_PAGES;
  private static final int LAST = 5 * GROUP_ROWS + 5;
  private static final long OBJECT = Healpix.index(Healpix.MAX_ORDER, 10, 0);

  private final SimulatedDisk disk = new SimulatedDisk(1);

  /** Of three exposures, one covers the object, one another field, and one nothing. */
  private static List<RegisterRow> rows(int coveringTurn, int changedAfter) {
    List<RegisterRow> rows = new ArrayList<>();
    HistoryDigest digest = HistoryDigest.origin(2);
    for (int id = 1; id <= LAST; id++) {
      int turn = (id + 3 - (id > changedAfter ? coveringTurn : 0)) % 3;
      double ra = 9 + 100 * turn;
      List<Position> corners =
          List.of(
              new Position(ra, -1),
              new Position(ra + 2, -1),
              new Position(ra + 2, 1),
              new Position(ra, 1));
      Coverage coverage =
          turn == 2 ? Coverage.NONE : Coverage.of(List.of(new Coverage.Chip(0, id, corners)));
      ExposureRecord record =
          ExposureRecord.of(Exposure.blank(id, 61_000 + id, Band.G, 0).with(coverage), 2);
      digest = digest.then(record);
      rows.add(new RegisterRow(new DecidedExposure(record, digest), true, new int[0], coverage));
    }
    return rows;
  }

  private static List<UpperLimit> expected(List<RegisterRow> rows) {
    return rows.stream()
        .filter(row -> row.coverage().limitAt(Healpix.centreVector(OBJECT)).isPresent())
        .map(row -> new UpperLimit(row.id(), 61_000 + row.id(), Band.G, row.id()))
        .toList();
  }

  private RegisterStore load() {
    RegisterStore store = new RegisterStore(disk, PAGE_ROWS);
    store.load();
    return store;
  }

  private List<RegisterRow> fill() {
    RegisterStore store = load();
    List<RegisterRow> rows = rows(0, 0);
    store.append(rows);
    store.sync();
    return rows;
  }

  private SkyIndex restart() {
    return new SkyIndex(load(), () -> LAST, Runnable::run, Runnable::run);
  }

  private static List<UpperLimit> limits(SkyIndex sky, long asOf) {
    return sky.upTo(asOf).limits(OBJECT, asOf, new long[0]);
  }

  private List<String> files(String ending) {
    return disk.list().stream().filter(name -> name.endsWith(ending)).toList();
  }

  @Test
  void itFollowsAGrowingRegisterAndTakesOnlyProvedRows() {
    List<RegisterRow> rows = rows(0, 0);
    RegisterStore store = load();
    long[] proved = {0};
    SkyIndex sky = new SkyIndex(store, () -> proved[0], Runnable::run, Runnable::run);
    for (int from = 0, step = 1; from + step <= LAST; from += step, step = step * 7 % 101) {
      int last = from + step;
      store.append(rows.subList(from, last));
      store.sync();
      sky.load().join();
      assertThatThrownBy(() -> sky.upTo(last)).isInstanceOf(Unavailable.class);
      proved[0] = last;
      assertThat(limits(sky, last)).isEqualTo(expected(rows.subList(0, last)));
    }
  }

  @Test
  void aStartReadsNoPageOfAFullGroup() {
    List<RegisterRow> rows = fill();
    SimulatedDisk whole = disk.copy();
    files(".page").stream().limit(5L * SkyFiles.GROUP_PAGES).forEach(disk::spoil);
    SkyIndex sky = restart();
    sky.load().join();
    assertThat(sky.upTo(LAST).through()).isEqualTo(LAST);

    disk.restore(whole);
    assertThat(limits(sky, LAST)).hasSize(LAST / 3).isEqualTo(expected(rows));
  }

  @Test
  void aWithdrawalComesFromASkyFileAndHoldsFromItsExposureOn() {
    List<RegisterRow> plain = rows(0, 0);
    Rider order = Rider.Withdrawal.of(plain.get(2).head().exposure(), List.of(), "clouds");
    RegisterStore store = load();
    HistoryDigest digest = HistoryDigest.origin(2);
    for (RegisterRow row : plain) {
      ExposureRecord record =
          row.head()
              .exposure()
              .under(3, new Premises(digest, row.id() == 70 ? List.of(order) : List.of(), 0, 0));
      digest = digest.then(record);
      store.append(
          List.of(
              new RegisterRow(
                  new DecidedExposure(record, digest), true, new int[0], row.coverage())));
    }
    store.sync();
    assertThat(limits(restart(), 69)).isEqualTo(expected(plain.subList(0, 69)));
    assertThat(limits(restart(), 70)).isEqualTo(expected(plain.subList(3, 70)));

    files(".page").stream().limit(5L * SkyFiles.GROUP_PAGES).forEach(disk::spoil);
    assertThat(restart().riders(69)).isEmpty();
    assertThat(restart().riders(LAST)).containsExactly(new Rider.Carried(70, order));
  }

  @Test
  void aSummaryIsThatOfTheRowsAndReadsNoPageThatASkyFileSumsUp() {
    SplittableRandom random = new SplittableRandom(1);
    RegisterStore store = load();
    List<ExposureRecord> all = new ArrayList<>();
    HistoryDigest digest = HistoryDigest.origin(2);
    for (int id = 1; id <= LAST; id++) {
      List<Rider> riders =
          id % 50 == 0 ? List.of(Rider.Withdrawal.of(all.getLast(), List.of(), "fog")) : List.of();
      all.add(
          ExposureRecord.of(Exposure.blank(id, 61_000 + id, Band.G, random.nextInt(9)), 2)
              .under(3, new Premises(digest, riders, random.nextInt(1 + id / 40), 0))
              .withWait(OptionalDouble.of(random.nextInt(90))));
      digest = digest.then(all.getLast());
      store.append(List.of(RegisterRow.bare(new DecidedExposure(all.getLast(), digest), true)));
    }
    store.sync();
    String ofRelease3 = files(".sky").get(3);
    disk.write(
        ofRelease3,
        Envelope.encode(new SkyFiles.Packed(new long[0], List.of(), ofRelease3, Optional.empty())));
    disk.flipBit(files(".sky").get(2), 400);

    for (int through = 1; through <= LAST; through++) {
      if (through == 2 * GROUP_ROWS + 1) {
        files(".page").stream().limit(2L * SkyFiles.GROUP_PAGES).forEach(disk::spoil);
      }
      List<ExposureRecord> rows = all.subList(0, through);
      AlertCounts alerts = AlertCounts.NONE;
      for (ExposureRecord row : rows) {
        alerts = alerts.plus(row);
      }
      assertThat(RegisterSummary.of(load(), through))
          .isEqualTo(
              new RegisterSummary(
                  new RowTotals(through, alerts),
                  rows.stream().flatMap(row -> Rider.Carried.by(row).stream()).toList()));
    }
    disk.delete(files(".page").get(5));
    assertThatThrownBy(() -> RegisterSummary.of(load(), LAST)).isInstanceOf(Unavailable.class);
  }

  @Test
  void skyFilesThatAreLostOrDamagedAreMadeAgainAndNeedNoRoom() {
    List<RegisterRow> rows = fill();
    List<String> names = files(".sky");
    byte[] second = disk.read(names.get(1)).orElseThrow();
    disk.delete(names.get(0));
    disk.flipBit(names.get(1), 400);
    disk.spoil(names.get(2));
    disk.failSome(Set.of(SimulatedDisk.Call.SYNC), 1);
    assertThat(limits(restart(), LAST)).isEqualTo(expected(rows));

    disk.heal();
    assertThat(limits(restart(), LAST)).isEqualTo(expected(rows));
    assertThat(files(".sky")).isEqualTo(names);
    assertThat(disk.read(names.get(1)).orElseThrow()).isEqualTo(second);
  }

  @Test
  void aSkyFileWithAnothersBytesIsMadeAgain() {
    List<RegisterRow> rows = fill();
    List<String> names = files(".sky");
    byte[] first = disk.read(names.get(0)).orElseThrow();
    disk.write(names.get(0), disk.read(names.get(1)).orElseThrow());

    assertThat(limits(restart(), LAST)).isEqualTo(expected(rows));
    assertThat(disk.read(names.get(0)).orElseThrow()).isEqualTo(first);
  }

  @Test
  void aPageThatCannotBeReadGivesNoAnswerUntilItCan() {
    List<RegisterRow> rows = fill();
    for (String page : List.of(files(".page").get(1), files(".page").getLast())) {
      SkyIndex sky = restart();
      disk.rename(page, "away");
      assertThatThrownBy(() -> limits(sky, LAST)).isInstanceOf(Unavailable.class);
      disk.rename("away", page);
      assertThat(limits(sky, LAST)).isEqualTo(expected(rows));
    }
  }

  @Test
  void theSkyFilesOfAHistoryThatWasGivenUpAreNotUsed() {
    fill();
    int kept = GROUP_ROWS + 9;
    List<RegisterRow> other = rows(1, kept);
    RegisterStore store = load();
    store.cutAfter(kept);
    store.append(other.subList(kept, LAST));
    store.sync();
    assertThat(limits(restart(), LAST)).isEqualTo(expected(other));
  }
}
