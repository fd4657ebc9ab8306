package skytile.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.zip.CRC32C;
import org.apache.avro.io.BinaryData;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import picocli.CommandLine;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.survey.Player;
import skytile.telescope.Uploads;

/**
 * Times the design that lost to mirrors, {@code since=N}: the server leaves out the histories that
 * it has sent before, and the client splices them back (journal/mirrors.md). For a subscriber that
 * has missed nothing, that stream is the light one. The store here is a map in memory that is never
 * synced, so these waits are the least that the design could have.
 *
 * <p>Arguments: URL CA TOKEN_FILE, then a case and options as for {@code bench}, whose past the
 * cluster holds.
 */
final class SinceBenchmark {
  private static final int EXPOSURES = 4;
  private static final Duration CADENCE = Duration.ofSeconds(30);

  private final Map<Long, Curve> curves = new HashMap<>();

  /** An object's detections as Avro, back to back. */
  private static final class Curve extends ByteArrayOutputStream {
    private int detections;

    void add(byte[] from, int start, int end) {
      write(from, start, end - start);
      detections++;
    }

    /** The light alert ends in an empty array, whose place the history takes. */
    byte[] spliceInto(byte[] light) {
      if (detections == 0) {
        return light;
      }
      byte[] length = new byte[5];
      int lengthBytes = BinaryData.encodeInt(detections, length, 0);
      byte[] whole = Arrays.copyOf(light, light.length + lengthBytes + count);
      System.arraycopy(length, 0, whole, light.length - 1, lengthBytes);
      System.arraycopy(buf, 0, whole, light.length - 1 + lengthBytes, count);
      return whole;
    }
  }

  private record Spliced(List<Long> nanosByExposure, long checksum) {}

  private SinceBenchmark() {}

  public static void main(String[] args) throws Exception {
    BenchOptions options = new BenchOptions();
    new CommandLine(options).parseArgs(Arrays.copyOfRange(args, 4, args.length));
    Bench.Past past = Bench.past(Case.named(args[3]), options, 0, 0);
    Endpoints cluster =
        new Endpoints(
            List.of(URI.create(args[0])),
            Optional.of(Files.readString(Path.of(args[2])).strip()),
            Optional.of(Path.of(args[1])));
    try (Client client = new Client(cluster)) {
      new SinceBenchmark().run(client, past);
    }
  }

  private void run(Client client, Bench.Past past) throws Exception {
    long known = client.status().lastSaved();
    splice(client, 1, known);
    FutureTask<Spliced> reading =
        new FutureTask<>(() -> splice(client, known + 1, known + EXPOSURES));
    Thread.ofPlatform().start(reading);
    List<Long> savedNanos = new ArrayList<>();
    for (long id = known + 1; id <= known + EXPOSURES; id++) {
      var upload = Uploads.avro(past.exposure().apply(id));
      Thread.sleep(CADENCE);
      client.save(upload, Player.PATIENCE);
      savedNanos.add(System.nanoTime());
    }
    Spliced spliced = reading.get();
    for (int i = 0; i < EXPOSURES; i++) {
      System.out.printf(
          "exposure %d: wait %.3f s%n",
          known + 1 + i, (spliced.nanosByExposure().get(i) - savedNanos.get(i)) / 1e9);
    }
    CRC32C whole = new CRC32C();
    try (AlertStream stream = client.alerts(Subscription.range(known + 1, known + EXPOSURES))) {
      for (var alerts = stream.nextAlerts(); !alerts.isEmpty(); alerts = stream.nextAlerts()) {
        alerts.forEach(alert -> whole.update(alert.bytes()));
      }
    }
    assertThat(spliced.checksum()).as("the spliced alerts").isEqualTo(whole.getValue());
  }

  /** Gives the time by which it had 99% of each exposure's whole alerts. */
  private Spliced splice(Client client, long from, long until)
      throws IOException, InterruptedException {
    CRC32C checksum = new CRC32C();
    List<Long> nanosByExposure = new ArrayList<>();
    List<Long> nanos = new ArrayList<>();
    List<Runnable> appends = new ArrayList<>();
    Subscription light = Subscription.range(from, until).with("history", false);
    try (AlertStream stream = client.alerts(light)) {
      BinaryDecoder in = null;
      long exposureId = from;
      for (var next = stream.next(); next.isPresent(); next = stream.next()) {
        boolean isPast =
            switch (next.get()) {
              case StreamEvent.Alert alert -> alert.exposureId() > exposureId;
              case StreamEvent.Progress progress -> progress.completeThrough() >= exposureId;
            };
        if (isPast) {
          nanosByExposure.add(nanos.get(nanos.size() * 99 / 100));
          appends.forEach(Runnable::run);
          nanos.clear();
          appends.clear();
          exposureId++;
        }
        if (next.get() instanceof StreamEvent.Alert(_, _, byte[] bytes)) {
          in = DecoderFactory.get().binaryDecoder(bytes, in);
          in.readLong();
          Curve curve = curves.computeIfAbsent(in.readLong(), _ -> new Curve());
          in.readLong();
          int start = bytes.length - in.inputStream().available();
          in.readLong();
          in.skipFixed(Double.BYTES + 1 + 2 * Double.BYTES + 2 * Float.BYTES);
          in.readInt();
          int end = bytes.length - in.inputStream().available();
          if (from > 1) { // the past only fills the store
            checksum.update(curve.spliceInto(bytes));
          }
          appends.add(() -> curve.add(bytes, start, end));
          nanos.add(System.nanoTime());
        }
      }
    }
    if (!nanos.isEmpty()) {
      nanosByExposure.add(nanos.get(nanos.size() * 99 / 100));
      appends.forEach(Runnable::run);
    }
    return new Spliced(nanosByExposure, checksum.getValue());
  }
}
