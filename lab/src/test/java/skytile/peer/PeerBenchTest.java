package skytile.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PeerBenchTest {
  @Test
  void aTinyFieldReachesFullAndFilteredSubscribers() {
    assertThat(Postgres.installed())
        .withFailMessage("PostgreSQL with Q3C is not installed")
        .isPresent();
    String arguments =
        """
        --scale 0.01 --subscribers 2+4 --exposures 2 --warm-ups 0 --rehearsal 400 --connections 2 \
        --partitions 3 --producers 2 --buffers-mib 64 --broker-mib 256\
        """;
    StringWriter out = new StringWriter();
    PrintWriter printer = new PrintWriter(out, true);

    int status =
        new CommandLine(new PeerBench())
            .setOut(printer)
            .setErr(printer)
            .execute(arguments.split(" "));

    assertThat(out.toString()).contains("400 alerts an exposure, 80% with a history", "all right");
    assertThat(status).isZero();
  }
}
