package skytile.save.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Charter;
import skytile.cluster.ClusterMap;
import skytile.cluster.FeatureLevel;
import skytile.cluster.Member;
import skytile.cluster.Placement;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.ContentHash;
import skytile.exposure.DecisionHash;
import skytile.exposure.Edition;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.Footprint;
import skytile.exposure.Rider;
import skytile.exposure.UploadReceipt;
import skytile.save.log.ReplicatedLog;
import skytile.serve.backup.BackupContents;
import skytile.wire.StoredFormat;
import skytile.wire.Wire;
import skytile.world.SimulatedDisk;

/** The ledger's rules for editions and riders, and those by which release 4's losses replay. */
class EditionsTest {
  private static final ClusterMap MAP =
      Placement.found(new Charter(10, 2, 4, 1), List.of(new Member(0, "a", 1, "", true)));
  private static final Stored BYTES = Stored.inline(new byte[Long.BYTES]);
  private static final Column WIDTH = new Column("width", Column.Type.FLOAT, true);
  private static final double NOW_MJD = 61_500;

  private Ledger ledger = founded(FeatureLevel.EDITIONS);
  private int level = FeatureLevel.RECOVERY;

  @Test
  void belowTheLevelAnEntryIsAppliedAsRelease3AppliesIt() {
    ledger = founded(1);
    UploadReceipt wrong =
        UploadReceipt.parse("it", "r2.1." + "0".repeat(32) + "." + "0".repeat(32));
    save(1, new Terms(List.of(WIDTH), Optional.of(wrong), Optional.empty()));
    save(2, Terms.NONE);
    assertThat(row(1)).isEqualTo(sent(1));

    ledger.cut(new Command.Cut(0, 0, 1));
    rise(0, 0);
    assertThat(ledger.outlook().losses()).isEmpty();
  }

  @Test
  void theFirstExposureOfRecipe3WaitsForTheLastDecisionOfRecipe2() {
    ledger = founded(1);
    save(1, Terms.NONE);
    rise(0, 0);
    save(2, Terms.NONE);
    assertThat(ledger.lastSaved()).isOne();

    decide(1);
    save(2, Terms.NONE);
    save(3, Terms.NONE);
    decide(2);
    assertThat(List.of(row(1), row(2), row(3)))
        .extracting(ExposureRecord::recipe)
        .containsExactly(2, 3, 3);
    assertThat(row(2).premises().orElseThrow().past())
        .isEqualTo(ledger.register().digestAsOf(1).orElseThrow());
  }

  @Test
  void aReceiptWithAWrongDigitCannotLowerTheRecipe() {
    save(1, Terms.NONE);
    UploadReceipt wrong = UploadReceipt.of(sent(2), ledger.register().nextPast().orElseThrow());

    assertThat(save(2, new Terms(List.of(), Optional.of(wrong), Optional.empty())))
        .containsInstanceOf(Admission.Conflict.class);
    assertThat(ledger.lastSaved()).isOne();
  }

  @Test
  void aGoOnFromBeforeTheUpgradeIsNoNewLossButOneThatThisReleaseSawIs() {
    for (int goOnsAtStart : new int[] {2, 1}) {
      ledger = founded(1);
      save(1, Terms.NONE);
      decide(1);
      rise(2, goOnsAtStart);
      ledger.losses().note(new Command.NoteLoss(2, 0, NOW_MJD));
      assertThat(ledger.outlook().losses()).hasSize(2 - goOnsAtStart);
      assertThat(save(2, Terms.NONE).toString().contains(EarlierRelease.OTHER_BYTES))
          .isEqualTo(goOnsAtStart == 1);
    }
  }

  @Test
  void anUploadThatWasReadUnderOtherColumnsIsVoid() {
    save(1, Terms.NONE);
    ledger.riders().add(List.of(new Rider.NewColumn(WIDTH)));
    assertThat(save(2, Terms.NONE)).contains(new Admission.OtherColumns(List.of(WIDTH)));
    assertThat(ledger.lastSaved()).isOne();

    Terms wide = new Terms(List.of(WIDTH), Optional.empty(), Optional.empty());
    assertThat(save(2, wide)).isEmpty();
    assertThat(save(1, wide)).contains(new Admission.OtherColumns(List.of()));
    assertThat(save(1, Terms.NONE)).containsInstanceOf(Admission.AlreadySaved.class);
  }

