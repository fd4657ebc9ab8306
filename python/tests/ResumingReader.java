import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import skytile.client.AlertStream;
import skytile.client.Client;
import skytile.client.Endpoints;
import skytile.client.StreamEvent;
import skytile.client.Subscription;

/**
 * The Java client's side of test_resuming.py. Each line of input is one run: the most alerts to
 * take, a number of connections, and parameters. Only the position passes from run to run.
 */
final class ResumingReader {
  public static void main(String[] urls) throws InterruptedException {
    List<URI> nodes = Arrays.stream(urls).map(URI::create).toList();
    Map<String, String> position = Map.of();
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      String[] words = line.split(" ");
      Map<String, String> parameters = new TreeMap<>();
      for (int at = 2; at < words.length; at++) {
        String[] pair = words[at].split("=", 2);
        parameters.put(pair[0], pair[1]);
      }
      if (!position.isEmpty()) {
        parameters.keySet().removeAll(List.of("from", "after"));
        parameters.putAll(position);
      }
      Subscription wanted = Subscription.live().onConnections(Integer.parseInt(words[1]));
      for (var each : parameters.entrySet()) {
        wanted = wanted.with(each.getKey(), each.getValue());
      }
      try (Client client = new Client(new Endpoints(nodes, Optional.empty(), Optional.empty()));
          AlertStream stream = client.alerts(wanted)) {
        List<Long> ids = take(stream, Integer.parseInt(words[0]));
        position = stream.position();
        IO.println(ids);
      }
    }
  }

  private static List<Long> take(AlertStream stream, int most) throws InterruptedException {
    List<Long> ids = new ArrayList<>();
    while (ids.size() < most) {
      Optional<StreamEvent> event = stream.next();
      if (event.isEmpty()) {
        break;
      }
      if (event.get() instanceof StreamEvent.Alert alert) {
        ids.add(alert.alertId());
      }
    }
    return ids;
  }
}
