package skytile.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skytile.simulation.Timeline.SECOND;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.alert.Recipe;
import skytile.cluster.GivenUp;
import skytile.cluster.Request;
import skytile.exposure.Band;
import skytile.exposure.ContentHash;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.exposure.ExposureRecord;
import skytile.node.Services;
import skytile.save.access.ClusterStatus;
import skytile.save.access.LeaderRequests.GiveUpLostFiles;
import skytile.save.files.FileName;
import skytile.save.files.LocalFiles;
import skytile.save.files.Receipt;
import skytile.save.ledger.Admission;
import skytile.save.ledger.SaveRequests;
import skytile.save.ledger.Stored;
import skytile.save.ledger.Watermarks;
import skytile.simulation.Site.Machine;
import skytile.wire.Checksum;
import skytile.world.BadInput;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

/** Three voters whose rows and decisions all go as files. Times are the simulation's. */
class ExposureFilesTest {
  private final Site site =
      Site.where(
          it ->
              it.machines.size() == 3
                  && it.maxBacklog > 10
                  && it.files.inlineBytes() == 0
                  && it.files.slackBytes() >= 1 << 16);
  private Machine leader;
  private Machine second;
  private Machine third;

  @BeforeEach
  void settle() {
    rest(20);
    int id = site.log.leader().orElseThrow();
    leader = site.machines.get(id);
    second = site.machines.get((id + 1) % 3);
    third = site.machines.get((id + 2) % 3);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aVoterBehindANarrowLinkSetsNobodysPaceAndIsNotSentTheBurst() {
    AtomicInteger sent = new AtomicInteger();
    site.links.onCall =
        (_, request) ->
            sent.addAndGet(Links.isNamed(request, "PutFile") && request.length > 50_000 ? 1 : 0);
    site.links.narrow(third.member.id());

    for (long id = 1; id <= 8; id++) {
      long start = site.timeline.now();
      assertThat(save(Telescope.oneMebibyte(id))).isInstanceOf(Admission.Saved.class);
      assertThat(site.timeline.now() - start).isLessThan(SECOND / 2);
      rest(1);
    }

    assertThat(status().watermarks().lastPublished()).isEqualTo(8);
    assertThat(sent.get())
        .as("of 16 files, all go to the second voter")
        .isLessThanOrEqualTo(16 + 2);
  }

  @Test
  void aSlowVoterIsAskedOnceItIsNeeded() {
    third.life.slowDisk(2 * SECOND);
    LongStream.rangeClosed(1, 20).forEach(this::saveSmall);
    second.life.pause(true);

    saveSmall(21);

    assertThat(names(third)).anyMatch(name -> name.startsWith("rows-21-"));
  }

  @Test
  void aSlowVoterThatIsNeededCatchesUpOnlyBetweenUploads() {
    third.life.kill();
    LongStream.rangeClosed(1, 40).forEach(this::saveSmall);
    site.start(third);
    third.life.slowDisk(3 * SECOND);
    rest(10);
    second.life.kill();
    LongStream.rangeClosed(41, 54).forEach(this::saveSmall);

    assertThat(rowsThrough40(third)).isLessThan(rowsThrough40(leader));
    rest(60);
    assertThat(names(third)).containsAll(names(leader));
  }

  private static long rowsThrough40(Machine machine) {
    return names(machine).stream()
        .filter(name -> name.startsWith("rows-") && Long.parseLong(name.split("-", 3)[1]) <= 40)
        .count();
  }

  @Test
  void nothingIsAcknowledgedUntilAMajorityHasSyncedTheFile() {
    List.of(second, third).forEach(it -> it.exposures.failSome(Set.of(SimulatedDisk.Call.SYNC), 1));

    assertThat(save(small(1))).isInstanceOf(Unavailable.class);
    assertThat(status().watermarks().lastSaved()).isZero();
  }

  @Test
  void aReceiptFromBeforeAWipeDoesNotCount() {
    Exposure rows = small(1);
    ExposureRecord record = ExposureRecord.of(rows, Recipe.NEWEST);
    byte[] bytes = ExposureFile.encode(rows);
    List<Receipt> voters =
        ((SaveRequests.Clearance)
                askLeader(new SaveRequests.CheckSave(record, 0, false, Optional.empty())))
            .voters();
    Stored stored =
        Stored.inFile(
            FileName.of(FileName.Kind.ROWS, 1, bytes),
            bytes.length,
            voters.stream().filter(it -> it.node() != third.member.id()).toList());
    restart(second, second.exposures::wipe);
    rest(5);

    assertThat(
            askLeader(new SaveRequests.SaveExposure(record, 0, false, stored, Optional.empty(), 1)))
        .isEqualTo(Optional.empty());
    assertThat(status().watermarks().lastSaved()).isZero();
  }

  @Test
  void aFileStaysWhileItsCommitIsUnderWay() {
    FileAudit audit = new FileAudit(site);
    site.log.stallsEntries = true;
    site.timeline.after(5 * SECOND, () -> site.log.stallsEntries = false);

    saveSmall(1);

    assertThat(audit.logged()).isNotEmpty().allMatch(name -> FileAudit.holds(second, name));
  }

  @Test
  void aWipedVoterIsNotReachableUntilItHasItsFilesAgain() {
    saveSmall(1);
    rest(2);
    List<String> before = names(third);
    restart(
        third,
        () -> {
          third.exposures.wipe();
          third.exposures.failAfter(1); // it can open its folder, and write nothing
        });
    rest(10);
    assertThat(node(third).waitingFor()).contains("lacks 2 exposure files");

    third.exposures.heal();
    rest(3);

    assertThat(node(third).reachable()).isTrue();
    assertThat(names(third)).hasSize(2).isEqualTo(before);
  }

  @Test
  void readErrorsOnEveryNodeDeleteNothing() {
    saveSmall(1);
    rest(2);
    List<String> before = names(leader);
    site.machines.forEach(
        it -> restart(it, () -> it.exposures.failSome(Set.of(SimulatedDisk.Call.READ), 1)));
    rest(20);
    assertThat(status().nodes()).noneMatch(ClusterStatus.Node::reachable);

    site.machines.forEach(it -> it.exposures.heal());
    rest(5);

    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
    assertThat(site.machines).allMatch(it -> names(it).equals(before));
  }

  @Test
  void goOnCutsNothingForFilesThatOnlyFailToBeRead() {
    saveSmall(1);
    rest(10);
    site.machines.forEach(it -> it.life.hangReads());
    saveSmall(2);
    restartAll(
        () ->
            site.machines.forEach(it -> it.exposures.failSome(Set.of(SimulatedDisk.Call.READ), 1)));

    assertThat(ask(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY)))
        .isInstanceOf(BadInput.class)
        .asString()
        .contains("has the file rows-2-", "cannot read it");
    site.machines.forEach(it -> it.exposures.heal());
    rest(5);

    assertThat(status().watermarks()).isEqualTo(new Watermarks(2, 2, 2, 0));
  }

