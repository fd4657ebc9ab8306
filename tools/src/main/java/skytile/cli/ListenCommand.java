package skytile.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import skytile.client.AlertFile;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.table.NativeCodecs;
import skytile.verify.Recorder;
import skytile.verify.StreamRecording;
import skytile.world.BadInput;

@Command(
    name = "listen",
    description =
        "Prints or saves alerts. After a cut or a silence it goes on from any node, with no gap and"
            + " no repeat.")
final class ListenCommand extends Subcommand implements Callable<Integer> {
  private static final int ALERTS_BETWEEN_FLUSHES = 1000;

  @Mixin private ClusterOptions cluster = new ClusterOptions();
  @Mixin private StreamOptions which = new StreamOptions();

  @Option(names = "--count", paramLabel = "N", description = "End after this many alerts.")
  private Optional<Long> count = Optional.empty();

  @Option(names = "--json", description = "Print whole alerts as JSON lines, in place of a table.")
  private boolean json;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Save the alerts in a new Avro file, in place of a table.")
  private Optional<Path> file = Optional.empty();

  @Option(
      names = "--record",
      paramLabel = "DIR",
      description = "Keep the alerts and their times here, for 'verify', in place of a table.")
  private Optional<Path> record = Optional.empty();

  private long alerts;
  private long lastAlertId;
  private String digest = "";
  private String lastAlertDigest = "";
  private final Map<String, String> position = new LinkedHashMap<>();
  private volatile boolean stoppedByUser;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Optional<Path> taken = file.isPresent() ? AlertFile.anyVolume(file.get()) : Optional.empty();
    if (taken.isPresent()) {
      throw new BadInput(taken.get() + " exists already; name a new file");
    }
    BadInput.require(
        record.isEmpty() || !which.hasMatches(), "--record keeps bare alerts; leave out --matches");
    Subscription subscription =
        isTable() ? which.subscription().with("history", false) : which.subscription();
    CountDownLatch closed = new CountDownLatch(1);
    try {
      boolean ended = listen(subscription, closed);
      // The position is given only once every output is known to hold all the alerts before it.
      if (!position.isEmpty() && !ended && !out().checkError()) {
        StringBuilder options = new StringBuilder();
        position.forEach((name, value) -> options.append(" --" + name + " " + value));
        err().printf(Locale.ROOT, "%,d alerts; to go on from here, give%s%n", alerts, options);
      }
    } finally {
      out().flush();
      closed.countDown();
    }
    return 0;
  }

  /** Returns whether it got to the end of the stream. Its files are closed by then. */
  private boolean listen(Subscription subscription, CountDownLatch closed)
      throws IOException, InterruptedException {
    file.ifPresent(_ -> NativeCodecs.loadAheadOfAvro());
    try (Client client = cluster.client();
        AlertStream stream =
            client.alerts(subscription.startingAtItsPart(client.endpoints().nodes().size()));
        AlertFile saved = file.map(AlertFile::new).orElse(null);
        JsonPrinter lines = json ? new JsonPrinter(out()) : null;
        StreamRecording recording =
            record.isEmpty()
                ? null
                : new Recorder(record.get()).tape("listen-" + UUID.randomUUID(), subscription)) {
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> stop(stream, closed), "stop-listening"));
      boolean ended = copy(stream, saved, lines, recording) && !stoppedByUser;
      notePosition(stream);
      if (recording != null && !ended) {
        recording.leave();
      }
      return ended;
    }
  }

  private void notePosition(AlertStream stream) {
    if (alerts == 0) {
      position.putAll(stream.position());
      position.remove("late"); // only another range needs it, and no option takes it
    } else {
      Optional.ofNullable(stream.position().get("timeline"))
          .ifPresent(id -> position.put("timeline", id));
      position.put("digest", lastAlertDigest);
      position.put("after", Long.toString(lastAlertId));
    }
  }

  private boolean isTable() {
    return !json && file.isEmpty() && record.isEmpty();
  }

  /** Returns whether it got to the end of the stream. */
  private boolean copy(
      AlertStream stream,
      @Nullable AlertFile saved,
      @Nullable JsonPrinter lines,
      @Nullable StreamRecording recording)
      throws IOException, InterruptedException {
    PrintWriter out = out();
    for (boolean first = true; alerts < count.orElse(Long.MAX_VALUE); first = false) {
      StreamEvent event = stream.next().orElse(null);
      if (event == null) {
        return true;
      }
      if (first && isTable()) {
        out.println(Terminal.ALERT_HEADING + (which.hasMatches() ? " matches" : ""));
      }
      if (recording != null) {
        recording.write(event);
      }
      switch (event) {
        case StreamEvent.Alert alert -> take(alert, saved, lines, out);
        case StreamEvent.Progress mark -> {
          digest = mark.digest();
          if (lines != null) {
            lines.flush();
          }
          if (saved != null) {
            saved.begin(stream.alertSchema()).flush();
          }
        }
      }
      if ((event instanceof StreamEvent.Progress || alerts % ALERTS_BETWEEN_FLUSHES == 0)
          && out.checkError()) {
        break;
      }
    }
    return false;
  }

  private void take(
      StreamEvent.Alert alert,
      @Nullable AlertFile saved,
      @Nullable JsonPrinter lines,
      PrintWriter out)
      throws IOException {
    if (saved != null) {
      saved.write(alert);
    }
    if (lines != null) {
      lines.print(alert);
    } else if (isTable()) {
      out.print(Terminal.line(alert.decode()) + Terminal.names(alert) + "\n");
    }
    alerts++;
    lastAlertId = alert.alertId();
    lastAlertDigest = digest;
  }

  /** On Ctrl-C, lets the files be closed whole. */
  private void stop(AlertStream stream, CountDownLatch closed) {
    stoppedByUser = true;
    stream.close();
    try {
      if (!closed.await(10, TimeUnit.SECONDS)) {
        err().println("skytile: the output may lack its last alerts");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
