package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.exposure.Band;
import skytile.exposure.Column;
import skytile.exposure.DecidedExposure;
import skytile.exposure.Edition;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.exposure.HistoryDigest;
import skytile.exposure.Premises;
import skytile.exposure.RegisterRow;
import skytile.exposure.Rider;
import skytile.mirror.Settlement;
import skytile.save.access.LedgerClient;
import skytile.save.ledger.DeclarationService.Declare;
import skytile.save.ledger.LoggedDeclaration;
import skytile.save.ledger.Outlook;
import skytile.save.ledger.RowQuery;
import skytile.save.ledger.SurveyDeclarations;
import skytile.save.ledger.SurveyTimeline;
import skytile.save.register.RegisterStore;
import skytile.store.shard.SegmentStore;
import skytile.store.shard.ShardStore;
import skytile.store.shard.Store;
import skytile.wire.Envelope;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/** What a mirror makes of the columns and withdrawals that await an exposure. */
class MirrorOrdersTest {
  private static final int EXPOSURES = 5;
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final List<String> FILES = List.of("outlook", "outlook-spare");
  private static final Rider COLUMN = new Rider.NewColumn(Column.parse("x:float"));

  enum Harm {
    FLIPPED,
    CUT,
    LOST,
    UNREADABLE;

    void strike(SimulatedDisk disk, String name) {
      switch (this) {
        case FLIPPED -> disk.flipBit(name, 200);
        case CUT -> disk.write(name, new byte[0]);
        case LOST -> disk.delete(name);
        case UNREADABLE -> disk.spoil(name);
      }
    }
  }

  private final Site site = newSite();
  private final Telescope telescope = new Telescope(site, EXPOSURES + 2);
  private final SimulatedMirror mirror = SimulatedMirror.of(site, 1);
  private final Rider withdrawal = withdrawal(0);

  @BeforeEach
  void observe() {
    telescope.observeUpTo(EXPOSURES, Timeline.SECOND);
    site.timeline.rest(PATIENCE);
    order(withdrawal);
    order(COLUMN);
  }

  @AfterEach
  void close() {
    mirror.close();
    site.close();
  }

  @ParameterizedTest
  @EnumSource
  void oneHarmedFileCostsNothingAndIsWrittenAnew(Harm harm) {
    for (String name : FILES) {
      harm.strike(mirror.registerDisk(), name);
      assertThat(promoted().waiting()).containsExactly(withdrawal, COLUMN);
      restartAlone();
      assertThat(answer(mirror.mirror().ledger().outlook()).waiting())
          .containsExactly(withdrawal, COLUMN);
      rejoin();
    }
  }

  @ParameterizedTest
  @EnumSource
  void withBothHarmedItAnswersNothingAndIsNotPromotedUntilAnUpstreamTellsIt(Harm harm) {
    FILES.forEach(name -> harm.strike(mirror.registerDisk(), name));

    for (int starts = 0; starts < 2; starts++) {
      restartAlone();
      LedgerClient ledger = mirror.mirror().ledger();
      assertThatThrownBy(() -> answer(ledger.outlook())).hasCauseInstanceOf(Unavailable.class);
      assertThatThrownBy(() -> answer(ledger.withdrawals(0, 99)))
          .hasCauseInstanceOf(Unavailable.class);
      assertThatThrownBy(this::promoted).hasMessageContaining("register/outlook");
    }
    rejoin();

    assertThat(promoted().waiting()).containsExactly(withdrawal, COLUMN);
  }

