package skytile.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.Peers;
import skytile.save.ledger.Admission;
import skytile.save.ledger.RequestIds;
import skytile.save.ledger.SaveRequests;
import skytile.world.Unavailable;

/** A refused request saves nothing, so one whose outcome is open must not be refused. */
class RefusalTest {
  private final Site site = Site.where(each -> each.machines.size() == 3 && each.maxBacklog > 10);
  private int leader;
  private Site.Machine other;

  @BeforeEach
  void elect() {
    rest(20_000);
    leader = site.log.leader().orElseThrow();
    other = site.machines.get((leader + 1) % 3);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void anUploadThatIsSentAgainBehindAnUncommittedOneIsNotCalledTooEarly() {
    site.log.stallsEntries = true;
    send(1);
    List<Object> second = send(2);
    other.life.execute(site.links::breakLastSave);
    rest(300);
    List<Object> sentOnce = send(9);
    rest(3000);
    site.log.stallsEntries = false;
    rest(5000);

    assertThat(other.services.ledger().lastWatermarks().lastSaved()).isEqualTo(2);
    assertThat(second).singleElement().isInstanceOf(Unavailable.class);
    assertThat(sentOnce).containsExactly(new Admission.TooEarly(0));
  }

  /** The leader keeps the first copy, which it may yet save, and then its backlog is full. */
  @Test
  void anUploadThatIsSentAgainIntoAFullBacklogIsNotRefused() {
    Admission full = new Admission.Backlogged(site.maxBacklog, site.maxBacklog);
    assertInDoubtIfOnlyTheSecondCopyGets(full, 1);
    assertThat(send(1)).containsExactly(full);
  }

  /** The leader commits the upload and dies, and its answer never arrives. */
  @Test
  void anUploadThatOutlivesItsLeaderIsNotCalledARepeat() {
    site.links.onCall =
        (from, request) -> {
          if (Links.isNamed(request, "SaveExposure")) {
            site.links.cut(leader, from);
          }
        };
    List<Object> only = send(1);
    assertThat(only).isEmpty();
    site.machines.get(leader).life.kill();
    rest(10_000);

    assertThat(other.services.ledger().lastWatermarks().lastSaved()).isEqualTo(1);
    assertThat(only)
        .singleElement()
        .isInstanceOfAny(Admission.Saved.class, Admission.AlreadySaved.class);
    assertThat(only.getFirst())
        .as("the answer to the only upload")
        .isInstanceOf(Admission.Saved.class);
  }

  @Test
  void aRepeatThatOutlivesItsLeaderIsStillARepeat() {
    site.log.stallsEntries = true;
    List<Object> first = send(1);
    List<Object> second = send(1);
    site.links.cut(leader, other.member.id());
    site.log.stallsEntries = false;
    rest(500);
    assertThat(List.of(first, second)).allMatch(List::isEmpty);
    site.machines.get(leader).life.kill();
    rest(10_000);

    assertThat(List.of(first.getFirst().getClass(), second.getFirst().getClass()))
        .isEqualTo(List.of(Admission.Saved.class, Admission.AlreadySaved.class));
  }

  /** A leader of release 4.0 does not know which request saved an exposure. */
  @Test
  void anUploadThatWasSentTwiceIsNotCalledARepeatOnAGuess() {
    Admission.Saved saved = (Admission.Saved) send(1).getFirst();
    Admission repeat = new Admission.AlreadySaved(saved.receipt(), RequestIds.UNKNOWN);
    assertInDoubtIfOnlyTheSecondCopyGets(repeat, 2);
    assertThat(send(2)).containsExactly(repeat);
  }

  /** The leader never answers the first copy, and gives this answer to every later one. */
  private void assertInDoubtIfOnlyTheSecondCopyGets(Admission answer, long id) {
    AtomicInteger copies = new AtomicInteger();
    Peers peers = site.machines.get(leader).services.peers();
    peers.handle(
        SaveRequests.SaveExposure.class,
        _ ->
            copies.incrementAndGet() == 1
                ? new CompletableFuture<>()
                : completedFuture(Optional.of(answer)));
    List<Object> sentTwice = send(id);
    other.life.execute(site.links::breakLastSave);
    rest(1000);

    assertThat(copies).hasValue(2);
    assertThat(sentTwice).singleElement().isInstanceOf(Unavailable.class);
  }

  private List<Object> send(long id) {
    List<Object> outcome = new ArrayList<>();
    site.ask(
        other,
        node -> node.ledger().save(Telescope.oneMebibyte(id), id - 1, false),
        outcome::add,
        outcome::add);
    rest(300);
    return outcome;
  }

  private void rest(long millis) {
    site.timeline.rest(Duration.ofMillis(millis));
  }
}
