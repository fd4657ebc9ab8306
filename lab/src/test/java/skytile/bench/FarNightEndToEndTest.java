package skytile.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.bench.NightRecords.Held;
import skytile.bench.NightRecords.Saved;
import skytile.node.TestCluster;
import skytile.world.LongRun;

@LongRun
class FarNightEndToEndTest {
  @TempDir private Path dir;
  @TempDir private Path record;

  @Test
  void anOutageEndsAllAtOnceAndCrowdedExposuresKeepTheCadence() {
    NightTimetable timetable = new NightTimetable(12, 2, 2, 1, 30);

    assertThat(IntStream.range(0, 12).map(slot -> (int) timetable.secondsUntil(slot)))
        .containsExactly(0, 1, 2, 5, 5, 5, 35, 65, 95, 96, 97, 98);
  }

  @Test
  void aSmallNightIsRightAndAWrongRecordIsCaught() throws Exception {
    try (var _ = TestCluster.start(dir, 1)) {
      run("past", 0);
      FutureTask<String> holder = new FutureTask<>(() -> run("hold all 0 5", 0));
      Thread.ofPlatform().daemon().start(holder);
      run("send", 0);
      holder.get();
      run("due", 0);
      run("verify 5", 0);
    }
    assertThat(run("judge all", 0))
        .contains("every exposure (12)", "the backlog (2)", "all right: 6 subscribers");

    NightRecords records = new NightRecords(record);
    Held[] held = records.read("held-all", Held[].class);
    StreamTally.Sum sum = held[1].sum();
    sum = new StreamTally.Sum(sum.alerts(), sum.bytes(), sum.crc32c() ^ 1);
    held[1] = new Held(1, sum, held[1].alerts(), held[1].millis());
    records.write("held-flipped", held);
    assertThat(run("judge flipped", 1)).contains("WRONG: subscriber 1");

    held[1] = new Held(1, new StreamTally().sum(), new long[0], new long[0]);
    records.write("held-short", held);
    assertThat(run("judge short", 1)).contains("worst Infinity", "1 of the subscribers lack");

    Saved[] saved = records.read("saved", Saved[].class);
    saved[3] = new Saved(saved[3].detections() + 1, 0, 0);
    records.write("saved", saved);
    assertThat(run("judge all", 1)).contains("WRONG", "alerts of");
  }

  private String run(String role, int status) {
    String night =
        ("--dir %s --record %s --scale 0.005 --fields 3 --past-visits 3 --exposures 12 --crowded 2"
                + " --outage 2 --interval 0.05 --cadence 0.1 --full 2 --filtered 4 %s")
            .formatted(dir, record, role);
    StringWriter out = new StringWriter();
    PrintWriter printer = new PrintWriter(out, true);
    int got = FarNight.commandLine().setOut(printer).setErr(printer).execute(night.split(" "));
    assertThat(got).as("%s", out).isEqualTo(status);
    return out.toString();
  }
}
