package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.GivenUp;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureFile;
import skytile.save.access.ClusterStatus;
import skytile.save.files.LocalFiles;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Watermarks;
import skytile.simulation.Site.Machine;
import skytile.wire.Envelope;

/** Three voters whose small rows go to the leader, and need a file. */
class SaveGroupsTest {
  private static final int BURST = 40;

  private final Drill drill =
      new Drill(3, it -> it.files.groupedBytes() > 1000 && it.files.slackBytes() >= 1 << 17);
  private final Site site = drill.site;

  @AfterEach
  void close() {
    drill.close();
  }

  @Test
  void aBurstSharesAFewFilesFromWhichEachExposureCanBeSentAgain() {
    site.machines.forEach(it -> it.life.hangReads()); // so that no file is deleted
    assertThat(sendAtOnce(1, BURST)).hasOnlyElementsOfType(Admission.Saved.class);
    drill.rest(2);

    List<String> files = rowsOf(drill.leader);
    assertThat(files).hasSizeLessThanOrEqualTo(BURST / 5);
    assertThat(
            files.stream()
                .flatMap(
                    name ->
                        Envelope.split(drill.leader.exposures.read(name).orElseThrow()).stream())
                .map(ExposureFile::decodeRows)
                .map(Exposure::id))
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, BURST).boxed().toList());
  }

  @Test
  void aLoneExposureWaitsForNoOthersAndHasAFileOfItsOwn() {
    List<String> calls = new ArrayList<>();
    site.links.onCall =
        (_, request) ->
            List.of("CheckSave", "SaveExposure").stream()
                .filter(name -> Links.isNamed(request, name))
                .forEach(calls::add);
    drill.save(1);

    assertThat(calls).containsExactly("SaveExposure");
    assertThat(rowsOf(drill.leader)).singleElement().asString().startsWith("rows-1-");
  }

  @Test
  void aSmallExposureBetweenTwoLargeOnesDoesNotMakeTheirFilesTakeTurns() {

    Set<Long> sent = new HashSet<>();
    for (Machine machine : site.machines) {
      machine
          .services
          .peers()
          .handle(
              LocalFiles.PutFile.class,
              put -> {
                sent.add(put.name().exposureId());
                return new CompletableFuture<>();
              });
    }
    for (Exposure one : List.of(Drill.allSky(1), Drill.small(2), Drill.allSky(3))) {
      site.insist(node -> node.ledger().save(one, one.id() - 1, false), _ -> {});
    }
    drill.rest(1);

    assertThat(sent).containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  void resendsReplaceAGroupThatIsLost() {
    loseTheGroups();

    assertThat(sendAtOnce(2, 9)).hasOnlyElementsOfType(Admission.AlreadySaved.class);
    assertThat(drill.publishesWithin(9, 10)).isTrue();
    drill.rest(60);
    assertThat(drill.status().nodes()).allMatch(ClusterStatus.Node::reachable);
  }

  @Test
  void goOnGivesUpOnlyWhatWasNotSentAgain() {
    loseTheGroups();
    sendAtOnce(2, 5);
    drill.rest(20);
    Object answer = drill.ask(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY));

    assertThat(answer).asString().startsWith("exposure 6 and all later");
    site.restartAll();
    drill.rest(20);
    assertThat(drill.status().watermarks()).isEqualTo(new Watermarks(5, 5, 5, 0));
    assertThat(drill.status().nodes()).allMatch(ClusterStatus.Node::reachable);
  }

  /** Exposures 2 to 9 are saved, and not decided, when every copy of their rows goes. */
  private void loseTheGroups() {
    drill.save(1);
    drill.rest(10);
    site.machines.forEach(it -> it.life.hangReads());
    sendAtOnce(2, 9);
    drill.rest(2);
    assertThat(rowsOf(drill.leader)).anyMatch(name -> name.startsWith("rows-of-group-9-"));
    for (Machine machine : site.machines) {
      machine.life.kill();
      rowsOf(machine).stream()
          .filter(name -> !name.startsWith("rows-1-"))
          .forEach(machine.exposures::delete);
    }
    site.machines.forEach(site::start);
    drill.rest(60);
    assertThat(drill.status().watermarks()).isEqualTo(new Watermarks(9, 1, 1, 8));
  }

  /** The first is sent last, so that all the others wait for it. */
  private List<Admission> sendAtOnce(long first, long last) {
    List<Admission> answers = new ArrayList<>();
    for (long id = last; id >= first; id--) {
      Exposure exposure = Drill.small(id);
      site.timeline.rest(Duration.ofMillis(id == first ? 200 : 0));
      site.insist(node -> node.ledger().save(exposure, exposure.id() - 1, false), answers::add);
    }
    site.timeline.runUntil(() -> answers.size() > last - first, Duration.ofSeconds(10));
    assertThat(answers).hasSize((int) (last - first + 1));
    return answers;
  }

  private static List<String> rowsOf(Machine machine) {
    return machine.exposures.list().stream().filter(name -> name.startsWith("rows-")).toList();
  }
}
