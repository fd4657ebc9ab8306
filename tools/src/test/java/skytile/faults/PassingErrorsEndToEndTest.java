package skytile.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static skytile.node.DiskFaults.Call.DELETE;
import static skytile.node.DiskFaults.Call.MISREAD;
import static skytile.node.DiskFaults.Call.OPEN;
import static skytile.node.DiskFaults.Call.READ;
import static skytile.node.DiskFaults.Call.RENAME;
import static skytile.node.DiskFaults.Call.STAT;
import static skytile.node.DiskFaults.Call.SYNC;
import static skytile.node.DiskFaults.Call.WRITE;
import static skytile.node.DiskFaults.Errno.EIO;
import static skytile.node.DiskFaults.Errno.EMFILE;
import static skytile.node.DiskFaults.Errno.ENOMEM;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.DiskFaults;
import skytile.node.DiskFaults.Call;
import skytile.node.DiskFaults.Errno;
import skytile.node.TestCluster;
import skytile.survey.SimulatedSurvey;
import skytile.survey.SurveyPlan;
import skytile.telescope.Uploads;
import skytile.world.Await;
import skytile.world.BadInput;
import skytile.world.LongRun;

/**
 * Errors of the file system that strike all nodes at once and then pass, while clients are
 * recorded. Nobody helps, except to start a process that has stopped. {@code -Dskytile.blips} adds
 * so many random ones, drawn from {@code -Dskytile.seed}.
 */
@LongRun
class PassingErrorsEndToEndTest {
  private static final long SEED = Long.getLong("skytile.seed", 1);
  private static final SimulatedSurvey SURVEY =
      new SimulatedSurvey(new SurveyPlan(SEED, 400, 5, 1, 10, 3, true));
  private static final Map<String, String> SETTINGS = Map.of("flush-seconds", "1", "shards", "4");
  private static final int NODES = 3;
  private static final Duration BLIP = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final String SEGMENTS = "node-?/data/log/*/log_*";
  private static final String LOG = "node-?/data/log*";
  private static final String EVERYTHING = "node-?/[dm]a[tr]*"; // the data and the marks

  /** A node reads most of its files only as it starts. */
  private enum Meanwhile {
    RUNNING,
    RESTARTING,
    REBOOTING
  }

  private record Blip(String files, Errno error, int oneIn, Meanwhile meanwhile, List<Call> calls) {
    Blip(String files, Errno error, int oneIn, Meanwhile meanwhile, Call... calls) {
      this(files, error, oneIn, meanwhile, List.of(calls));
    }
  }

  private static final List<Blip> BLIPS =
      List.of(
          new Blip(SEGMENTS, EIO, 1, Meanwhile.RUNNING, READ), // met by the first scrub
          new Blip(SEGMENTS, EIO, 1, Meanwhile.RESTARTING, READ),
          new Blip(SEGMENTS, EIO, 1, Meanwhile.RUNNING, SYNC),
          new Blip(SEGMENTS, EIO, 1, Meanwhile.RESTARTING, SYNC),
          new Blip(LOG, EIO, 1, Meanwhile.REBOOTING, READ),
          new Blip(LOG, EIO, 2, Meanwhile.REBOOTING, MISREAD),
          new Blip(EVERYTHING, EMFILE, 1, Meanwhile.RUNNING, OPEN),
          new Blip(EVERYTHING, EIO, 1, Meanwhile.RUNNING, READ, SYNC),
          new Blip(LOG, ENOMEM, 20, Meanwhile.RESTARTING, OPEN, STAT, WRITE, SYNC, RENAME, DELETE));

  private TestCluster cluster;
  private DiskFaults faults;
  private Observatory observatory;

  @Test
  void theClusterGoesOnWithEverything(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    try (TestCluster created = TestCluster.create(dir.resolve("cluster"), NODES, SETTINGS)) {
      cluster = created;
      faults = cluster.injectDiskFaults();
      cluster.local().start();
      try (Observatory watching =
          new Observatory(
              cluster.endpoints(),
              dir.resolve("record"),
              id -> Uploads.avro(SURVEY.observe(id).exposure()),
              Duration.ofMillis(400))) {
        observatory = watching;
        awaitExposures("the start");
        for (Blip blip : BLIPS) {
          deal(blip);
        }
        SplittableRandom random = new SplittableRandom(SEED);
        for (int i = Integer.getInteger("skytile.blips", 0); i > 0; i--) {
          deal(randomBlip(random));
        }
        Observatory.Verdict verdict = observatory.finish();

        assertThat(verdict.broken()).as("seed %d: %s", SEED, verdict.audit()).isEmpty();
        assertThat(verdict.audit().toString()).doesNotContain("untested");
        await("files whose sync failed to be written anew", () -> !faults.isAnyUnsyncedFileKept());
      }
    }
  }

  private static Blip randomBlip(SplittableRandom random) {
    return new Blip(
        List.of(SEGMENTS, LOG, EVERYTHING).get(random.nextInt(3)),
        EIO,
        1 << random.nextInt(4),
        random.nextBoolean() ? Meanwhile.RESTARTING : Meanwhile.REBOOTING,
        List.of(Call.values()).get(random.nextInt(Call.values().length)),
        List.of(READ, OPEN, STAT).get(random.nextInt(3)));
  }

  private void deal(Blip blip) throws Exception {
    Instant from = Instant.now();
    int before = faults.dealt();
    for (int node = 0; node < NODES && blip.meanwhile() != Meanwhile.RUNNING; node++) {
      if (blip.meanwhile() == Meanwhile.REBOOTING) {
        cluster.reboot(node);
      } else {
        cluster.kill(node);
      }
    }
    faults.fail(blip.files(), blip.error(), blip.oneIn(), blip.calls().toArray(Call[]::new));
    startStopped();
    await("a failed call of " + blip, () -> faults.dealt() > before);
    Thread.sleep(BLIP);
    faults.heal();
    awaitExposures(blip);
    observatory.outage(from, Instant.now());
  }

  private void awaitExposures(Object after) throws Exception {
    long due = observatory.acknowledged() + 3;
    await("exposures after " + after, () -> startStopped() && observatory.acknowledged() >= due);
    for (int node = 0; node < NODES; node++) {
      cluster.local().awaitReady(node);
    }
  }

  /** Whether they all listen now. */
  private boolean startStopped() {
    return IntStream.range(0, NODES).parallel().filter(this::starts).count() == NODES;
  }

  private boolean starts(int node) {
    try {
      cluster.local().startNode(node);
      return true;
    } catch (BadInput _) {
      return false; // it met an error, and stopped again
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void await(String what, Callable<Boolean> done) throws Exception {
    Await.until("%s, in %s".formatted(what, cluster.local().dir()), PATIENCE, done::call);
  }
}