  @Test
  void anOlderFileHidesNoColumnOfTheRowsAndAPromotionWithoutOneKeepsThem() {
    SimulatedDisk disk = mirror.registerDisk();
    Exposure next = telescope.exposures.get(EXPOSURES);
    RegisterStore register = register(disk);
    mirror.kill();
    HistoryDigest past = register.end().digest().orElseThrow();
    Edition edition = Edition.of(Recipe.NEWEST, Stream.of(COLUMN));
    ExposureRecord row = register.exposures(RowQuery.latest(next.id(), 1)).getFirst().exposure();
    ExposureRecord carrier =
        new ExposureRecord(
            next.id(),
            next.mjd(),
            row.band(),
            0,
            row.hash(),
            row.footprint(),
            Recipe.NEWEST,
            row.decision(),
            row.waitSeconds(),
            Optional.empty(),
            row.newObjects(),
            List.of(),
            0,
            Optional.of(new Premises(past, List.of(COLUMN), 0, edition.columnsMark())),
            false,
            row.timeline());
    register.appendSynced(
        List.of(RegisterRow.bare(new DecidedExposure(carrier, past.then(carrier)), true)));
    Store shards = new SegmentStore(mirror.shardsDisk());
    for (int number : site.first.allShards()) {
      try (ShardStore shard = shards.open(number)) {
        shard.append(List.of(), register.end());
        shard.flush();
      }
    }
    FILES.forEach(name -> disk.write(name, Envelope.encode(Outlook.EARLIER)));

    assertThatThrownBy(this::promoted).hasMessageContaining("--despite-damage");
    assertThat(settlement().run(() -> {}).outlook().edition()).isEqualTo(edition);
  }

  @Test
  void withoutItsOutlookItStillNamesTheTimelinesOfItsFirstAndLastRows() {
    RegisterStore register = register(mirror.registerDisk());
    mirror.kill();
    List<DecidedExposure> rows = register.exposures(RowQuery.between(0, Long.MAX_VALUE, EXPOSURES));
    DecidedExposure last = rows.getLast();
    register.cutAfter(rows.get(EXPOSURES - 2).id());
    register.appendSynced(
        List.of(
            RegisterRow.bare(
                new DecidedExposure(last.exposure().savedIn(77), last.digest()), true)));
    FILES.forEach(mirror.registerDisk()::delete);

    assertThat(settlement().run(() -> {}).outlook().timelines().all())
        .extracting(SurveyTimeline::id)
        .containsExactly(0L, rows.getFirst().exposure().timeline(), 77L);
  }

  @Test
  void afterAnAbsenceNeitherItNorAMirrorOfItIsReadyWithoutALaterWithdrawal() {
    SimulatedMirror second = new SimulatedMirror(site, "second", 1);
    second.upstreams.add(mirror::asSender);
    for (int at = 1; at < EXPOSURES; at++) {
      mirror.kill();
      order(withdrawal(at));
      mirror.restart();
      for (SimulatedMirror each : List.of(mirror, second)) {
        LedgerClient ledger = each.mirror().ledger();
        assertThat(site.timeline.runUntil(() -> !ledger.isBehind(), PATIENCE)).isTrue();
        assertThat(answer(ledger.outlook()).waiting()).contains(withdrawal(at));
      }
    }
    second.close();
  }

  @Test
  void declarationsThatRaceGetOneOrderWhichAMirrorKeepsAndPromotes() {
    List<CompletableFuture<SurveyDeclarations>> answers = new ArrayList<>();
    for (String document : List.of("1", "2", "3")) {
      for (String name : List.of("same", "own" + document)) {
        Declare order = new Declare("topic", name, Optional.of(document), Optional.of(0L));
        CompletableFuture<SurveyDeclarations> done = new CompletableFuture<>();
        site.insist(node -> node.ledger().declare(order), done::complete);
        answers.add(done);
      }
    }
    assertThat(answers.stream().flatMap(it -> answer(it).find("topic", "same").stream()).distinct())
        .hasSize(1);
    site.timeline.rest(PATIENCE);
    List<LoggedDeclaration> logged = new LossOperator(site).outlook().declarations();
    assertThat(logged).extracting(LoggedDeclaration::number).containsExactly(1L, 2L, 3L, 4L);

    restartAlone();
    assertThat(promoted().declarations()).isEqualTo(logged);
  }

