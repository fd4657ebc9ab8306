package skytile.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.Coverage;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Edition;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Premises;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.save.access.DatedOutlook;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.Notice;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.ledger.Timelines;
import skytile.save.register.RegisterStore;
import skytile.save.register.Registers;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;

class MirrorOutlookTest {
  private static final Rider REAL = new Rider.NewColumn(Column.parse("x:float"));
  private static final Rider WHOLE = new Rider.NewColumn(Column.parse("x:int"));

  private static final Timelines FORKED =
      Timelines.EARLIER.forked(1, SurveyTimeline.Cause.GO_ON, 0, 1000);

  private final ManualClock clock = new ManualClock();
  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final RegisterStore register = RegisterStore.open(disk);
  private final MirrorOutlook outlook =
      new MirrorOutlook(clock, disk, register, new DiskWrites(Registers.worldOn(clock)));

  @Test
  void aRowsColumnIsOnDiskBeforeTheRowWhateverTheNewsHasSaid() {
    hear(waiting(0, WHOLE), 0);
    var written = outlook.expect(0, firstRowWith(REAL));
    hear(waiting(0, WHOLE), 0);
    clock.advance(Duration.ofSeconds(1));
    assertThat(written).isCompleted();
    disk.powerCut();

    Outlook stored = OutlookFiles.read(disk, register).orElseThrow();
    assertThat(stored.edition()).isEqualTo(Edition.of(3, Stream.of(REAL)));
    assertThat(stored.cutAfter(1, Stream.empty(), _ -> true).waiting()).isEmpty();
    assertThat(stored.cutAfter(0, Stream.empty(), _ -> true).waiting()).containsExactly(REAL);
  }

  @Test
  void anotherHistoryCannotTakeAwayTheColumnsOfItsAlerts() {
    hear(Outlook.EARLIER, 0);
    var _ = outlook.expect(0, firstRowWith(REAL));
    outlook.took(0, firstRowWith(REAL));
    hear(waiting(5, WHOLE), 1);
    assertThat(synced(1).edition()).isEqualTo(Edition.of(3, Stream.of(REAL)));
    assertThat(synced(1).waiting()).isEmpty();
  }

  @Test
  void aLostColumnDoesNotWaitBesideItsSuccessor() {
    hear(waiting(0, REAL), 0);
    hear(waiting(0, WHOLE), 0);
    assertThat(synced(0).waiting()).containsExactly(WHOLE);
  }

  @Test
  void anUpstreamThatIsOutOfTouchTakesNoColumnEvenAfterARestart() {
    DatedOutlook old = current(Outlook.EARLIER);
    clock.advance(Duration.ofSeconds(1));
    hear(waiting(0, REAL), 0);
    assertThat(synced(0).waiting()).containsExactly(REAL);
    MirrorOutlook restarted =
        new MirrorOutlook(clock, disk, register, new DiskWrites(Registers.worldOn(clock)));

    for (MirrorOutlook each : List.of(outlook, restarted)) {
      each.hear(3, old, 0);
      each.hear(3, new DatedOutlook(Outlook.EARLIER, Optional.empty()), 0);
      clock.advance(Duration.ofSeconds(1));
      assertThat(OutlookFiles.read(disk, register)).contains(waiting(0, REAL));
    }
  }

  @Test
  void norDoesItBringBackOneThatALossTook() {
    DatedOutlook old = current(waiting(0, REAL));
    outlook.hear(3, old, 0);
    clock.advance(Duration.ofSeconds(1));

    hear(waiting(0).with(FORKED), 0);
    assertThat(synced(0).waiting()).isEmpty();

    MirrorOutlook restarted =
        new MirrorOutlook(clock, disk, register, new DiskWrites(Registers.worldOn(clock)));
    restarted.hear(3, old, 0);
    restarted.hear(3, new DatedOutlook(old.outlook(), Optional.empty()), 0);
    clock.advance(Duration.ofSeconds(1));
    assertThat(OutlookFiles.read(disk, register).orElseThrow().waiting()).isEmpty();

    restarted.hear(3, new DatedOutlook(waiting(0, WHOLE).with(FORKED), Optional.empty()), 0);
    clock.advance(Duration.ofSeconds(1));
    assertThat(OutlookFiles.read(disk, register).orElseThrow().waiting()).containsExactly(WHOLE);
  }

  @Test
  void aWithdrawalThatIsGivenAgainAfterALossWaitsOnceWithItsNewReason() {
    Rider first = Rider.Withdrawal.of(row(1, 61_000), List.of(), "clouds");
    Rider again = Rider.Withdrawal.of(row(1, 61_000), List.of(), "dew");
    Rider ofAnother = Rider.Withdrawal.of(row(1, 61_001), List.of(), "frost");
    hear(waiting(1, first), 0);
    hear(waiting(1, again).with(FORKED), 0);
    assertThat(synced(0).waiting()).containsExactly(again);

    outlook.hear(3, new DatedOutlook(waiting(1, first), Optional.empty()), 0);
    hear(waiting(1, ofAnother).with(FORKED), 0);
    assertThat(synced(0).waiting()).containsExactly(again, ofAnother);
  }

