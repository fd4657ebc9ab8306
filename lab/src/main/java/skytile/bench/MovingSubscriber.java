package skytile.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.StreamEvent;
import skytile.client.Subscription;
import skytile.exposure.Ids;

/** A real client, which starts each exposure on one node and fails over by itself. */
interface MovingSubscriber extends AutoCloseable {
  /** What it got of an exposure: the count of alerts, and the sum of their keys. */
  record Got(long alerts, long keySum) {}

  String name();

  /** Returns once it is connected. The result then waits for the whole exposure. */
  Callable<Got> subscribe(long exposureId, boolean history)
      throws IOException, InterruptedException;

  @Override
  default void close() {}

  /** The client that {@code listen} uses. */
  record InJava(Client client, int node) implements MovingSubscriber {
    @Override
    public String name() {
      return "java@" + node;
    }

    @Override
    public Callable<Got> subscribe(long exposureId, boolean history) throws InterruptedException {
      AlertStream stream =
          client.alerts(
              Subscription.range(exposureId, exposureId).with("history", history).startingOn(node));
      var _ = stream.next();
      return () -> {
        long alerts = 0;
        long keySum = 0;
        for (Optional<StreamEvent> next = stream.next(); next.isPresent(); next = stream.next()) {
          if (next.get() instanceof StreamEvent.Alert alert) {
            alerts++;
            keySum += Ids.keyOf(alert.alertId());
          }
        }
        return new Got(alerts, keySum);
      };
    }
  }

  /** The Python package, in a process of its own. */
  record InPython(Process process, int node) implements MovingSubscriber {
    static InPython start(Path python, Endpoints cluster, int node) throws IOException {
      List<String> words =
          new ArrayList<>(List.of(python.toString(), "python/bench/subscriber.py"));
      words.add(cluster.ca().map(Path::toString).orElse("-"));
      cluster.nodes().stream().map(URI::toString).forEach(words::add);
      ProcessBuilder builder =
          new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.INHERIT);
      builder.environment().put("PYTHONPATH", "python/src");
      return new InPython(builder.start(), node);
    }

    @Override
    public String name() {
      return "python@" + node;
    }

    @Override
    public Callable<Got> subscribe(long exposureId, boolean history) throws IOException {
      Writer orders = process.outputWriter(UTF_8);
      orders.write(node + " " + exposureId + " " + (history ? 1 : 0) + "\n");
      orders.flush();
      var _ = answer();
      return () -> {
        String[] words = answer().split(" ", -1);
        return new Got(Long.parseLong(words[0]), Long.parseLong(words[1]));
      };
    }

    private String answer() throws IOException {
      BufferedReader answers = process.inputReader(UTF_8);
      return Optional.ofNullable(answers.readLine())
          .orElseThrow(() -> new IOException(name() + " has ended"));
    }

    @Override
    public void close() {
      process.destroy();
    }
  }
}
