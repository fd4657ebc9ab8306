package skytile.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import skytile.client.Client;
import skytile.client.Reply;
import skytile.exposure.Exposure;
import skytile.world.Invariants;

/** Times a long sorted answer, alerts by id and the ranking of outbursts, and checks each. */
final class AnswerBench {
  private static final int SORTED_ROWS = 1_000_000;
  private static final int CLIENTS = 8;
  private static final Duration LOOKING_UP = Duration.ofSeconds(8);
  private static final int ROUNDS = 3;
  private static final int NIGHTS = 30;

  private final Client client;
  private final PrintWriter out;

  AnswerBench(Client client, PrintWriter out) {
    this.client = client;
    this.out = out;
  }

  /** Of a survey with over a million objects, which has these exposures, the oldest first. */
  void run(List<Exposure> exposures) throws InterruptedException, ExecutionException {
    String sorted = "/v1/objects?orderBy=lastFlux+DESC&limit=" + SORTED_ROWS;
    checkSorted(get(client, sorted + "&format=csv&columns=objectId,lastFlux"));
    for (int round = 0; round < ROUNDS; round++) {
      long startNanos = System.nanoTime();
      int bytes = get(client, sorted + "&format=parquet").body().length;
      print(
          startNanos,
          String.format(
              Locale.ROOT, "a million whole rows by flux, in %,d bytes of Parquet", bytes));
    }
    for (int round = 0; round < ROUNDS; round++) {
      lookUp(exposures, round);
    }
    rankOutbursts();
  }

  /** The rows must fall, and leave out no object that is brighter than their last. */
  private void checkSorted(Reply csv) throws InterruptedException {
    Set<String> ids = new HashSet<>();
    float last = Float.POSITIVE_INFINITY;
    int brighter = 0;
    for (String line : new String(csv.body(), StandardCharsets.UTF_8).lines().skip(1).toList()) {
      String[] cells = line.split(",", -1);
      float flux = Float.parseFloat(cells[1]);
      brighter = flux < last ? ids.size() : brighter;
      Invariants.check(flux <= last && ids.add(cells[0]), "sorted rows fall, and differ");
      last = flux;
    }
    String count = "/v1/objects?count=true&where=lastFlux+%3E+" + (double) last;
    Invariants.check(
        ids.size() == SORTED_ROWS
            && get(client, count).json().required("count").asLong() == brighter,
        "the sorted rows are the brightest");
  }

  private void lookUp(List<Exposure> exposures, int round)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    List<Callable<Integer>> clients = new ArrayList<>();
    for (int each = 0; each < CLIENTS; each++) {
      int node = each % client.endpoints().nodes().size();
      SplittableRandom random = new SplittableRandom((long) round * CLIENTS + each);
      clients.add(() -> lookUp(exposures, node, random, startNanos));
    }
    int answers = 0;
    try (ExecutorService threads = Executors.newFixedThreadPool(CLIENTS)) {
      for (Future<Integer> done : threads.invokeAll(clients)) {
        answers += done.get();
      }
    }
    double rate = answers * 1e9 / (System.nanoTime() - startNanos);
    print(startNanos, String.format(Locale.ROOT, "alerts by id, %,.0f a second", rate));
  }

  /** The newer an exposure, the more often it is asked for. Gives how many were. */
  private int lookUp(List<Exposure> exposures, int node, SplittableRandom random, long startNanos)
      throws InterruptedException {
    int answers = 0;
    try (Client own = new Client(client.endpoints().only(node))) {
      for (; System.nanoTime() - startNanos < LOOKING_UP.toNanos(); answers++) {
        Exposure exposure =
            exposures.get((int) (Math.cbrt(random.nextDouble()) * exposures.size()));
        int row = random.nextInt(exposure.size());
        JsonNode alert = get(own, "/v1/alerts/" + exposure.alertId(row)).json();
        Invariants.check(
            alert.required("detection").required("flux").floatValue() == exposure.flux()[row]
                && alert.required("history").size() == alert.required("nHistory").asInt(),
            "a look-up gives the detection that was sent, with its history");
      }
    }
    return answers;
  }

  private void rankOutbursts() throws InterruptedException {
    long startNanos = System.nanoTime();
    int requests = 0;
    JsonNode found;
    do {
      found = get(client, "/v1/outbursts?nights=" + NIGHTS).json();
      requests++;
    } while (found.required("searchedNights").asInt() < NIGHTS);
    JsonNode candidates = found.required("candidates");
    print(
        startNanos,
        String.format(
            Locale.ROOT,
            "%d outbursts of %d nights, in %d requests",
            candidates.size(),
            NIGHTS,
            requests));
    for (JsonNode candidate : candidates) {
      JsonNode alert = get(client, "/v1/alerts/" + candidate.required("alertId").asText()).json();
      Invariants.check(
          alert.required("outburst").equals(candidate.required("outburst")),
          "a candidate has the score of its alert");
    }
  }

  private void print(long startNanos, String what) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    out.printf(Locale.ROOT, "%7.3f s: %s%n", seconds, what);
  }

  private static Reply get(Client from, String target) throws InterruptedException {
    return from.get(target, "*/*", Duration.ofMinutes(10)).succeeded();
  }
}
