package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.node.Services;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.save.access.ClusterStatus;
import skytile.save.ledger.Admission;
import skytile.world.SimulatedDisk;

/** The status may not look well while uploads fail, or a saved exposure's alerts cannot be had. */
class HonestStatusTest {
  private final Site site = Site.where(it -> it.machines.size() == 3 && it.maxBacklog > 10);

  @BeforeEach
  void settle() {
    rest(20);
    assertThat(status().problems()).isEmpty();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void disksThatMakeNoFileAreNamedBeforeAnyUpload() {
    site.machines.getFirst().exposures.failAfter(0);
    rest(3);
    assertThat(status().nodes())
        .extracting(ClusterStatus.Node::ready)
        .containsExactly(false, true, true);
    assertThat(status().problems()).isEmpty();

    site.machines.getLast().exposures.failAfter(0);
    rest(3);
    assertThat(status().problems()).singleElement().asString().contains("Uploads are refused");

    assertWellOnceHealed();
  }

  @Test
  void disksThatFailOnlyToSyncStayUnwellAfterTheUpload() {
    site.machines.forEach(it -> it.exposures.failSome(Set.of(SimulatedDisk.Call.SYNC), 1));
    List<Throwable> failures = new ArrayList<>();
    site.ask(
        site.any(),
        node -> node.ledger().save(Telescope.oneMebibyte(1), 0, false),
        _ -> {},
        failures::add);
    rest(60);

    assertThat(failures).hasSize(1);
    assertThat(status().nodes()).noneMatch(ClusterStatus.Node::ready);
    assertThat(status().flow().takesUploads()).isFalse();
    assertWellOnceHealed();
  }

  @Test
  void anExposureThatIsNotDecidedIsAProblem() {
    site.machines.forEach(it -> it.life.hangReads());
    save(1);
    rest(25);

    ClusterStatus status = status();
    assertThat(status.watermarks().backlog()).isEqualTo(1);
    assertThat(status.flow().oldestWaitSeconds()).isBetween(25.0, 40.0);
    assertThat(status.problems()).singleElement().asString().contains("have been waiting");
    assertThat(ask(node -> node.ledger().ownStatus()).flow().isStalled()).isTrue();
  }

  @Test
  void soIsOneThatIsPublishedButWhoseAlertsAreNotBuilt() {
    save(1);
    site.machines.forEach(it -> it.life.hangReads());
    Selection all =
        new Selection(Selection.Bounds.between(1, 1), StreamPart.WHOLE, Optional.empty(), true);
    Site.Machine serving = site.any();
    site.ask(
        serving,
        node -> node.streams().open(all),
        stream ->
            serving.life.execute(
                () -> stream.deliverTo(new Taker(new ArrayList<>()), serving.life)),
        Assertions::fail);
    rest(25);

    ClusterStatus status = status();
    assertThat(status.watermarks().backlog()).isZero();
    assertThat(status.flow().isStalled()).as("%s", status.flow()).isTrue();
    assertThat(status.problems()).singleElement().asString().contains("have been waiting");
    assertThat(site.machines)
        .allMatch(it -> it.services.ledger().lastStatus().flow().oldestWaitSeconds() > 20);
  }

  @Test
  void aMirrorWhoseAlertsAreNotBuiltSaysSoToo() {
    SimulatedMirror mirror = SimulatedMirror.of(site, 2);
    save(1);
    rest(10);
    Listener.Server serving = mirror.asServer();
    Life life = serving.machine().life;
    assertThat(serving.ledger().lastStatus().problems()).isEmpty();
    life.hangReads();
    Selection all =
        new Selection(Selection.Bounds.between(1, 1), StreamPart.WHOLE, Optional.empty(), true);
    site.ask(
        serving.machine(),
        _ -> serving.streams().open(all),
        stream -> life.execute(() -> stream.deliverTo(new Taker(new ArrayList<>()), life)),
        Assertions::fail);
    rest(25);

    assertThat(serving.ledger().lastStatus().flow().isStalled()).isTrue();
  }

  @Test
  void aNodeKeepsTimeForAnExposureThatItAcknowledgedJustBeforeTheOthersDied() {
    try (Drill drill = new Drill(3, it -> it.machines.size() == 3)) {
      drill.site.links.dropsHeartbeats = true;
      drill.save(1);
      List.of(drill.leader, drill.followers.getLast()).forEach(it -> it.life.kill());
      drill.rest(25);
      ClusterStatus known = drill.client.services.ledger().lastStatus();
      assertThat(known.watermarks().lastSaved()).isEqualTo(1);
      assertThat(known.flow().oldestWaitSeconds()).isBetween(24.0, 26.0);
    }
  }

  private void assertWellOnceHealed() {
    site.machines.forEach(it -> it.exposures.heal());
    rest(3);
    assertThat(status().problems()).isEmpty();
    assertThat(status().nodes()).allMatch(ClusterStatus.Node::reachable);
  }

  private void save(long id) {
    Admission answer = ask(node -> node.ledger().save(Telescope.oneMebibyte(id), id - 1, false));
    assertThat(answer).isInstanceOf(Admission.Saved.class);
  }

  private ClusterStatus status() {
    return ask(node -> node.ledger().status());
  }

  private <T> T ask(Function<Services, CompletableFuture<T>> request) {
    List<T> answers = new ArrayList<>();
    site.insist(request, answers::add);
    rest(3);
    return answers.getFirst();
  }

  private void rest(int seconds) {
    site.timeline.rest(Duration.ofSeconds(seconds));
  }
}
