package skytile.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.simulation.Timeline.MILLI;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import skytile.cluster.Timeouts;
import skytile.exposure.Exposure;
import skytile.save.access.ClusterStatus;
import skytile.save.files.FileName;
import skytile.save.files.FileSettings;
import skytile.save.ledger.Admission;
import skytile.world.SimulatedDisk;

/**
 * Bursts of uploads with gaps, among which come late, repeated and rival ones. Small rows share
 * files, the watermark follows closely, and all nodes crash now and then. Any of the rivals may
 * win, but what was acknowledged stays, with its content, and is published.
 */
class RivalSendersTest {
  private static final int ROUNDS = 8;
  private static final Duration PROMISE = Duration.ofSeconds(60);

  /** One seed's run. */
  private static final class Run {
    private final Timeline timeline;
    private final SplittableRandom random;
    private final Site site;
    private final FileAudit audit;

    /** For each acknowledged exposure, its rows, by which rivals differ. */
    private final NavigableMap<Long, Integer> acknowledged = new TreeMap<>();

    private int open;
    private int refused;

    Run(Timeline timeline) {
      this.timeline = timeline;
      random = timeline.random;
      site = new Site(timeline);
      site.files = new FileSettings(random.nextInt(2) * 400, 4096, 0, 200, 1 << 20);
      site.restartAll();
      audit = new FileAudit(site);
    }

    Run play() {
      for (int round = 0; round < ROUNDS; round++) {
        sendBurst(audit.ledger().lastSaved());
        assertThat(timeline.runUntil(() -> open == 0, PROMISE)).as("all are answered").isTrue();
        timeline.rest(Duration.ofMillis(random.nextInt(3000)));
        if (random.nextInt(3) == 0) {
          site.machines.forEach(machine -> machine.life.kill());
          site.machines.forEach(machine -> machine.eachFolder(SimulatedDisk::powerCut));
          site.machines.forEach(site::start);
        }
      }
      for (long end = timeline.now() + PROMISE.toNanos(); !isWell(); ) {
        assertThat(timeline.now()).as("all is published within a minute").isLessThan(end);
      }
      acknowledged.forEach(this::sendAgain);
      assertThat(timeline.runUntil(() -> open == 0, PROMISE)).isTrue();
      site.close();
      return this;
    }

    /** The burst's first is sent last, so that the others wait for it and then form groups. */
    private void sendBurst(long last) {
      long first = last + random.nextInt(2, 5);
      long start = 300 * MILLI;
      for (long id = first, end = first + random.nextInt(3, 20); id < end; id++) {
        int rows = random.nextInt(4) == 0 ? 300 : random.nextInt(1, 40);
        long previous = id == first ? last : id - 1;
        send(id, previous, rows, id == first ? start : 0);
        if (random.nextInt(5) == 0) {
          send(id, previous, rows + random.nextInt(2), start + timeline.delay(60 * MILLI));
        }
        if (id > first + 1 && random.nextInt(10) == 0) {
          send(id, id - 2, rows, start + timeline.delay(60 * MILLI));
        }
      }
      for (long late = last + 1; late < first; late++) {
        send(late, last, random.nextInt(1, 40), start + timeline.delay(60 * MILLI));
      }
    }

    private void send(long id, long previous, int rows, long delayNanos) {
      Exposure exposure = Drill.allSky(id, rows);
      long sentNanos = timeline.now() + delayNanos;
      open++;
      timeline.after(
          delayNanos,
          () ->
              site.insist(
                  node -> node.ledger().save(exposure, previous, false),
                  answer -> {
                    open--;
                    if (answer instanceof Admission.TooEarly) {
                      assertThat(Duration.ofNanos(timeline.now() - sentNanos))
                          .as("the wait for exposure " + previous)
                          .isGreaterThanOrEqualTo(Timeouts.SILENT);
                    }
                    if (answer instanceof Admission.Saved
                        || answer instanceof Admission.AlreadySaved) {
                      assertThat(acknowledged.computeIfAbsent(id, _ -> rows))
                          .as("the rows of exposure " + id)
                          .isEqualTo(rows);
                    } else {
                      refused++;
                    }
                  }));
    }

    private void sendAgain(long id, int rows) {
      open++;
      site.insist(
          node -> node.ledger().save(Drill.allSky(id, rows), id - 1, false),
          answer -> {
            open--;
            assertThat(answer).as("exposure " + id).isInstanceOf(Admission.AlreadySaved.class);
          });
    }

    private boolean isWell() {
      List<ClusterStatus> answers = new ArrayList<>();
      timeline.rest(Duration.ofSeconds(1));
      site.insist(node -> node.ledger().status(), answers::add);
      return timeline.runUntil(() -> !answers.isEmpty(), PROMISE)
          && answers.getFirst().watermarks().lastPublished() >= acknowledged.lastKey()
          && answers.getFirst().nodes().stream().allMatch(ClusterStatus.Node::reachable);
    }
  }

  @Test
  void whatWasAcknowledgedOutlivesEveryCrash() {
    long from = Long.getLong("simulation.from", 0);
    List<Run> runs =
        LongStream.range(from, from + Long.getLong("simulation.seeds", 60))
            .parallel()
            .mapToObj(RivalSendersTest::run)
            .toList();

    assertThat(runs).allMatch(run -> run.refused > 0);
    assertThat(runs)
        .filteredOn(run -> run.audit.ledger().custody().deleteWatermark() > 0)
        .hasSizeGreaterThan(runs.size() / 2);
    assertThat(runs)
        .filteredOn(
            run ->
                run.audit.everLogged().stream()
                    .anyMatch(file -> file.name().kind() == FileName.Kind.GROUP))
        .hasSizeGreaterThan(runs.size() / 2);
  }

  private static Run run(long seed) {
    Timeline timeline = new Timeline(seed);
    try {
      return NodeLogs.heard(timeline, () -> new Run(timeline).play());
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed " + seed + " failed: " + e.getMessage() + "\n" + timeline.story(), e);
    }
  }
}
