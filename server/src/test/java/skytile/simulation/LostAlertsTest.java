package skytile.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skytile.cluster.Member;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.node.Services;
import skytile.owner.StreamPart;
import skytile.publish.range.Selection;
import skytile.publish.send.Framing;
import skytile.publish.send.JsonLines;
import skytile.save.log.MustRestart;
import skytile.save.log.ReplicatedLog;

/**
 * A node without tiles serves streams, and runs on while the others go back to older disks and use
 * an id again. Its caches go by ids, so it must have streamed nothing that it would not restart
 * for.
 */
class LostAlertsTest {
  private static final int ROWS = 3;

  private final Site site =
      Site.where(each -> each.machines.size() == 4 && each.first.members().size() == 4);
  private final Site.Machine gateway = site.machines.getLast();

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdThatIsUsedAgainNeverGivesACachedAlert(boolean missesNews) {
    Member old = gateway.member;
    ask(node -> node.ledger().putMember(new Member(3, old.host(), old.port(), old.zone(), false)));
    expose(1, 100);
    run(() -> false, Duration.ofMinutes(1));
    List<byte[]> polls = new ArrayList<>();
    site.links.onCall =
        (from, request) -> {
          if (from == 3 && Links.isNamed(request, "AwaitDecided")) {
            polls.add(request);
          }
        };
    restartGateway();
    run(() -> false, Duration.ofSeconds(10));
    byte[] poll = polls.getLast();
    // Only its long poll is lost. A replay asks the leader for older exposures by itself.
    site.links.breaksAfterNanos =
        (from, _, request) ->
            missesNews && from == 3 && Arrays.equals(request, poll) ? Timeline.SECOND : 0;
    run(() -> false, Duration.ofSeconds(10));
    int length = site.log.length();
    List<Site.Machine> older = site.machines.stream().limit(3).map(LostAlertsTest::copy).toList();
    expose(2, 200);
    assertThat(replay(gateway).lines()).hasSizeGreaterThanOrEqualTo(missesNews ? ROWS : 2 * ROWS);

    for (Site.Machine machine : older) {
      site.machines.set(machine.member.id(), machine).life.kill();
    }
    site.log.rollBack(length, ReplicatedLog.TERMS_A_GO_ON);
    older.forEach(site::start);
    run(() -> false, Duration.ofSeconds(20));
    ask(node -> node.ledger().reopen());
    expose(2, 300);

    assertThat(replay(gateway)).hasLineCount(2 * ROWS).isEqualTo(replay(older.getFirst()));
  }

  private static Site.Machine copy(Site.Machine it) {
    return new Site.Machine(it.member, it.disk.copy(), it.exposures.copy(), it.register.copy());
  }

  private void expose(long id, float flux) {
    Exposure exposure = Exposure.blank(id, 61_000.0 + id, Band.R, ROWS);
    for (int row = 0; row < ROWS; row++) {
      exposure.keys()[row] = row;
      exposure.ra()[row] = 10 + row * 0.1;
      exposure.flux()[row] = flux;
    }
    ask(node -> node.ledger().save(exposure, id - 1, false));
    run(() -> false, Duration.ofSeconds(2));
  }

  private <T> void ask(Function<Services, CompletableFuture<T>> request) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    site.insist(request, answer::complete);
    run(answer::isDone, Duration.ofMinutes(1));
    assertThat(answer).isCompleted();
  }

  private String replay(Site.Machine machine) {
    var both =
        new Selection(Selection.Bounds.between(1, 2), StreamPart.WHOLE, Optional.empty(), true);
    var reader = new SimulatedSocket(machine.life, () -> 0);
    site.ask(
        machine,
        node -> node.streams().open(both, reader),
        stream ->
            machine
                .services
                .sender()
                .connect(
                    stream,
                    it -> new JsonLines(it, false, false),
                    new Framing(false, 0, 1),
                    reader),
        Site::expectPassing);
    run(reader.closed::isDone, Duration.ofSeconds(3));
    reader.abort();
    return reader.bytes.toString(UTF_8);
  }

  private void run(BooleanSupplier isDone, Duration most) {
    try {
      site.timeline.runUntil(isDone, most);
    } catch (MustRestart asANodeDoes) {
      restartGateway();
      site.timeline.runUntil(isDone, most);
    }
  }

  private void restartGateway() {
    gateway.life.kill();
    site.start(gateway);
  }
}
