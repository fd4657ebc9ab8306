package skytile.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PeerBenchTest {
  @Test
  void aTinyFieldReachesFullAndFilteredSubscribers() {
    assertThat(run("--scale 0.01 --subscribers 2+4 --exposures 2 --fetchers 2"))
        .contains("400 alerts an exposure, 80% with a history", "all right");
  }

  @Test
  void lanesThatNeverWaitForKafkaStillGiveEveryHistory() {
    assertThat(run("rate --scale 0.001 --exposures 9 --lanes 2"))
        .contains("400 alerts an exposure", "alerts a second", "all right");
  }

  private static String run(String load) {
    assertThat(Postgres.installed())
        .withFailMessage("PostgreSQL with Q3C is not installed")
        .isPresent();
    String small =
        """
        --warm-ups 0 --rehearsal 400 --connections 2 --partitions 7 --producers 2 \
        --buffers-mib 64 --broker-mib 256\
        """;
    StringWriter out = new StringWriter();
    PrintWriter printer = new PrintWriter(out, true);

    int status =
        new CommandLine(new PeerBench())
            .setOut(printer)
            .setErr(printer)
            .execute((load + " " + small).split(" "));

    assertThat(status).as("%s", out).isZero();
    return out.toString();
  }
}