  /** Each step is a declaration, a loss, a restart, or news from the cluster or a sister. */
  @Test
  void noSisterBringsBackALostColumnOrTakesOneThatStands() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<SimulatedDisk> disks = Stream.generate(() -> new SimulatedDisk(1)).limit(3).toList();
      List<MirrorOutlook> sisters = new ArrayList<>(disks.stream().map(this::startOn).toList());
      List<Rider> columns = new ArrayList<>();
      Timelines timelines = Timelines.EARLIER;
      Set<List<?>> dropped = new HashSet<>();
      sisters.forEach(it -> it.hear(3, current(waiting(0)), 0));
      for (int step = 0; step < 60; step++) {
        clock.advance(Duration.ofSeconds(1));
        int at = random.nextInt(3);
        MirrorOutlook own = sisters.get(at);
        List<Rider> before = own.asOf(0).orElseThrow().waiting();
        Outlook other = sisters.get(random.nextInt(3)).asOf(0).orElseThrow();
        switch (random.nextInt(7)) {
          case 0 -> columns.add(new Rider.NewColumn(Column.parse("c" + step + ":int")));
          case 1 -> {
            columns.subList(random.nextInt(columns.size() + 1), columns.size()).clear();
            timelines = timelines.forked(step + 1, SurveyTimeline.Cause.GO_ON, 0, step);
          }
          case 2 -> sisters.set(at, startOn(disks.get(at)));
          case 3, 4 ->
              own.hear(3, current(waiting(0, columns.toArray(Rider[]::new)).with(timelines)), 0);
          default -> own.hear(3, new DatedOutlook(other, Optional.empty()), 0);
        }
        clock.advance(Duration.ofSeconds(1));

        List<Rider> after = sisters.get(at).asOf(0).orElseThrow().waiting();
        before.stream()
            .filter(it -> !after.contains(it))
            .forEach(it -> dropped.add(List.of(at, it)));
        assertThat(Stream.concat(columns.stream(), after.stream()))
            .as("seed %s, step %s", seed, step)
            .noneMatch(it -> dropped.contains(List.of(at, it)));
      }
    }
  }

  /** Each step is an order, a restore, a restart, or news from the cluster or a sister. */
  @Test
  void throughAnyLossesAMirrorThatHasHeardTheClusterHasJustItsWithdrawals() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<SimulatedDisk> disks = Stream.generate(() -> new SimulatedDisk(1)).limit(3).toList();
      List<MirrorOutlook> sisters = new ArrayList<>(disks.stream().map(this::startOn).toList());
      List<Outlook> past = new ArrayList<>(List.of(waiting(0).with(Timelines.founded(99, 0))));
      sisters.forEach(it -> it.hear(3, current(past.getFirst()), 0));
      for (int step = 1; step < 60; step++) {
        clock.advance(Duration.ofSeconds(1));
        int at = random.nextInt(3);
        Outlook cluster = past.getLast();
        Outlook before = sisters.get(at).asOf(0).orElseThrow();
        Outlook other = sisters.get(random.nextInt(3)).asOf(0).orElseThrow();
        boolean hearsCluster = false;
        switch (random.nextInt(8)) {
          case 0, 1 -> past.add(withdrawing(cluster, random.nextInt(4)));
          case 2 -> {
            Outlook backup = past.get(random.nextInt(past.size()));
            past.add(
                backup.with(
                    backup.timelines().forked(step, SurveyTimeline.Cause.RESTORE, 1, step)));
          }
          case 3 -> sisters.set(at, startOn(disks.get(at)));
          case 4, 5 -> {
            hearsCluster = true;
            assertThat(sisters.get(at).hear(3, current(cluster), 0)).isTrue();
          }
          default -> sisters.get(at).hear(3, new DatedOutlook(other, Optional.empty()), 0);
        }
        clock.advance(Duration.ofSeconds(1));

        if (hearsCluster || before.equals(cluster)) {
          assertThat(sisters.get(at).asOf(0).orElseThrow().waiting())
              .as("seed %s, step %s", seed, step)
              .containsExactlyInAnyOrderElementsOf(cluster.waiting());
        }
      }
    }
  }

  /** As a ledger has it once one chip of exposure 1 is withdrawn. */
  private static Outlook withdrawing(Outlook from, int chip) {
    Rider order = Rider.Withdrawal.of(row(1, 61_000), List.of(chip), "clouds");
    Notice notice =
        new Notice(
            from.timelines().current().id(),
            from.lastNoticeNumber() + 1,
            1,
            new Notice.Withdrawn(1, List.of(chip), "clouds"));
    return from.waiting().contains(order)
        ? from
        : new Outlook(
            0,
            from.edition(),
            List.of(),
            Stream.concat(from.waiting().stream(), Stream.of(order)).toList(),
            List.of(),
            from.begun(),
            List.of(),
            Stream.concat(from.notices().stream(), Stream.of(notice)).toList(),
            Outlook.WHOLE);
  }

  @Test
  void aWithdrawalWithoutANoticeIsKeptWhileAnExposureThatItLacksMayCarryIt() {
    Rider order = Rider.Withdrawal.of(row(1, 61_000), List.of(), "clouds");
    hear(waiting(0, order), 0);

    assertThat(hear(waiting(1).with(FORKED), 0)).as("it knows all").isFalse();
    assertThat(synced(0).waiting()).containsExactly(order);

    outlook.took(0, firstRowIn(1));
    assertThat(synced(1).waiting()).isEmpty();
    assertThat(hear(waiting(1).with(FORKED), 1)).isTrue();
  }

  @Test
  void aWithdrawalLeavesOnceAnotherExposureTakesItsId() {
    Rider ofThis = Rider.Withdrawal.of(row(1, 61_000), List.of(), "clouds");
    hear(waiting(0, ofThis, Rider.Withdrawal.of(row(1, 61_001), List.of(), "frost")), 0);

    outlook.took(0, firstRowIn(0));

    assertThat(synced(1).waiting()).containsExactly(ofThis);
  }

  @Test
  void anOutlookFromJustBeforeItsLastRowStillBringsDeclarations() {
    hear(declaring(1), 0);
    assertThat(hear(declaring(2), 1)).isTrue();
    assertThat(synced(1).declarations()).isEqualTo(declaring(2).declarations());
  }

  @Test
  void aRowThatTakesItBackToAnEarlierTimelineLeavesItNoneOfTheLatersDeclarations() {
    hear(declaring(2).with(FORKED), 0);
    var _ = outlook.expect(0, firstRowIn(0));
    assertThat(outlook.isTimelineInferred()).isTrue();
    clock.advance(Duration.ofSeconds(1));

    hear(declaring(1), 1);

    assertThat(synced(1).declarations()).isEqualTo(declaring(1).declarations());
    assertThat(outlook.isTimelineInferred()).isFalse();
  }

  private MirrorOutlook startOn(SimulatedDisk own) {
    return new MirrorOutlook(
        clock, own, RegisterStore.open(own), new DiskWrites(Registers.worldOn(clock)));
  }

  @Test
  void noOlderOutlookChangesItsColumnsThroughAnyDeclarationsAndLosses() {
    SplittableRandom random = new SplittableRandom(1);
    List<Rider> columns = new ArrayList<>();
    List<DatedOutlook> past = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      if (random.nextInt(3) == 0) {
        columns.subList(random.nextInt(columns.size() + 1), columns.size()).clear();
      }
      random
          .ints(random.nextInt(3), 0, 6)
          .mapToObj(name -> new Rider.NewColumn(Column.parse("c" + name + ":int")))
          .filter(it -> !columns.contains(it))
          .forEachOrdered(columns::add);
      Outlook now = waiting(0, columns.toArray(Rider[]::new));
      past.add(current(now));
      assertThat(hear(now, 0)).isTrue();

      DatedOutlook old = past.get(random.nextInt(past.size()));
      if (outlook.hear(3, old, 0)) {
        assertThat(columns.containsAll(old.outlook().waiting())).isTrue();
      }
      assertThat(synced(0)).as("step %s", step).isEqualTo(now);
    }
  }

  @Test
  void nobodyIsToldOfAnOrderThatAPowerCutWouldTake() {
    hear(Outlook.EARLIER, 0);
    assertThat(synced(0).waiting()).isEmpty();
    disk.fillUp(0);

    hear(waiting(0, REAL), 0);

    assertThat(synced(0).waiting()).isEmpty();
    disk.heal();
    assertThat(synced(0).waiting()).containsExactly(REAL);
  }

  @Test
  void oneFromBeforeItsLastRowDoesNotStandInForALostOne() {
    assertThat(hear(waiting(4, REAL), 5)).isFalse();
    assertThat(hear(waiting(5, REAL), 5)).isTrue();
  }

  @Test
  void aRowThatOvertakesTheNewsOfAForkTakesItToThatTimelineFirst() {
    DatedOutlook old = current(waiting(9));
    outlook.hear(3, old, 0);
    clock.advance(Duration.ofSeconds(1));
    List<Optional<Long>> told = new ArrayList<>();
    outlook.onStored(() -> told.add(outlook.timeline()));

    var _ = outlook.expect(0, firstRowIn(1)).thenRun(() -> told.add(Optional.empty()));
    clock.advance(Duration.ofSeconds(1));
    outlook.hear(3, old, 1);

    assertThat(told).containsExactly(Optional.of(1L), Optional.empty());
    assertThat(synced(1).timelines().current().cause()).isEqualTo(SurveyTimeline.Cause.UNHEARD);
    hear(waiting(1).with(FORKED), 1);
    assertThat(synced(1).timelines()).isEqualTo(FORKED);
  }

  @Test
  void aLostRowFromAStaleUpstreamTakesItBackToThatRowsTimeline() {
    hear(waiting(0).with(FORKED), 0);
    var _ = outlook.expect(0, firstRowIn(0));

    assertThat(hear(waiting(9).with(FORKED), 0)).as("while the row is being written").isFalse();
    assertThat(synced(1).timelines()).isEqualTo(Timelines.EARLIER);
  }

  @Test
  void currentNewsOutranksAForkWhoseClockWasAhead() {
    hear(waiting(0).with(FORKED), 0);
    clock.advance(Duration.ofSeconds(1));
    Timelines sibling = Timelines.EARLIER.forked(2, SurveyTimeline.Cause.RESTORE, 0, 500);

    outlook.hear(3, new DatedOutlook(waiting(0).with(sibling), Optional.empty()), 0);
    assertThat(synced(0).timelines()).isEqualTo(FORKED);
    hear(waiting(0).with(sibling), 0);
    assertThat(synced(0).timelines()).isEqualTo(sibling);
  }

  /** Its consumers would otherwise get lower offsets within one timeline. */
  @Test
  void aTimelineKeepsTheRuleForOffsetsWithWhichItWasFirstHeard() {
    hear(waiting(0).with(FORKED), 0);
    var drawn = new SurveyTimeline(1, SurveyTimeline.Cause.GO_ON, 0, 1000, true);
    var later = new SurveyTimeline(2, SurveyTimeline.Cause.GO_ON, 0, 2000, true);

    hear(waiting(0).with(new Timelines(List.of(FORKED.all().getFirst(), drawn, later), true)), 0);

    assertThat(synced(0).timelines().all()).endsWith(FORKED.current(), later);
  }

  private static List<RegisterRow> firstRowIn(long timeline) {
    var first = new DecidedExposure(row(1, 61_000).savedIn(timeline), HistoryDigest.origin(2));
    return List.of(new RegisterRow(first, true, new int[0], Coverage.NONE));
  }

  private static ExposureRecord row(long id, double mjd) {
    return ExposureRecord.of(Exposure.blank(id, mjd, Band.R, 0), 3);
  }

  @Test
  void anUpstreamThatLagsTakesNoDeclarationBackButALossDoes() {
    hear(declaring(2), 0);
    hear(declaring(1), 0);
    assertThat(synced(0).declarations()).isEqualTo(declaring(2).declarations());

    hear(declaring(1).with(FORKED), 0);
    outlook.hear(3, new DatedOutlook(declaring(2), Optional.empty()), 0);
    assertThat(synced(0).declarations()).isEqualTo(declaring(1).declarations());
  }

  private static Outlook declaring(long number) {
    LoggedDeclaration camera = new LoggedDeclaration(number, 0, "camera", "", Optional.of("{}"));
    return new Outlook(
        0,
        new Edition(3, List.of()),
        List.of(),
        List.of(),
        List.of(),
        Optional.empty(),
        List.of(camera),
        List.of(),
        Outlook.WHOLE);
  }

  private Outlook synced(long lastHeld) {
    clock.advance(Duration.ofSeconds(2));
    return outlook.asOf(lastHeld).orElseThrow();
  }

  private boolean hear(Outlook theirs, long lastHeld) {
    return outlook.hear(3, current(theirs), lastHeld);
  }

  private DatedOutlook current(Outlook theirs) {
    return new DatedOutlook(theirs, Optional.of(clock.nanoTime()));
  }

  private static Outlook waiting(long lastSaved, Rider... riders) {
    return new Outlook(
        lastSaved, Edition.of(3, Stream.of(riders)), List.of(), List.of(riders), List.of());
  }

  private static List<RegisterRow> firstRowWith(Rider rider) {
    HistoryDigest origin = HistoryDigest.origin(2);
    ExposureRecord first =
        ExposureRecord.of(Exposure.blank(1, 61_000, Band.R, 0), 3)
            .under(3, new Premises(origin, List.of(rider), 0, 1));
    return List.of(
        new RegisterRow(new DecidedExposure(first, origin), true, new int[0], Coverage.NONE));
  }
}