  @Test
  void onceItHasCaughtUpItHasEveryAcknowledgedColumn() {
    SimulatedMirror second = new SimulatedMirror(site, "second", 1);
    second.upstreams.add(mirror::asSender);
    for (int round = 0; round < 6; round++) {
      site.timeline.rest(PATIENCE);
      LedgerClient ledger = (round % 2 == 0 ? mirror : second).mirror().ledger();
      Rider column = new Rider.NewColumn(Column.parse("c" + round + ":int"));
      CompletableFuture<Outlook> declared = new CompletableFuture<>();
      site.insist(node -> node.ledger().add(column), declared::complete);
      answer(declared);

      CompletableFuture<Boolean> caughtUp =
          CompletableFuture.failedFuture(new Unavailable("unasked"));
      for (int tries = 0; tries < 5; tries++) {
        caughtUp = caughtUp.exceptionallyCompose(_ -> ledger.catchUpPast(0));
      }
      answer(caughtUp);
      assertThat(answer(ledger.outlook()).waiting()).contains(column);
    }
    second.close();
  }

  @Test
  void andEveryAcknowledgedDeclaration() {
    for (int round = 0; round < 6; round++) {
      site.timeline.rest(PATIENCE);
      LedgerClient ledger = mirror.mirror().ledger();
      Declare order = new Declare("topic", "t" + round, Optional.of("{}"), Optional.empty());
      CompletableFuture<SurveyDeclarations> declared = new CompletableFuture<>();
      site.insist(node -> node.ledger().declare(order), declared::complete);
      answer(declared);

      answer(ledger.catchUpPast(0).exceptionallyCompose(_ -> ledger.catchUpPast(0)));
      assertThat(answer(ledger.declarations())).matches(order::isMetBy);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {EXPOSURES, EXPOSURES + 2})
  void anotherHistoryLeavesNoOrderBehindAndDisplacesNone(int exposures) {
    Site trial = newSite();
    Telescope other = new Telescope(trial, EXPOSURES + 2);
    Exposure own = other.exposures.get(2);
    other.exposures.set(2, Exposure.blank(own.id(), own.mjd(), Band.R, 0));
    other.observeUpTo(exposures, Timeline.SECOND);
    trial.timeline.rest(PATIENCE);
    trial.insist(node -> node.ledger().add(new Rider.NewColumn(Column.parse("y:int"))), _ -> {});
    SimulatedMirror polling = SimulatedMirror.of(trial, 1); // so that the first news has an outlook
    SimulatedMirror misled = SimulatedMirror.of(trial, 1);
    misled.takeFolderOf(mirror);
    trial.timeline.rest(PATIENCE);

    for (int starts = 0; starts < 5; starts++) {
      misled.restart();
      assertThatThrownBy(() -> trial.timeline.rest(PATIENCE))
          .hasStackTraceContaining("history differs");
    }

    mirror.takeFolderOf(misled);
    assertThat(promoted().waiting()).containsExactly(withdrawal, COLUMN);
    List.of(polling, misled).forEach(SimulatedMirror::close);
    trial.close();
  }

  private static Site newSite() {
    return Site.where(it -> it.machines.size() == 1 && it.pageRows > 2 * EXPOSURES);
  }

  private Rider withdrawal(int at) {
    return Rider.Withdrawal.of(
        ExposureRecord.of(telescope.exposures.get(at), 3), List.of(), "clouds");
  }

  private void order(Rider rider) {
    site.insist(node -> node.ledger().add(rider), _ -> {});
    site.timeline.rest(PATIENCE);
  }

  private void restartAlone() {
    mirror.path.isCut = true;
    mirror.restart();
    site.timeline.rest(PATIENCE);
  }

  private void rejoin() {
    mirror.path.isCut = false;
    site.timeline.rest(PATIENCE);
    assertThat(mirror.waitingFor()).isEmpty();
  }

  private <T> T answer(CompletableFuture<T> asked) {
    assertThat(site.timeline.runUntil(asked::isDone, PATIENCE)).isTrue();
    return asked.join();
  }

  private RegisterStore register(SimulatedDisk disk) {
    RegisterStore register = new RegisterStore(disk, site.pageRows);
    register.load();
    return register;
  }

  private Settlement settlement() {
    return new Settlement(mirror.storageWith(mirror.shardsDisk().peek()));
  }

  private Outlook promoted() {
    Settlement settlement = settlement();
    settlement.requireUndamaged();
    return settlement.run(() -> {}).outlook();
  }
}