  @Test
  void aColumnIsNeverChangedAndTheirNumberIsBounded() {
    IntStream.rangeClosed(0, Column.MAX_COUNT)
        .mapToObj(n -> new Column("c".repeat(60) + (1000 + n), Column.Type.BOOLEAN, true))
        .forEach(it -> ledger.riders().add(List.of(new Rider.NewColumn(it))));
    List<Column> columns = ledger.outlook().edition().columns();
    assertThat(columns).hasSize(Column.MAX_COUNT);
    Column changed = new Column(columns.getFirst().name(), Column.Type.INT, true);
    assertThat(ledger.riders().objection(List.of(new Rider.NewColumn(changed))).orElseThrow())
        .contains("cannot be changed");
  }

  @Test
  void anEarlyUploadIsForeseenByItsReceiptOrByTheWaitingColumns() {
    Terms wide = new Terms(List.of(WIDTH), Optional.empty(), Optional.empty());
    ledger.riders().add(List.of(new Rider.NewColumn(WIDTH)));
    save(1, wide);
    save(2, wide);
    Terms again = new Terms(List.of(WIDTH), UploadReceipt.of(row(2)), Optional.empty());

    ledger = founded(FeatureLevel.EDITIONS);
    assertThat(ledger.isReadAsForeseen(command(sent(2), Terms.NONE))).isTrue();
    assertThat(ledger.isReadAsForeseen(command(sent(2), wide))).isFalse();
    ledger.riders().add(List.of(new Rider.NewColumn(WIDTH)));
    assertThat(ledger.isReadAsForeseen(command(sent(2), Terms.NONE))).isFalse();
    assertThat(ledger.isReadAsForeseen(command(sent(2), wide))).isTrue();
    assertThat(ledger.isReadAsForeseen(command(sent(2), again))).isTrue();
    ExposureRecord misread =
        ExposureRecord.of(Exposure.blank(2, 61_000, Band.R, 9), EarlierRelease.LAST_RECIPE);
    assertThat(ledger.isReadAsForeseen(command(misread, again))).isFalse();
  }

  @Test
  void aResendIsToldWhichRidersAreMissing() {
    save(1, Terms.NONE);
    ledger.riders().add(List.of(new Rider.NewColumn(WIDTH)));
    ledger.riders().add(List.of(Rider.Withdrawal.of(sent(1), List.of(1, 2, 3, 7), "clouds")));
    save(2, new Terms(List.of(WIDTH), Optional.empty(), Optional.empty()));
    Terms again = new Terms(List.of(WIDTH), UploadReceipt.of(row(2)), UploadReceipt.of(row(1)));

    ledger = founded(FeatureLevel.EDITIONS);
    save(1, Terms.NONE);
    assertThat(save(2, again).orElseThrow())
        .asString()
        .contains("the column width:float:history", "the withdrawal of exposure 1, chips 1-3,7");
  }

  @Test
  void besideRelease40PiledUpOrdersApplyInTurn() {
    SplittableRandom random = new SplittableRandom(1);
    Terms wide = new Terms(List.of(WIDTH), Optional.empty(), Optional.empty());
    List<Rider> withdrawals = new ArrayList<>();
    save(1, Terms.NONE);
    for (int id = 2, chip = 0; id <= 6; id++) {
      for (int count = 0; count < 400; count++) {
        List<Integer> chips =
            IntStream.iterate(chip++, it -> it + 2).limit(random.nextInt(1, 4)).boxed().toList();
        withdrawals.add(Rider.Withdrawal.of(sent(1), chips, "clouds"));
      }
      ledger.riders().add(withdrawals);
      save(id, Terms.NONE);
    }
    ledger.riders().add(List.of(new Rider.NewColumn(WIDTH)));
    save(7, wide);
    ledger.cut(new Command.Cut(0, 0, 1));
    ledger.losses().note(new Command.NoteLoss(0, 0, NOW_MJD));

    List<Rider> taken = new ArrayList<>();
    for (int id = 2; id <= 6; id++) {
      assertThat(save(id, wide)).isEmpty();
      assertThat(UploadReceipt.of(row(id)).orElseThrow().toString().length()).isLessThan(13_200);
      taken.addAll(row(id).riders());
    }
    assertThat(row(2).riders()).contains(new Rider.NewColumn(WIDTH));
    assertThat(taken).filteredOn(Rider.Withdrawal.class::isInstance).isEqualTo(withdrawals);
  }

