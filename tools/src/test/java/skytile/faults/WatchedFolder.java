package skytile.faults;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import skytile.cli.Main;
import skytile.client.Client;
import skytile.exposure.Exposure;
import skytile.exposure.Ids;
import skytile.table.Mapping;
import skytile.table.input.ExposureWriter;
import skytile.telescope.Sealer;
import skytile.telescope.Uploads;
import skytile.verify.Recorder;

/**
 * A telescope that writes CSV files and manifests for {@code ingest --watch}, which is killed all
 * the time. An exposure counts as acknowledged once a node lists it.
 */
final class WatchedFolder implements AutoCloseable {
  private final Path inbox;
  private final RestartedProgram watcher;

  WatchedFolder(Path cluster, Path record) throws IOException {
    inbox = Files.createDirectories(record.resolve("inbox"));
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xmx2g",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "ingest",
            "--watch",
            inbox.toString(),
            "--dir",
            cluster.toString());
    watcher =
        new RestartedProgram(command, record.resolve("watcher.log"), Process::destroyForcibly);
  }

  int restarts() {
    return watcher.restarts();
  }

  Observatory.Sending sending(Exposure exposure) {
    return (recorder, client, patience) -> save(exposure, recorder, client, patience);
  }

  private void save(Exposure exposure, Recorder recorder, Client client, Duration patience)
      throws IOException, InterruptedException {
    IntConsumer answers = recorder.sending(Uploads.avro(exposure));
    answers.accept(0);
    Path file = inbox.resolve("e" + exposure.id() + ".csv");
    write(exposure, file);
    Path coverage = inbox.resolve("e" + exposure.id() + "-coverage.csv");
    if (!exposure.coverage().isEmpty()) {
      Files.write(coverage, ExposureWriter.write(exposure.coverage()));
    }
    new Sealer(
            Mapping.NONE,
            Optional.of(exposure.id()),
            Optional.empty(),
            Optional.of(exposure.mjd()),
            Optional.of(exposure.band()),
            List.of(),
            exposure.missingChips(),
            true,
            Optional.empty())
        .seal(List.of(file));
    Instant deadline = Instant.now().plus(patience);
    String target = "/v1/exposures/" + exposure.id();
    while (client.get(target, "application/json", Duration.ofSeconds(2)).status() != 200) {
      if (watcher.failure().isPresent() || Instant.now().isAfter(deadline)) {
        throw new AssertionError(
            "the watcher did not send %s: %s".formatted(file, watcher.failure().orElse("it runs")));
      }
      Thread.sleep(50);
    }
    answers.accept(200);
  }

  @Override
  public void close() {
    watcher.close();
  }

  private static void write(Exposure exposure, Path file) throws IOException {
    String stamp = exposure.id() + "," + exposure.mjd() + "," + exposure.band().letter();
    try (Writer out = Files.newBufferedWriter(file)) {
      out.write("exposureId,mjd,band,chip,source,ra,dec,flux,fluxErr,flags\n");
      for (int row = 0; row < exposure.size(); row++) {
        int key = exposure.keys()[row];
        out.write(
            String.join(
                ",",
                stamp,
                "" + Ids.chipOf(key),
                "" + Ids.sourceOf(key),
                "" + exposure.ra()[row],
                "" + exposure.dec()[row],
                "" + exposure.flux()[row],
                "" + exposure.fluxErr()[row],
                Integer.toUnsignedString(exposure.flags()[row]) + "\n"));
      }
    }
  }
}
