package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.exposure.Band;
import skytile.exposure.Chips;
import skytile.exposure.DeclaredCamera;
import skytile.exposure.ExposureRecord;
import skytile.exposure.UploadReceipt;
import skytile.save.chips.ChipRequests.Attend;
import skytile.save.chips.ChipRequests.ChipOffer;
import skytile.save.chips.ChipRequests.RollCall;
import skytile.save.chips.ChipRequests.SkipWatcher;
import skytile.save.ledger.Admission;
import skytile.save.ledger.DeclarationService.Declare;
import skytile.save.ledger.Skips;
import skytile.serve.api.DeclarationKind;
import skytile.simulation.Site.Machine;
import skytile.world.KnownBug;

/** The leader's side of a deadline, with workers that send a chip each. */
class DeadlineSimulationTest {
  private static final int CHIPS = 9;
  private static final Duration A_WHILE = Duration.ofSeconds(90);

  private static final String FOLDER = "host:/inbox";

  private Site site;
  private Machine client;
  private String origin = "nfs:/";

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("simulation.deadlineSeeds", 30));
  }

  private void start(int seed, double deadlineSeconds, int atLeast) {
    site = new Site(new Timeline(seed));
    site.timeline.rest(Duration.ofSeconds(10));
    client = site.machines.getFirst();
    DeclaredCamera camera =
        DeclaredCamera.of(
            Chips.parse("0-" + (CHIPS - 1)),
            false,
            Optional.of(deadlineSeconds),
            Optional.of(atLeast),
            false);
    declare(
        "camera",
        "",
        Optional.of(new DeclarationKind<>("camera", DeclaredCamera.class).write(camera)));
  }

  @AfterEach
  void stop() {
    site.close();
  }

  /**
   * Each writer that lives is ready within the deadline of the one before. Whatever happens to the
   * senders and the leader meanwhile, just the dead, the wrong and the retracted chips are missing.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void onlySilentWritersAreGivenUp(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int deadlineMillis = random.nextInt(3000, 12_000);
    start(seed, deadlineMillis / 1e3, random.nextInt(1, 5));
    for (long id = 1; id <= 3; id++) {
      Machine leader = site.machines.get(site.log.leader().orElseThrow());
      client = site.machines.get(leader.member.id() == 0 && site.machines.size() > 1 ? 1 : 0);
      int alive = random.nextInt(7, CHIPS + 1);
      int wrong = random.nextInt(2 * alive);
      int troubled = random.nextInt(1, alive);
      List<Integer> retracted =
          alive < CHIPS && random.nextInt(3) == 0 && wrong != alive - 1 ? List.of(0) : List.of();
      Map<Integer, ChipWorker> workers = new TreeMap<>();
      for (int chip = 0; chip < alive; chip++) {
        rest(random.nextInt(deadlineMillis * 2 / 5));
        ChipWorker next =
            new ChipWorker(
                site,
                client,
                id,
                chip,
                chip == wrong ? Band.G : Band.R,
                chip == alive - 1 ? retracted : List.of());
        if (chip == troubled && retracted.isEmpty()) {
          trouble(
              random.nextInt(3),
              random.nextInt(20_000),
              leader,
              List.copyOf(workers.values()),
              next);
        } else {
          next.send();
        }
        workers.put(chip, next);
      }
      await(() -> workers.values().stream().allMatch(it -> it.answer.isPresent()));
      List<Integer> missing =
          IntStream.range(0, CHIPS)
              .filter(it -> it >= alive || it == wrong || retracted.contains(it))
              .boxed()
              .toList();
      assertThat(saved(id).missingChips()).as(site.timeline::story).isEqualTo(missing);
      workers.forEach((chip, it) -> assertThat(it.isSaved()).isEqualTo(!missing.contains(chip)));
      await(() -> leader.life.isRunning());
      rest(5000);
    }
  }

  /** The next chip is ready as it begins. */
  private void trouble(
      int kind, int millis, Machine leader, List<ChipWorker> waiting, ChipWorker next) {
    site.timeline.note("trouble %s for %s ms".formatted(kind, millis));
    switch (kind) {
      case 0 -> {
        leader.life.pause(true);
        site.timeline.after(millis * MILLI, () -> leader.life.pause(false));
        rest(500);
        next.send();
      }
      case 1 -> {
        waiting.forEach(ChipWorker::leave);
        rest(millis);
        waiting.forEach(ChipWorker::send);
        rest(500);
        next.send();
      }
      default -> {
        leader.life.kill();
        if (leader.equals(client)) {
          waiting.forEach(ChipWorker::send); // Their connections are reset.
        }
        next.send();
        site.timeline.after(millis * MILLI, () -> site.start(leader));
      }
    }
  }

  @Test
  void aCancelledSkipHoldsTheChipsThatWereToFollowIt() {
    start(1, 5, 1);
    declare(Skips.KIND, "1", Optional.of("0"));
    ChipWorker early = sending(2);
    rest(2000);
    declare(Skips.KIND, "1", Optional.empty());
    rest(30_000);
    assertThat(early.answer).isEmpty();
    ChipWorker late = sending(1);
    await(() -> late.isSaved() && early.isSaved());
  }

  @Test
  void aWatcherHoldsTheDeadlineOfOtherSendersUntilItAnswers() {
    start(1, 2, 1);
    attend(List.of());
    ChipWorker first = sending(1);
    for (int turn = 0; turn < 60; turn++) {
      rest(1000);
      attend(List.of());
    }
    assertThat(first.answer).isEmpty();
    assertThat(waiting()).contains("the watcher of host:/inbox has not said");
    attend(attend(List.of()).stream().map(RollCall::number).toList());
    rest(1500);
    assertThat(first.isSaved()).isTrue();
  }

  @Test
  void aWatcherThatIsOnlyCutOffIsStillAwaitedWhenItIsHeardAgain() {
    start(1, 2, 1);
    attend(List.of());
    ChipWorker others = sending(1);
    for (int minute = 0; minute < 10; minute++) {
      rest(60_000);
    }
    assertThat(waiting()).contains("has been away for 600 s", "skip --watcher 'host:/inbox'");
    attend(List.of());
    assertThat(others.answer).isEmpty();

    new ChipWorker(site, client, 1, 1, Band.R, List.of()).offer(new ChipOffer(7, 1));
    answerUntil(new ChipOffer(7, 1), others::isSaved);
    assertThat(saved(1).missingChips()).doesNotContain(0, 1);
  }

  /** The watcher stalls with the leader, or with every node. Once skipped, it holds nobody. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aNewLeaderWaitsForTheWatchersOfTheLast(int seed) {
    start(seed, 5, 1);
    attend(List.of());
    rest(1000);
    replaceLeader(seed % 2 == 0);
    ChipWorker first = sending(1);
    rest(60_000);
    assertThat(first.answer).isEmpty();
    site.insist(it -> it.ledger().askLeader(new SkipWatcher(FOLDER)), _ -> {});
    rest(2000);
    assertThat(first.isSaved()).isTrue();

    rest(1000);
    replaceLeader(seed % 2 == 0);
    ChipWorker second = sending(2);
    rest(15_000);
    assertThat(second.isSaved()).isTrue();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soDoesOneThatWasDownWhenTheWatcherCame(int seed) {
    start(seed, 2, 1);
    Machine leader = site.machines.get(site.log.leader().orElseThrow());
    List<Integer> voters = leader.services.ledger().map().orElseThrow().voters();
    List<Machine> absent =
        site.machines.stream()
            .filter(it -> !it.equals(leader) && voters.contains(it.member.id()))
            .limit((voters.size() - 1) / 2)
            .toList();
    absent.forEach(it -> it.life.kill());
    attend(List.of());
    rest(1000);
    leader.life.kill();
    absent.forEach(site::start);
    rest(20_000);
    site.start(leader);
    ChipWorker others = sending(1);
    rest(15_000);
    assertThat(others.answer).as(site.timeline::story).isEmpty();
  }

  @Test
  void anotherRunOnItsFolderSpeaksForAWatcherThatWasKilled() {
    start(1, 2, 1);
    attend(List.of());
    rest(60_000);
    ChipWorker others = sending(1);
    rest(10_000);
    answerUntil(new ChipOffer(8, 0), others::isSaved);
  }

  @Test
  void butOnlyOnceTheShareOfThatFolderIsMountedAgain() {
    start(1, 2, 1);
    attend(List.of());
    rest(1000);
    replaceLeader(true);
    ChipWorker others = sending(1);
    rest(20_000);
    origin = "ext4:/inbox/";
    for (long run = 8; run <= 9; run++) {
      List<Object> turns = new ArrayList<>();
      answerUntil(new ChipOffer(run, 0), () -> turns.add(0) && turns.size() > 18);
    }
    assertThat(waiting()).contains("as if its share were away");

    origin = "nfs:/";
    answerUntil(new ChipOffer(10, 0), others::isSaved);
  }

  @Test
  void anExposureThatIsWholeWithoutAWatcherShowsThatItIsNotNeeded() {
    start(1, 2, 1);
    attend(List.of());
    rest(20_000);
    IntStream.range(0, CHIPS)
        .forEach(chip -> new ChipWorker(site, client, 1, chip, Band.R, List.of()).send());
    assertThat(saved(1).missingChips()).isEmpty();
    ChipWorker next = sending(2);
    rest(3000);
    assertThat(next.isSaved()).isTrue();
  }

  @Test
  void butNotOneThatHasTheChipsWhichItOfferedBeforeItWasCutOff() {
    start(1, 2, 1);
    attend(List.of());
    ChipWorker own = new ChipWorker(site, client, 1, 0, Band.R, List.of());
    own.offer(new ChipOffer(7, 1));
    rest(1000);
    own.leave();
    new ChipWorker(site, client, 1, 1, Band.R, List.of()).send();
    rest(30_000);
    IntStream.range(2, CHIPS)
        .forEach(chip -> new ChipWorker(site, client, 1, chip, Band.R, List.of()).send());
    assertThat(saved(1).missingChips()).isEmpty();
    ChipWorker next = sending(2);
    rest(60_000);
    assertThat(next.answer).isEmpty();
  }

  @Test
  void aWatcherThatWasStoppedIsAwaitedOnlyWhileNobodyElseHasItsChips() {
    start(1, 2, 1);
    attend(List.of());
    ChipWorker own = new ChipWorker(site, client, 1, 1, Band.R, List.of());
    own.offer(new ChipOffer(7, 1));
    answerUntil(new ChipOffer(7, 1), own::isSaved);
    tell(new Attend(new ChipOffer(7, 2), Optional.empty(), FOLDER, List.of(), 0, true, origin));
    rest(1000);
    replaceLeader(true);
    ChipWorker others = sending(2);
    rest(60_000);
    assertThat(others.answer).isEmpty();

    new ChipWorker(site, client, 2, 1, Band.R, List.of()).send();
    await(others::isSaved);
    ChipWorker alone = sending(3);
    rest(3000);
    assertThat(alone.isSaved()).isTrue();
  }

  @Test
  void itsChipsOutlastALeaderAndHoldEachExposureThatDoesNotSayThatTheyAreMissing() {
    start(1, 2, 1);
    attend(List.of());
    ChipWorker own = new ChipWorker(site, client, 1, 1, Band.R, List.of());
    own.offer(new ChipOffer(7, 1));
    answerUntil(new ChipOffer(7, 1), own::isSaved);
    rest(1000);
    replaceLeader(true);
    tell(new Attend(new ChipOffer(7, 2), Optional.empty(), FOLDER, List.of(), 0, true, origin));
    ChipWorker others = sending(2);
    rest(60_000);
    assertThat(others.answer).isEmpty();

    new ChipWorker(site, client, 2, 2, Band.R, List.of(1)).send();
    await(others::isSaved);
    ChipWorker next = sending(3);
    rest(60_000);
    assertThat(next.answer).isEmpty();
  }

  @Test
  void itsChipsAlsoOutlastAnOfferOfCoverageAlone() {
    start(1, 2, 1);
    attend(List.of());
    ChipWorker own = new ChipWorker(site, client, 1, 1, Band.R, List.of());
    own.offer(new ChipOffer(7, 1));
    answerUntil(new ChipOffer(7, 1), own::isSaved);
    ChipWorker coverage = new ChipWorker(site, client, 2, 1, Band.R, List.of());
    coverage.offerCoverage(new ChipOffer(7, 2));
    rest(1000);
    coverage.leave();
    tell(new Attend(new ChipOffer(7, 3), Optional.empty(), FOLDER, List.of(), 0, true, origin));
    ChipWorker others = sending(2);
    rest(60_000);
    assertThat(others.answer).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsOwnOfferThatCrossesItsLastWordDoesNotRetireIt(boolean comesFirst) {
    start(1, 2, 1);
    attend(List.of());
    ChipOffer latest = new ChipOffer(7, 1);
    ChipWorker own = new ChipWorker(site, client, 1, 1, Band.R, List.of());
    Attend last = new Attend(latest, Optional.empty(), FOLDER, List.of(), 0, true, origin);
    if (!comesFirst) {
      tell(last);
    }
    own.offer(latest);
    rest(1000);
    own.leave();
    if (comesFirst) {
      tell(last);
    }
    ChipWorker others = sending(1);
    rest(60_000);
    assertThat(others.answer).isEmpty();
  }

  @Test
  void itsChipsHoldAnExposureThatSaysOfOnlySomeThatTheyAreMissing() {
    start(1, 2, 1);
    attend(List.of());
    ChipWorker own = new ChipWorker(site, client, 1, 1, Band.R, List.of());
    own.offer(new ChipOffer(7, 1), List.of(1, 2));
    answerUntil(new ChipOffer(7, 1), own::isSaved);
    tell(new Attend(new ChipOffer(7, 2), Optional.empty(), FOLDER, List.of(), 0, true, origin));
    ChipWorker others = new ChipWorker(site, client, 2, 0, Band.R, List.of(1));
    others.send();
    rest(60_000);
    assertThat(others.answer).isEmpty();
  }

  @Test
  void oneThatRanBesideAWatcherDoesNotSpeakForItThoughTheyHaveOneName() {
    start(1, 2, 1);
    for (int turn = 0; turn < 5; turn++) {
      attend(List.of());
      tell(new Attend(new ChipOffer(8, 0), Optional.empty(), FOLDER, List.of(), 0, false, origin));
      rest(1000);
    }
    ChipWorker others = sending(1);
    rest(30_000);
    List<Object> turns = new ArrayList<>();
    answerUntil(new ChipOffer(8, 0), () -> turns.add(0) && turns.size() > 18);
    assertThat(others.answer).isEmpty();
  }

  @Test
  @KnownBug(value = "watcher-once-started-twice-is-never-replaced", fails = "after the restart")
  void aNewRunSpeaksForOneWhoseTwinWasStoppedLongAgo() {
    start(1, 2, 1);
    for (int turn = 0; turn < 5; turn++) {
      attend(List.of());
      tell(new Attend(new ChipOffer(8, 0), Optional.empty(), FOLDER, List.of(), 0, false, origin));
      rest(1000);
    }
    tell(new Attend(new ChipOffer(8, 1), Optional.empty(), FOLDER, List.of(), 0, true, origin));
    for (int turn = 0; turn < 30; turn++) {
      attend(List.of());
      rest(1000);
    }
    ChipWorker others = sending(1);
    rest(30_000);
    List<Object> turns = new ArrayList<>();
    answerUntil(new ChipOffer(9, 0), () -> turns.add(0) && turns.size() > 18);
    assertThat(others.answer).as("after the restart").isPresent();
  }

  private void replaceLeader(boolean withAllOthers) {
    List<Machine> victims =
        withAllOthers ? site.machines : List.of(site.machines.get(site.log.leader().orElseThrow()));
    victims.forEach(it -> it.life.kill());
    rest(10_000);
    victims.forEach(site::start);
    rest(20_000);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anExposureIsSavedJustAfterItsDeadline(int seed) {
    int deadlineMillis = new SplittableRandom(seed).nextInt(500, 20_000);
    start(seed, deadlineMillis / 1e3, 1);
    ChipWorker waiting = sending(1);
    rest(deadlineMillis);
    assertThat(waiting.answer).isEmpty();
    rest(1000);
    assertThat(waiting.isSaved()).isTrue();
  }

  @Test
  void noDeadlineShortensAResend() {
    start(1, 1, 1);
    List<ChipWorker> workers = sevenWorkers();
    workers.forEach(ChipWorker::send);
    await(() -> workers.stream().allMatch(ChipWorker::isSaved));
    UploadReceipt receipt =
        ((Admission.Saved) workers.getFirst().answer.orElseThrow()).receipt().orElseThrow();
    site.close();

    start(1, 1, 1);
    List<ChipWorker> again = sevenWorkers();
    for (ChipWorker next : again) {
      assertThat(again).allMatch(it -> it.answer.isEmpty());
      next.resend(receipt);
      rest(30_000);
    }
    assertThat(again).allMatch(ChipWorker::isSaved);
    assertThat(saved(1).missingChips()).containsExactly(7, 8);
  }

  private List<ChipWorker> sevenWorkers() {
    return IntStream.range(0, 7)
        .mapToObj(chip -> new ChipWorker(site, client, 1, chip, Band.R, List.of()))
        .toList();
  }

  private List<RollCall> attend(List<Long> answers) {
    return tell(
        new Attend(new ChipOffer(7, 0), Optional.empty(), FOLDER, answers, 0, false, origin));
  }

  private void answerUntil(ChipOffer latest, BooleanSupplier isDone) {
    List<Long> answers = List.of();
    for (int turn = 0; turn < 20 && !isDone.getAsBoolean(); turn++) {
      Attend word = new Attend(latest, Optional.empty(), FOLDER, answers, 0, false, origin);
      answers = tell(word).stream().map(RollCall::number).toList();
      rest(250);
    }
    assertThat(isDone.getAsBoolean()).as(site.timeline::story).isTrue();
  }

  private String waiting() {
    List<String> answers = new ArrayList<>();
    site.insist(it -> it.ledger().status(), it -> answers.add(it.waiting().toString()));
    await(() -> !answers.isEmpty());
    return answers.getFirst();
  }

  private List<RollCall> tell(Attend word) {
    List<List<RollCall>> calls = new ArrayList<>();
    site.insist(it -> it.ledger().askLeader(word), it -> calls.add(it.calls()));
    await(() -> !calls.isEmpty());
    return calls.getFirst();
  }

  private ChipWorker sending(long id) {
    ChipWorker worker = new ChipWorker(site, client, id, 0, Band.R, List.of());
    worker.send();
    return worker;
  }

  private void declare(String kind, String name, Optional<String> document) {
    List<Object> done = new ArrayList<>();
    site.insist(
        it -> it.ledger().declare(new Declare(kind, name, document, Optional.empty())), done::add);
    await(() -> !done.isEmpty());
  }

  private ExposureRecord saved(long id) {
    List<ExposureRecord> rows = new ArrayList<>();
    await(() -> client.services.ledger().lastWatermarks().lastPublished() >= id);
    site.insist(it -> it.ledger().exposures(id, 0, 1), rows::addAll);
    await(() -> !rows.isEmpty());
    return rows.getFirst();
  }

  private void rest(int millis) {
    List<Object> over = new ArrayList<>();
    site.timeline.after(millis * MILLI, () -> over.add(millis));
    await(() -> !over.isEmpty());
  }

  private void await(BooleanSupplier condition) {
    assertThat(site.timeline.runUntil(condition, A_WHILE)).as(site.timeline::story).isTrue();
  }
}