  @Test
  void aNearVoterWhoseReadsHangIsPassedOverForAFarOne() {
    LongStream.rangeClosed(1, 5).forEach(this::saveSmall);
    rest(5);
    second.services.peers().handle(LocalFiles.GetFile.class, _ -> new CompletableFuture<>());
    site.links.slow(leader.member.id(), 100 * Timeline.MILLI);

    restart(third, third.exposures::wipe);
    rest(20);

    assertThat(names(third)).isNotEmpty().isEqualTo(names(leader));
  }

  /** The first is sent last, so that all the others wait at the leader when it comes. */
  @Test
  void allOfABurstAreSavedInWhateverOrderTheyArrive() {
    List<Admission> answers = new ArrayList<>();
    for (long id = 30; id >= 1; id--) {
      Exposure exposure = Telescope.oneMebibyte(id);
      site.timeline.rest(Duration.ofMillis(id == 1 ? 200 : 0));
      site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), answers::add);
    }
    site.timeline.runUntil(() -> answers.size() == 30, Duration.ofSeconds(4));

    assertThat(answers).hasSize(30).hasOnlyElementsOfType(Admission.Saved.class);
  }

  @Test
  void aLostFileStopsPublishingUntilItIsSentAgain() {
    loseTheRowsOfExposure2();

    assertThat(save(small(2))).isInstanceOf(Admission.AlreadySaved.class);
    rest(5);

    assertThat(status().watermarks().lastPublished()).isEqualTo(3);
    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
  }

  @Test
  void noLeaderIsBlamedForAFileThatAllHaveLost() {
    loseTheRowsOfExposure2();
    int leading = site.log.leader().orElseThrow();

    for (int turn = 0; turn < 30; turn++) {
      rest(10);
      assertThat(site.log.leader()).hasValue(leading);
      assertThat(status().leaderFailure()).isEmpty();
    }
  }

  @Test
  void goOnCutsTheLedgerBackAndSetsTheIntactFilesAside() {
    assertThat(ask(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY)))
        .isInstanceOf(BadInput.class);
    loseTheRowsOfExposure2();

    assertThat(ask(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY)))
        .asString()
        .startsWith("exposure 2 and all later");
    restartAll(() -> {});
    assertThat(status().watermarks()).isEqualTo(new Watermarks(1, 1, 1, 0));
    replaceLost(Telescope.oneMebibyte(2));
    for (long id = 3; id <= 5; id++) {
      assertThat(save(Telescope.oneMebibyte(id))).isInstanceOf(Admission.Saved.class);
    }
    rest(20);

    assertThat(status().watermarks().lastPublished()).isEqualTo(5);
    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
    assertThat(names(leader))
        .anyMatch(name -> name.startsWith("set-aside-rows-3-"))
        .noneMatch(name -> name.matches("(set-aside-)?rows-1-.*|rows-3-.*"));
  }

  @Test
  void goOnCutsNothingThatASilentVoterMayHoldUntilItIsNamed() {
    loseTheRowsOfExposure2();
    int silent = (site.log.leader().orElseThrow() + 1) % 3;
    site.machines.get(silent).life.kill();
    rest(10);
    Machine leading = site.machines.get(site.log.leader().orElseThrow());
    List<Object> answers = new ArrayList<>();

    for (GivenUp without : List.of(GivenUp.NOBODY, GivenUp.of(silent))) {
      site.ask(leading, node -> node.ledger().giveUpLostFiles(without), answers::add, answers::add);
      rest(5);
    }

    assertThat(answers.getFirst()).asString().contains("nothing was done", "--without " + silent);
    assertThat(answers.getLast()).asString().startsWith("exposure 2 and all later");
  }

  /** The survivor's log is ahead of its files and tiles, as a slow voter's is. */
  @Test
  void goOnCutsOffPublishedExposuresThatOnlyDestroyedNodesHad() {
    saveSmall(1);
    rest(10);
    site.links.narrow(third.member.id());
    save(Telescope.oneMebibyte(2));
    rest(3);
    assertThat(status().watermarks().lastPublished()).isEqualTo(2);
    restartAll(() -> List.of(leader, second).forEach(it -> it.eachFolder(SimulatedDisk::wipe)));
    site.links.widen();
    rest(20);

    assertThat(ask(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY)))
        .asString()
        .startsWith("exposure 2 and");
    assertThatThrownBy(() -> rest(5)).hasMessageContaining("that the log has lost");
    restartAll(() -> {});
    replaceLost(small(2));
    rest(20);

    assertThat(status().watermarks()).isEqualTo(new Watermarks(2, 2, 2, 0));
    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
  }

  @Test
  void goOnGivesUpNoExposureThatTheTilesHave() {
    saveSmall(1);
    rest(10);
    restartAll(() -> site.machines.forEach(it -> it.exposures.wipe()));
    assertThat(status().nodes()).noneMatch(ClusterStatus.Node::reachable);

    assertThat(ask(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY)))
        .asString()
        .startsWith("no exposure is lost");
    rest(3);

    assertThat(status().watermarks()).isEqualTo(new Watermarks(1, 1, 1, 0));
    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
  }

  @Test
  void aSpareFileWithNoGoodCopyNeedsNoOperatorAndTakesNoLaterFileWithIt() {
    saveSmall(1);
    saveSmall(2);
    rest(10);
    restartAll(() -> site.machines.forEach(it -> it.exposures.flipBit(named(it, "rows-1-"), 9)));
    assertThat(status().nodes()).noneMatch(ClusterStatus.Node::reachable);

    rest(30);
    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
    assertThat(names(leader)).hasSize(2).allMatch(name -> name.contains("s-2-"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "3", "4", "23", "24", "34", "234"})
  void lostDecisionsAreWorkedOutAgain(String lost) {
    List<String> before = loseUnflushedDecisions(lost);
    rest(10 + 5 * lost.length());

    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
    assertThat(site.machines).allMatch(it -> names(it).equals(before));
    assertThat(third.services.shards().reports()).allMatch(replica -> replica.applied() == 4);
  }

  @Test
  void goOnGivesUpNoExposureWhoseDecisionIsBeingWorkedOutAgain() {
    loseUnflushedDecisions("3");
    List<Object> answers = new ArrayList<>();
    for (int tenth = 0; tenth < 150; tenth++) {
      site.ask(
          leader,
          node -> node.peers().call(site.log.leader().orElse(0), new GiveUpLostFiles(List.of())),
          answers::add,
          answers::add);
      site.timeline.rest(Duration.ofMillis(100));
    }

    assertThat(answers).anyMatch(it -> it.toString().contains("worked out again"));
    assertThat(status().watermarks()).isEqualTo(new Watermarks(4, 4, 4, 0));
    assertThat(third.services.shards().reports()).allMatch(replica -> replica.applied() == 4);
  }

  /** Exposures 2 to 4 are in no tile's files. It gives the files' names before the loss. */
  private List<String> loseUnflushedDecisions(String ids) {
    saveSmall(1);
    rest(10);
    site.machines.forEach(it -> it.disk.fillUp(0));
    for (long id = 2; id <= 4; id++) {
      saveSmall(id);
      rest(1);
    }
    List<String> before = names(leader);
    site.machines.forEach(it -> it.life.kill());
    for (Machine machine : site.machines) {
      ids.chars()
          .forEach(id -> machine.exposures.delete(named(machine, "decisions-" + (char) id + "-")));
      machine.disk.heal();
    }
    site.machines.forEach(site::start);
    return before;
  }

  /** On nearly full disks there is no slack, so the watermark rises after each exposure. */
  @Test
  void theLogIsCompactedNoFasterThanAReturningVoterCanInstallASnapshot() {
    long start = site.timeline.now();
    for (long id = 1; id <= 100; id++) {
      site.machines.forEach(it -> it.exposures.fillUp(3 * site.files.reserveBytes() + 150));
      saveSmall(id);
      site.timeline.rest(Duration.ofMillis(400));
    }
    long periods = (site.timeline.now() - start) / (10 * SECOND);

    assertThat((long) site.log.trims()).isBetween(3L, 3 * periods);
  }

  private static String named(Machine machine, String prefix) {
    return names(machine).stream().filter(name -> name.startsWith(prefix)).findAny().orElseThrow();
  }

  @Test
  void aFileThatAFailedWriteLeftBehindIsDeletedToo() {
    site.timeline.rest(Duration.ofMillis(100)); // past the disk's probe, whose changes would count
    third.exposures.failAfter(5); // up to the renaming
    for (long id = 1; id <= 3; id++) {
      assertThat(save(Telescope.oneMebibyte(id))).isInstanceOf(Admission.Saved.class);
      rest(10);
    }
    assertThat(names(leader)).noneMatch(name -> name.startsWith("rows-1-"));
    assertThat(names(third))
        .satisfiesExactly(
            name -> assertThat(name).matches("rows-1-\\w+\\.0"),
            name -> assertThat(name).matches("rows-1-\\w+\\.0\\.unsure"));

    third.exposures.heal();
    rest(5);

    assertThat(names(third)).isEqualTo(names(leader));
  }

  @Test
  void filesWaitForAnAbsentReplicaUntilDisksAreNearlyFull() {
    third.life.kill();
    LongStream.rangeClosed(1, 30).forEach(this::saveSmall);
    rest(20);
    assertThat(names(leader)).filteredOn(name -> name.startsWith("rows")).hasSize(30);
    assertThat(node(third).waitingFor()).isEmpty();

    List.of(leader, second).forEach(it -> it.exposures.fillUp(site.files.reserveBytes() - 1));
    site.timeline.runUntil(() -> !node(third).waitingFor().isEmpty(), Duration.ofSeconds(2));
    assertThat(node(third).waitingFor()).contains("short of disk");
    rest(3);
    assertThat(names(leader)).isEmpty();
    saveSmall(31);

    site.start(third);
    rest(30);
    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
    assertThat(third.services.shards().reports()).allMatch(replica -> replica.applied() == 31);
  }

  @Test
  void atItsReserveAClusterRefusesUploadsAndGoesOnAnswering() {
    site.machines.forEach(it -> it.exposures.fillUp(site.files.reserveBytes() - 1));
    rest(1);

    assertThat(save(small(1))).asString().contains("is full");
    assertThat(status().nodes()).allMatch(node -> node.waitingFor().contains("reserve-mib"));
  }

  @Test
  void anExposureThatFormat1SavedAndDidNotDecideIsPublished() {
    Exposure rows = small(1);
    site.log.commit(savedInFormat1(rows));
    rest(5);

    assertThat(status().watermarks()).isEqualTo(new Watermarks(1, 1, 1, 0));
    assertThat(save(rows)).isInstanceOf(Admission.AlreadySaved.class);
    LongStream.rangeClosed(2, 40)
        .forEach(
            id -> {
              saveSmall(id);
              rest(1);
            });
    assertThat(site.log.trims()).as("once the watermark has passed it").isPositive();
  }

  /** In the layouts that {@code wire.Format1} and {@code Payloads} give. It has one row. */
  private static byte[] savedInFormat1(Exposure rows) {
    ByteBuffer chunk = ByteBuffer.allocate(77).order(ByteOrder.LITTLE_ENDIAN);
    chunk.putLong(rows.id()).putDouble(rows.mjd()).putInt(1).put((byte) 'R');
    chunk.putInt(1).putInt(0).putInt(1).putDouble(rows.ra()[0]).putInt(1).putDouble(0);
    chunk.putInt(1).putFloat(0).putInt(1).putFloat(0).putInt(1).putInt(0);
    ContentHash hash = ContentHash.of(rows);
    ByteBuffer entry = ByteBuffer.allocate(300).order(ByteOrder.LITTLE_ENDIAN);
    entry.put((byte) 1).putLong(1).putInt(77).put(chunk.array());
    entry.put((byte) 1).putInt(4).put("Save".getBytes(US_ASCII));
    entry.putLong(rows.id()).putDouble(rows.mjd()).putInt(1).put((byte) 'R').putInt(1);
    entry
        .putLong(hash.high())
        .putLong(hash.low())
        .putDouble(rows.ra()[0])
        .putDouble(0)
        .putDouble(0)
        .putInt(1);
    entry.putLong(0).put((byte) 0).putInt(9).putInt(1).putInt(Checksum.of(chunk.array(), 0, 77));
    return Arrays.copyOf(entry.array(), entry.position());
  }

  /** Exposures 2 and 3 are saved, and cannot be decided, when every copy of 2's rows goes. */
  private void loseTheRowsOfExposure2() {
    saveSmall(1);
    rest(10);
    site.machines.forEach(it -> it.life.hangReads());
    saveSmall(2);
    saveSmall(3);
    restartAll(
        () ->
            site.machines.forEach(
                it ->
                    names(it).stream()
                        .filter(name -> name.startsWith("rows-2-"))
                        .forEach(it.exposures::delete)));
    rest(60);
    assertThat(status().watermarks()).isEqualTo(new Watermarks(3, 1, 1, 2));
    assertThat(status().nodes())
        .allMatch(node -> node.waitingFor().contains("has the file rows-2-"));
  }

  private void restart(Machine machine, Runnable whileDown) {
    machine.life.kill();
    whileDown.run();
    site.start(machine);
  }

  private void restartAll(Runnable whileDown) {
    site.machines.forEach(it -> it.life.kill());
    whileDown.run();
    site.machines.forEach(site::start);
    rest(10);
  }

  private static Exposure small(long id) {
    Exposure exposure = Exposure.blank(id, 61_000, Band.R, 1);
    exposure.ra()[0] = 10;
    return exposure;
  }

  private void replaceLost(Exposure other) {
    assertThat(save(other)).isEqualTo(new Admission.AwaitsReopen(other.id() - 1));
    ask(node -> node.ledger().reopen());
    assertThat(ask(node -> node.ledger().save(other, other.id() - 1, false)))
        .isInstanceOf(Admission.Saved.class);
  }

  private void saveSmall(long id) {
    assertThat(save(small(id))).isInstanceOf(Admission.Saved.class);
  }

  private Object save(Exposure exposure) {
    return ask(node -> node.ledger().save(exposure, exposure.id() - 1, false));
  }

  private ClusterStatus status() {
    return (ClusterStatus) ask(node -> node.ledger().status());
  }

  private ClusterStatus.Node node(Machine machine) {
    return status().nodes().get(machine.member.id());
  }

  private Object askLeader(Request<?> request) {
    return ask(node -> node.peers().call(leader.member.id(), request));
  }

  /** The answer, or the failure. */
  private <T> Object ask(Function<Services, CompletableFuture<T>> request) {
    List<Object> outcome = new ArrayList<>();
    site.ask(leader, request, outcome::add, outcome::add);
    site.timeline.runUntil(() -> !outcome.isEmpty(), Duration.ofSeconds(15));
    return outcome.getFirst();
  }

  private static List<String> names(Machine machine) {
    return machine.exposures.list();
  }

  private void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }
}
