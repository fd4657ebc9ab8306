package skytile.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.Ports;
import skytile.node.TestCluster;

class ToolsEndToEndTest {
  private static final String SURVEY = "simulate --detections 100 --fields 2 --exposures 8";

  @Test
  void theDemoKeepsEveryPromise() {
    assertThat(alone("demo")).contains("day 150", "outburst").doesNotContain("BROKEN", "untested");
  }

  @Test
  void simulateListenVerifyAndBenchWorkTogether(@TempDir Path dir) throws Exception {
    Path home = dir.resolve("cluster");
    Path record = dir.resolve("record");
    List<String> table = alone(SURVEY).lines().skip(1).toList();
    try (TestCluster _ = TestCluster.start(home, 3)) {
      var live =
          CompletableFuture.supplyAsync(
              () -> CommandRun.of("listen --from 1 --until 8 --record " + record, home),
              Thread::startVirtualThread);
      // The first is saved without coverage, as by release 1, and still counts as the same.
      Path first = dir.resolve("first.csv");
      Files.writeString(first, alone(SURVEY.replace("--exposures 8", "--exposures 1")));
      CommandRun.of("ingest " + first, home).succeeds();
      assertThat(CommandRun.of(SURVEY + " --record " + record, home).succeeds())
          .contains("exposure 8 saved");
      live.get().succeeds();
      CommandRun.of(SURVEY + " --record " + record, home).succeeds();
      CommandRun.of(SURVEY + " --seed 2 --record " + record, home)
          .failsSaying("exposure 1 was refused");
      assertThat(CommandRun.of("verify " + record, home).succeeds())
          .contains(
              "8 exposures",
              "2 subscribers",
              String.format(Locale.ROOT, "byte-identical (%,d checks)", table.size()));
      assertThat(CommandRun.of("verify --match-radius-arcsec 0.1 " + record, home))
          .satisfies(run -> run.failsSaying("BROKEN    every detection belongs"));

      Path file = dir.resolve("alerts.avro");
      CommandRun.of("listen --from 1 --until 8 --out " + file, home).succeeds();
      try (var alerts = new DataFileReader<>(file.toFile(), new GenericDatumReader<>())) {
        assertThat((Iterable<?>) alerts).hasSameSizeAs(table);
      }
      CommandRun.of("listen --out " + file, home).failsSaying("exists already");
      Files.move(file, dir.resolve("alerts.avro.2"));
      CommandRun.of("listen --from 1 --until 1 --out " + file, home)
          .failsSaying("alerts.avro.2 exists already");
      CommandRun.of("listen --where snrr>5", home).failsSaying("snr");
      String stopped = CommandRun.of("listen --from 2 --count 3", home).succeeds();
      assertThat(stopped).hasLineCount(5).contains("--after ");
      String resume =
          "listen --no-follow " + stopped.substring(stopped.indexOf("--digest")).strip();
      long left = table.stream().filter(row -> !row.startsWith("1,")).count() - 3;
      assertThat(CommandRun.of(resume, home).succeeds()).hasLineCount((int) left + 1);
      CommandRun.of(resume.replace("digest 2-", "digest 1-"), home).failsSaying("another survey");
      outputThatCannotGrowIsAFailureAndGivesNoPosition(home, dir.resolve("alerts.json"));
      String[] star = table.getFirst().split(",", -1);
      Path watchlist =
          Files.writeString(dir.resolve("stars.csv"), "ra,dec\n" + star[5] + "," + star[6] + "\n");
      assertThat(
              CommandRun.of(
                      "listen --from 1 --until 8 --json --radius 0.001 --watchlist " + watchlist,
                      home)
                  .succeeds())
          .hasLineCount(1)
          .contains("\"alertId\":\"" + ((1L << 28) + (Long.parseLong(star[3]) << 20)));

      CommandRun.of("point 150.1 -2.2 1.75", home).succeeds();
      CommandRun.of("point 150.1 -92 1.75", home).failsSaying("dec '-92.0' is not");
      CommandRun.of("point 1 2 3 --token wrong", home).failsSaying("token");

      String bench = "bench --scale 0.01 --exposures 2 --warm-ups 1 --interval 0 --filtered 4";
      CommandRun.of(bench, home).failsSaying("give --after-exposure 8");
      assertThat(CommandRun.of(bench + " --after-exposure 8 --announce 0", home).succeeds())
          .contains("ordinary wait: median", "ordinary core-seconds", "ordinary check: all right");
      assertThat(CommandRun.of(bench + " --after-exposure 8 --kill leader", home).succeeds())
          .contains("loaded 0 exposures", "ordinary wait: median", "ordinary check: all right");
      CommandRun.of(bench + " --after-exposure 8 --seed 2", home).failsSaying("was refused");
    }
  }

  @Test
  void aFullDiskFailsAnyCommandButAReaderThatLeavesDoesNot() throws Exception {
    Process full = CommandRun.process("--version").redirectOutput(new File("/dev/full")).start();
    assertThat(full.getErrorStream()).asString(UTF_8).contains("the output is incomplete");
    assertThat(full.waitFor()).isEqualTo(1);

    Process endless =
        CommandRun.process("simulate --detections 100 --exposures 1000000".split(" ")).start();
    try (InputStream table = endless.getInputStream()) {
      assertThat(table.readNBytes(100)).hasSize(100);
    }
    assertThat(endless.waitFor()).isZero();
  }

  @Test
  void aLoadCanBeRunAgainWithTheSameWords(@TempDir Path dir) {
    String load = "load survey --detections 10 --exposures 1 --base-port " + Ports.freeBase(2);
    CommandRun.of(load + " --nodes 2 --set shards=4", dir).succeeds();
    CommandRun.of(load + " --nodes 2 --set shards=4", dir).succeeds();
    CommandRun.of(load + " --nodes 1", dir).failsSaying("has --nodes 2, not 1");
  }

  @Test
  void aLoadTakesALeapOfOverAYearOnlyAsAJump(@TempDir Path dir) throws Exception {
    Path table =
        Files.writeString(
            dir.resolve("past.csv"),
            "exposureId,mjd,band,ra,dec,flux,fluxErr\n1,61409,r,1,1,1,1\n2,64110,r,1,1,1,1\n");
    String load = "load files " + table + " --nodes 1 --base-port " + Ports.freeBase(1);
    CommandRun.of(load, dir.resolve("cluster")).failsSaying("over 366 days after");
    assertThat(CommandRun.of(load + " --jump", dir.resolve("cluster")).succeeds())
        .contains("The next id is 3");
  }

  private static void outputThatCannotGrowIsAFailureAndGivesNoPosition(Path home, Path file)
      throws Exception {
    ProcessBuilder command =
        CommandRun.process(
            "listen", "--json", "--from", "1", "--count", "200", "--dir", home.toString());
    command.command().addAll(0, List.of("prlimit", "--fsize=40000"));
    Process listen = command.redirectOutput(file.toFile()).start();
    assertThat(listen.getErrorStream())
        .asString(UTF_8)
        .contains("the output is incomplete")
        .doesNotContain("--after");
    assertThat(listen.waitFor()).isEqualTo(1);
    assertThat(file).hasSize(40_000);
  }

  private static String alone(String words) {
    StringWriter text = new StringWriter();
    PrintWriter both = new PrintWriter(text, true);
    return new CommandRun(
            Main.commandLine().setOut(both).setErr(both).execute(words.split(" ")), text.toString())
        .succeeds();
  }
}
