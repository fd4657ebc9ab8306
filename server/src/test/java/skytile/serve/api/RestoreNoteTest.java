package skytile.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Member;
import skytile.cluster.Peers;
import skytile.save.access.ClusterStatus;
import skytile.world.DirectLinks;
import skytile.world.ManualClock;
import skytile.world.SimulatedDisk;
import skytile.world.Unavailable;

class RestoreNoteTest {
  private static final EarlierRelease NOTE = new EarlierRelease(3, 1, 61_000);
  private static final List<Member> MEMBERS =
      IntStream.range(0, 3).mapToObj(id -> new Member(id, "" + id, 1, "", true)).toList();

  private final ManualClock clock = new ManualClock();
  private final DirectLinks links = new DirectLinks();
  private final List<SimulatedDisk> disks =
      IntStream.range(0, 3).mapToObj(SimulatedDisk::new).toList();
  private String othersVersion = "3.1.0";

  @Test
  void silenceIsNoAnswer() {
    NOTE.write(disks.get(0));
    silence(0);
    silence(1);
    RestoreNote emptied = start(2);
    assertThatThrownBy(() -> answerOf(emptied)).hasCauseInstanceOf(Unavailable.class);
    start(0);
    assertThat(answerOf(emptied)).contains(NOTE);
  }

  @Test
  void nodesCopyTheNoteBeforeAnyUploadAndKeepIt() {
    NOTE.write(disks.get(0));
    start(1);
    start(2);
    clock.advance(Duration.ofSeconds(5));
    start(0);
    clock.advance(Duration.ofSeconds(5));
    silence(0);
    start(1);
    assertThat(answerOf(start(2))).contains(NOTE);
  }

  @Test
  void aNodeThatHadNoNoteIsAskedAgain() {
    silence(0);
    start(1);
    RestoreNote added = start(2);
    clock.advance(Duration.ofSeconds(5));
    NOTE.write(disks.get(1));
    assertThat(answerOf(added)).contains(NOTE);
  }

  @Test
  void oneDeadVoterHoldsUpNoUpload() {
    silence(0);
    start(1);
    assertThat(answerOf(start(2))).isEmpty();
  }

  @Test
  void nodesOfAReleaseThatCannotAnswerHoldUpNoUpload() {
    othersVersion = "3.0.0";
    assertThat(answerOf(start(2))).isEmpty();
  }

  private void silence(int node) {
    links.of(node).serve(_ -> new CompletableFuture<>());
  }

  private RestoreNote start(int node) {
    List<ClusterStatus.Node> nodes =
        MEMBERS.stream()
            .map(
                each -> new ClusterStatus.Node(each, true, 1, true, "", Optional.of(othersVersion)))
            .toList();
    RestoreNote note =
        new RestoreNote(
            new Peers(node, MEMBERS, clock, links.of(node)),
            disks.get(node),
            Runnable::run,
            () -> CompletableFuture.completedFuture(nodes));
    note.copyWhenOffered(clock, () -> Optional.of(MEMBERS));
    return note;
  }

  private Optional<EarlierRelease> answerOf(RestoreNote note) {
    CompletableFuture<Optional<EarlierRelease>> answer = note.get();
    clock.advance(Duration.ofSeconds(10));
    assertThat(answer).isDone();
    return answer.join();
  }
}