  @Test
  void aReceiptFindsItsOrdersAmongOthers() {
    resendAmongLaterOrders(1);
    resendAmongLaterOrders(64);
  }

  @Test
  void aReceiptFindsItsOrdersAmongManyOthers() {
    level = FeatureLevel.CORRECTIONS;
    resendAmongLaterOrders(65);
    SplittableRandom random = new SplittableRandom(1);
    for (int count : new int[] {1200, 3000, 6000}) {
      List<Rider> all = withdrawals(count);
      Collections.shuffle(all, random);
      List<Rider> own = List.copyOf(all.subList(0, random.nextInt(1000, count - 100)));
      assertThat(saveAfterALoss(own, Optional.empty())).isEmpty();
      Optional<UploadReceipt> receipt = givenReceipt(2);
      Collections.shuffle(all, random);

      assertThat(saveAfterALoss(all, receipt)).isEmpty();
      assertThat(givenReceipt(2)).isEqualTo(receipt);
      all.remove(row(2).riders().getFirst());
      assertThat(saveAfterALoss(all, receipt)).asString().contains("which this cluster lacks");
    }
  }

  @Test
  void besideRelease50AReceiptHasNoKeyAndItsKeyIsNotUsed() {
    level = FeatureLevel.CORRECTIONS;
    List<Rider> all = withdrawals(1500);
    Collections.shuffle(all, new SplittableRandom(1));
    saveAfterALoss(all.subList(0, 1200), Optional.empty());
    Optional<UploadReceipt> keyed = givenReceipt(2);

    level = FeatureLevel.TIMELINES;
    assertThat(saveAfterALoss(all.subList(0, 1200), keyed)).isEmpty();
    assertThat(givenReceipt(2).orElseThrow().key()).isEmpty();
    Collections.shuffle(all, new SplittableRandom(2));
    assertThat(saveAfterALoss(all, keyed)).asString().contains("once more");
  }

  /** As its sender reads it from the text of an answer. */
  private Optional<UploadReceipt> givenReceipt(long id) {
    var repeat = (Admission.AlreadySaved) save(id, Terms.NONE).orElseThrow();
    return repeat.receipt().map(it -> UploadReceipt.parse("it", it.toString()));
  }

  @Test
  void itFindsThemAmongAnyNumberOnceJustTheyAreGivenOnceMore() {
    SplittableRandom random = new SplittableRandom(1);
    for (int others : new int[] {65, 900}) {
      List<Rider> all = withdrawals(1000 + others);
      Collections.shuffle(all, random);
      List<Rider> own = new ArrayList<>(all.subList(0, 1000));
      assertThat(saveAfterALoss(own, Optional.empty())).isEmpty();
      Optional<UploadReceipt> receipt = UploadReceipt.of(row(2));
      Collections.shuffle(all, random);
      assertThat(saveAfterALoss(all, receipt).toString()).contains("once more");

      Collections.shuffle(own, random);
      own.forEach(order -> ledger.riders().add(List.of(order)));

      assertThat(save(2, new Terms(List.of(), receipt, Optional.empty()))).isEmpty();
      assertThat(UploadReceipt.of(row(2))).isEqualTo(receipt);
      all.removeAll(own);
      assertThat(ledger.riders().all()).isEqualTo(all);
    }
  }

