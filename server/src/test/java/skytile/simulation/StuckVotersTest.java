package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import skytile.cluster.GivenUp;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.exposure.ExposureRecord;
import skytile.node.Services;
import skytile.save.access.ClusterStatus;
import skytile.save.ledger.Admission;
import skytile.save.ledger.Ledger;
import skytile.save.ledger.Watermarks;
import skytile.wire.StoredFormat;
import skytile.wire.Wire;

/** Faults that every voter shares, and that only an operator can end. The nodes go on serving. */
class StuckVotersTest {
  private static final Exposure ROWS = Exposure.blank(1, 61_000, Band.R, 1);

  private final Site site = Site.where(it -> it.machines.size() == 3);

  @BeforeEach
  void settle() {
    rest();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void nodesAtTheirReserveStayReady() {
    site.machines.forEach(it -> it.exposures.fillUp(site.files.reserveBytes() - 1));
    rest();

    assertThat(ask(node -> node.ledger().status()).nodes())
        .noneMatch(ClusterStatus.Node::reachable)
        .allMatch(ClusterStatus.Node::ready);
  }

  /** A snapshot of format 1 held no rows, and a go-on may have lost the entries after it. */
  @Test
  void aSavedExposureThatASnapshotLeftWithoutRowsWaitsForGoOn() {
    Ledger.Snapshot snapshot =
        new Ledger.Snapshot(
            Optional.of(site.first),
            new Watermarks(1, 0, 0, 1),
            List.of(ExposureRecord.of(ROWS, 1)),
            Optional.empty(),
            Optional.empty(),
            List.of(),
            List.of(),
            0,
            List.of(),
            Optional.empty(),
            List.of(),
            List.of(),
            Optional.empty(),
            0,
            List.of(),
            Optional.empty());
    site.machines.forEach(it -> it.life.kill());
    site.log.replaceWith(
        Wire.encode(new byte[] {StoredFormat.CURRENT}, Ledger.Snapshot.class, snapshot));
    site.machines.forEach(site::start);
    rest();
    assertThat(ask(node -> node.ledger().status()).nodes())
        .allMatch(node -> node.ready() && node.waitingFor().contains("run go-on"));

    String outcome = ask(node -> node.ledger().giveUpLostFiles(GivenUp.NOBODY));
    assertThat(outcome).startsWith("exposure 1 and");
    Admission refused = ask(node -> node.ledger().save(ROWS, 0, false));
    assertThat(refused).as("it would get another recipe").isEqualTo(new Admission.AwaitsReopen(0));
    ask(node -> node.ledger().reopen());
    Admission resent = ask(node -> node.ledger().save(ROWS, 0, false));
    assertThat(resent).isInstanceOf(Admission.Saved.class);

    assertThat(ask(node -> node.ledger().status()).watermarks())
        .isEqualTo(new Watermarks(1, 1, 1, 0));
  }

  private <T> T ask(Function<Services, CompletableFuture<T>> request) {
    List<T> answers = new ArrayList<>();
    site.insist(request, answers::add);
    rest();
    return answers.getFirst();
  }

  private void rest() {
    site.timeline.rest(Duration.ofSeconds(20));
  }
}