  private List<Rider> withdrawals(int count) {
    return IntStream.range(0, count)
        .mapToObj(it -> Rider.Withdrawal.of(sent(1), List.of(it / 100, 20 + it % 100), "clouds"))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void resendAmongLaterOrders(int count) {
    List<Rider> orders = withdrawals(1200);
    assertThat(saveAfterALoss(orders, Optional.empty())).isEmpty();
    Optional<UploadReceipt> receipt = givenReceipt(2);
    assertThat(saveAfterALoss(orders, receipt)).isEmpty();
    List<Rider> later =
        IntStream.range(0, count)
            .<Rider>mapToObj(it -> Rider.Withdrawal.of(sent(1), List.of(200 - it), "dew"))
            .toList();
    List<Rider> more = new ArrayList<>(orders);
    more.addAll(7, later);
    assertThat(saveAfterALoss(more, receipt)).as("with later orders among them").isEmpty();
    assertThat(givenReceipt(2)).isEqualTo(receipt);
    assertThat(ledger.riders().all()).isEqualTo(later);
  }

  private Optional<Admission> saveAfterALoss(List<Rider> orders, Optional<UploadReceipt> receipt) {
    ledger = founded(level);
    save(1, Terms.NONE);
    ledger.losses().note(new Command.NoteLoss(1, 0, NOW_MJD));
    ledger.riders().add(orders);
    return save(2, new Terms(List.of(), receipt, Optional.empty()));
  }

  @Test
  void aWithdrawalOutlivesACutButDoesNotPassToAnotherExposureOfItsId() {
    for (boolean isSame : new boolean[] {true, false}) {
      ledger = founded(FeatureLevel.EDITIONS);
      save(1, Terms.NONE);
      save(2, Terms.NONE);
      Rider withdrawal = Rider.Withdrawal.of(sent(2), List.of(), "clouds");
      ledger.riders().add(List.of(withdrawal));
      save(3, Terms.NONE);
      ledger.cut(new Command.Cut(0, 0, 1));
      save(2, Terms.NONE);
      assertThat(ledger.lastSaved()).as("until the loss is noted").isOne();

      ledger = new Ledger(ledger.snapshot().orElseThrow());
      ledger.losses().note(new Command.NoteLoss(0, 0, NOW_MJD));
      assertThat(ledger.outlook().losses()).containsExactly(new EarlierLoss(NOW_MJD, 3));
      ledger.save(command(isSame ? sent(2) : sent(2, 99), Terms.NONE), BYTES);
      save(3, Terms.NONE);
      assertThat(row(2).riders()).isEmpty();
      assertThat(row(3).riders()).isEqualTo(isSame ? List.of(withdrawal) : List.of());
      assertThat(ledger.outlook().waiting()).isEmpty();
    }
  }

  /** A backup reads the outlook before the rows, so a rider may be in both. */
  @Test
  void aBackupCarriesTheRidersThatHaveLeftAndThoseThatWait() {
    Rider waiting = new Rider.NewColumn(new Column("depth", Column.Type.INT, false));
    ledger.riders().add(List.of(new Rider.NewColumn(WIDTH)));
    ledger.riders().add(List.of(waiting));
    BackupContents contents = BackupContents.empty(MAP.charter()).with(ledger.outlook());
    ledger = founded(FeatureLevel.EDITIONS);
    ledger.riders().add(List.of(new Rider.NewColumn(WIDTH)));
    for (long id = 1; id <= 2; id++) {
      save(id, new Terms(List.of(WIDTH), Optional.empty(), Optional.empty()));
      decide(id);
      contents = contents.plus(contents.next(row(id)));
    }
    ledger.riders().add(List.of(waiting));
    Outlook before = ledger.outlook();

    SimulatedDisk disk = new SimulatedDisk(1);
    contents.write(disk);
    BackupContents read = BackupContents.read(disk).orElseThrow();
    ledger = new Ledger();
    ClusterMap same = MAP.withFeatureLevel(FeatureLevel.EDITIONS);
    ledger.found(new Command.Found(same, read.base(), read.outlook()), List.of());
    assertThat(ledger.outlook()).isEqualTo(before);
    assertThat(ledger.outlook().waiting()).containsExactly(waiting);
  }

  @Test
  void aFoundingWithAnyNumberOfRidersFitsInEntries() {
    save(1, Terms.NONE);
    decide(1);
    List<Rider> many =
        IntStream.range(0, 20_000)
            .<Rider>mapToObj(
                n -> Rider.Withdrawal.of(sent(n + 1), List.of(), "cloud ".repeat(20) + n))
            .toList();
    Register.Base base =
        new Register.Base(
            ledger.register().decided(RowQuery.latest(1, 1)).getFirst(),
            AlertCounts.NONE,
            many.stream().map(it -> new Rider.Carried(1, it)).toList());
    Outlook outlook = ledger.outlook().cutAfter(1, many.stream(), _ -> true);
    Command.Found whole = new Command.Found(MAP, Optional.of(base), Optional.of(outlook));

    byte[] payload = Wire.encode(FoundingBulk.class, FoundingBulk.of(whole, List.of()));
    assertThat(LogEntry.cut(1, FoundingBulk.restOf(whole), payload))
        .hasSizeGreaterThan(3)
        .allMatch(entry -> entry.length <= ReplicatedLog.MAX_ENTRY_BYTES);
    FoundingBulk read =
        LogEntry.readPayload(FoundingBulk.class, payload, new byte[] {StoredFormat.CURRENT});
    assertThat(read.into(FoundingBulk.restOf(whole)).equals(whole)).isTrue();
  }

  @Test
  void onlyTheLedgerOfRelease41RefusesALostId() {
    for (int level : new int[] {FeatureLevel.EDITIONS, FeatureLevel.RECOVERY}) {
      ledger = founded(level);
      save(1, Terms.NONE);
      save(2, Terms.NONE);
      String receipt = UploadReceipt.of(row(2)).orElseThrow().toString();
      ledger.cut(new Command.Cut(0, 0, 1));
      ledger.losses().note(new Command.NoteLoss(0, 0, NOW_MJD));
      ledger = new Ledger(ledger.snapshot().orElseThrow());

      Command.Save other = command(sent(2, 99), Terms.NONE);
      assertThat(ledger.refusal(other).toString().contains(receipt))
          .isEqualTo(level == FeatureLevel.RECOVERY);
      ledger.save(other, BYTES);
      assertThat(ledger.lastSaved()).isEqualTo(level == FeatureLevel.RECOVERY ? 1 : 2);
    }
  }

  @Test
  void aReceiptUndoesOnlyTheLastLoss() {
    for (boolean wasReplaced : new boolean[] {true, false}) {
      ledger = founded(FeatureLevel.RECOVERY);
      save(1, Terms.NONE);
      Terms original = new Terms(List.of(), UploadReceipt.of(row(1)), Optional.empty());
      Command.Save again = command(sent(1), original);
      for (Command.Save next :
          List.of(wasReplaced ? new Command.Save(sent(1, 99), 0, true, 10) : again, again)) {
        ledger.cut(new Command.Cut(ledger.cuts(), 0, 0));
        ledger.losses().note(new Command.NoteLoss(0, 0, NOW_MJD));
        ledger.save(next, BYTES);
      }
      assertThat(row(1).lossesBefore()).isEqualTo(wasReplaced ? 1 : 0);
    }
  }

  @Test
  void aCutThatFollowsAGoOnAtOnceIsTheSameLoss() {
    ledger = founded(FeatureLevel.RECOVERY);
    save(1, Terms.NONE);
    save(2, Terms.NONE);
    ledger.losses().note(new Command.NoteLoss(1, 0, NOW_MJD));
    ledger.cut(new Command.Cut(0, 0, 1));
    ledger.losses().note(new Command.NoteLoss(1, 0, NOW_MJD + 1));
    assertThat(ledger.outlook().losses()).containsExactly(new EarlierLoss(NOW_MJD, 2));
  }

  @Test
  void aRestoredWithdrawalShowsThatItsExposureIsLost() {
    Rider withdrawal = Rider.Withdrawal.of(sent(3), List.of(), "clouds");
    Outlook restored =
        new Outlook(
            0,
            new Edition(3, List.of()),
            List.of(),
            List.of(withdrawal),
            List.of(new EarlierLoss(NOW_MJD, 0)));
    ledger = new Ledger();
    ledger.found(new Command.Found(MAP, Optional.empty(), Optional.of(restored)), List.of());
    assertThat(save(1, Terms.NONE).orElseThrow())
        .asString()
        .contains("up to 3 are known to be lost");
  }

  @Test
  void theLossesOfRelease41BecomeForksThatAreOpenAndRefuseNoReader() {
    ledger = founded(FeatureLevel.RECOVERY);
    save(1, Terms.NONE);
    save(2, Terms.NONE);
    ledger.cut(new Command.Cut(0, 0, 1));
    ledger.remap(ledger.map().orElseThrow().withFeatureLevel(FeatureLevel.TIMELINES));
    var begin = new Command.BeginTimeline(7, 0, new Forks.Breaks(0, 1, 3));
    ledger.beginTimeline(begin);
    assertThat(ledger.timelines()).as("until the loss is noted").isEqualTo(Timelines.EARLIER);
    ledger.note(new Command.NoteLoss(0, 0, EarlierLoss.mjdAt(1_800_000_000_000L)));
    assertThat(ledger.refusal(command(sent(2, 99), Terms.NONE)))
        .asString()
        .contains("of an earlier release", "other alert bytes");

    ledger.beginTimeline(begin);
    ledger.beginTimeline(begin);
    ledger = new Ledger(ledger.snapshot().orElseThrow());
    ledger.save(command(sent(2, 99), Terms.NONE), BYTES);

    assertThat(ledger.timelines().all())
        .containsExactly(
            SurveyTimeline.EARLIER,
            new SurveyTimeline(8, SurveyTimeline.Cause.EARLIER_LOSS, 1, 1_800_000_000_000L),
            new SurveyTimeline(7, SurveyTimeline.Cause.UPGRADE, 1, 1_800_000_000_001L));
    assertThat(ledger.timelines().forkBefore(Optional.empty(), 2)).isEmpty();
    assertThat(row(2).timeline()).isEqualTo(7);
    assertThat(row(2).mayReplace()).as("a reader of the lost one is still told").isTrue();
  }

  @Test
  void anUpgradeKeepsTheGuardOfLostIdsUntilAnotherExposureIsSaved() {
    ledger = founded(FeatureLevel.RECOVERY);
    save(1, Terms.NONE);
    save(2, Terms.NONE);
    save(3, Terms.NONE);
    Terms again = new Terms(List.of(), UploadReceipt.of(row(2)), Optional.empty());
    ledger.cut(new Command.Cut(0, 0, 1));
    ledger.note(new Command.NoteLoss(0, 0, NOW_MJD));
    ledger.remap(ledger.map().orElseThrow().withFeatureLevel(FeatureLevel.CORRECTIONS));
    ledger.beginTimeline(new Command.BeginTimeline(7, 0, new Forks.Breaks(0, 1, 0)));

    assertThat(save(2, Terms.NONE)).asString().contains(EarlierRelease.OTHER_BYTES);
    assertThat(save(2, again)).isEmpty();
    assertThat(save(3, Terms.NONE)).asString().contains(EarlierRelease.OTHER_BYTES);
    ledger.save(new Command.Save(sent(3), 2, true, 10, Optional.of(Terms.NONE)), BYTES);
    assertThat(save(4, Terms.NONE)).isEmpty();
  }

  @Test
  void theReceiptsOfWhatACutTookAreKeptWhileTheirIdsAreFree() {
    ledger = new Ledger();
    Forks first = Forks.founding(Optional.empty(), Optional.empty(), 0, 5, 0, 0);
    ClusterMap map = MAP.withFeatureLevel(FeatureLevel.CORRECTIONS);
    ledger.found(new Command.Found(map, Optional.empty()).with(first), List.of());
    save(1, Terms.NONE);
    save(2, Terms.NONE);
    ledger.riders().add(List.of(Rider.Withdrawal.of(sent(1), List.of(), "clouds")));
    save(3, Terms.NONE);
    List<Optional<UploadReceipt>> before = List.of(givenReceipt(2), givenReceipt(3));
    ledger.cut(new Command.Cut(0, 0, 1));
    ledger.beginTimeline(new Command.BeginTimeline(6, 0, new Forks.Breaks(0, 1, 0)));
    ledger = new Ledger(ledger.snapshot().orElseThrow());

    assertThat(save(2, Terms.NONE)).contains(new Admission.AwaitsReopen(1));
    for (long id = 2; id <= 3; id++) {
      assertThat(save(id, new Terms(List.of(), ledger.receiptOfCut(id), Optional.empty())))
          .isEmpty();
      assertThat(ledger.receiptOfCut(id)).isEmpty();
    }
    assertThat(List.of(givenReceipt(2), givenReceipt(3))).isEqualTo(before);
  }

  @Test
  void aReceiptWhosePastIsAllThatIsSavedNeedsNoSkip() {
    save(1, Terms.NONE);
    ledger.save(new Command.Save(sent(4), 1, false, 10, Optional.of(Terms.NONE)), BYTES);
    save(5, Terms.NONE);
    Terms fourth = new Terms(List.of(), UploadReceipt.of(row(4)), Optional.empty());
    Terms fifth = new Terms(List.of(), UploadReceipt.of(row(5)), Optional.empty());
    assertThat(fifth.receipt().orElseThrow().mayFollow(fourth.receipt().orElseThrow())).isTrue();
    assertThat(fifth.receipt().orElseThrow().mayFollow(givenReceipt(1).orElseThrow())).isFalse();

    ledger = founded(FeatureLevel.EDITIONS);
    save(1, Terms.NONE);
    assertThat(Skips.previousFor(ledger, 3, fourth)).isOne();
    assertThat(Skips.previousFor(ledger, 3, Terms.NONE)).isEqualTo(3);
    assertThat(Skips.previousFor(ledger, 4, fifth)).isEqualTo(4);
  }

  @Test
  void twoUpgradesOfOneFolderShareNoTimelineAndALoadGetsItsOwn() {
    var breaks = new Forks.Breaks(0, 0, 1);
    Timelines first =
        Forks.upgraded(new Command.BeginTimeline(7, 0, breaks), List.of(), 3).timelines();
    Timelines again =
        Forks.upgraded(new Command.BeginTimeline(9, 0, breaks), List.of(), 3).timelines();

    assertThat(again.has(first.current().id())).isFalse();
    assertThat(again.forkBefore(Optional.of(SurveyTimeline.EARLIER), 4)).isPresent();
    assertThat(again.forkBefore(Optional.empty(), 4)).isEmpty();
    assertThat(again.hasForked() || again.awaitsReopen()).isFalse();
    assertThat(
            Forks.founding(Optional.of(Outlook.EARLIER), Optional.empty(), 3, 5, 0, 0).timelines())
        .isEqualTo(Timelines.founded(5, 0));
  }

  @Test
  void aCutClosesTheSurveyAndOnlyAnOrderForItsOwnTimelineReopensIt() {
    ledger = new Ledger();
    Forks first = Forks.founding(Optional.empty(), Optional.empty(), 0, 5, 0, 0);
    ledger.found(new Command.Found(MAP, Optional.empty()).with(first), List.of());
    save(1, Terms.NONE);
    save(2, Terms.NONE);
    Terms again = new Terms(List.of(), UploadReceipt.of(row(2)), Optional.empty());
    ledger.cut(new Command.Cut(0, 0, 1));
    save(2, again);
    assertThat(ledger.lastSaved()).as("until the fork is logged").isOne();

    ledger.beginTimeline(new Command.BeginTimeline(6, 0, new Forks.Breaks(0, 1, 0)));
    ledger.reopen(new Command.Reopen(5));
    ledger.beginTimeline(new Command.BeginTimeline(7, 0, new Forks.Breaks(0, 1, 1)));
    ledger = new Ledger(ledger.snapshot().orElseThrow());

    assertThat(save(1, Terms.NONE)).containsInstanceOf(Admission.AlreadySaved.class);
    assertThat(save(3, Terms.NONE)).contains(new Admission.TooEarly(1));
    assertThat(save(2, Terms.NONE)).contains(new Admission.AwaitsReopen(1));
    assertThat(save(2, again)).isEmpty();
    assertThat(save(3, Terms.NONE)).contains(new Admission.AwaitsReopen(1));
    ledger.reopen(new Command.Reopen(7));
    assertThat(save(3, Terms.NONE)).isEmpty();
  }

  private static Ledger founded(int level) {
    Ledger ledger = new Ledger();
    ledger.found(new Command.Found(MAP.withFeatureLevel(level), Optional.empty()), List.of());
    return ledger;
  }

  private void rise(int goOns, int goOnsAtStart) {
    ledger.remap(ledger.map().orElseThrow().withFeatureLevel(FeatureLevel.EDITIONS));
    ledger.losses().note(new Command.NoteLoss(goOns, goOnsAtStart, NOW_MJD));
  }

  private static ExposureRecord sent(long id) {
    return sent(id, 0);
  }

  private static ExposureRecord sent(long id, long content) {
    return new ExposureRecord(
        id, 61_000, Band.R, 1, new ContentHash(id, content), new Footprint(0, 0, 0), 2);
  }

  private static Command.Save command(ExposureRecord sent, Terms terms) {
    return new Command.Save(sent, sent.id() - 1, false, 10, Optional.of(terms));
  }

  private Optional<Admission> save(long id, Terms terms) {
    Command.Save save = command(sent(id), terms);
    Optional<Admission> refusal = ledger.refusal(save);
    ledger.save(save, BYTES);
    return refusal;
  }

  private void decide(long id) {
    List<DecisionHash> hashes = List.of(new DecisionHash(id, 0));
    ledger.decide(
        new Command.Decide(
            id - 1,
            id,
            0,
            2,
            Optional.of(BYTES),
            new int[] {Long.BYTES},
            hashes,
            new int[] {1},
            Optional.empty()),
        BYTES);
  }

  private ExposureRecord row(long id) {
    return ledger.register().find(id).orElseThrow();
  }
}
