package skytile.census;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.commons.io.file.PathUtils;

/**
 * Measures the outburst score from outside: it sends a simulated population through a new
 * three-node cluster, and reads the alerts as a subscriber. It imports nothing from the product.
 * Arguments: [SEED [BASE_PORT]].
 */
public final class Census {
  private static final int PARTS = 3;

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<CensusVisit> visits;
  private final List<Star> stars;
  private final List<CensusTally> whole;
  private final List<CensusTally> cut;

  private Census(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    visits = CensusVisit.schedule(random);
    stars = Star.population(visits, random);
    whole = stars.stream().map(CensusTally::new).toList();
    cut = stars.stream().map(CensusTally::new).toList();
  }

  public static void main(String[] args) throws Exception {
    Census census = new Census(args.length > 0 ? Long.parseLong(args[0]) : 1);
    String port = args.length > 1 ? args[1] : "7400";
    Path dir = Files.createTempDirectory("skytile-census");
    try {
      cluster(dir, "up", "--nodes", "3", "--base-port", port, "--set", "warm-up=false");
      census.run(new ObjectMapper().readTree(dir.resolve("cluster.json").toFile()));
    } finally {
      cluster(dir, "down");
      PathUtils.deleteDirectory(dir);
    }
  }

  private static void cluster(Path dir, String... words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("./skytile", "cluster"));
    command.addAll(List.of(words));
    command.addAll(List.of("--dir", dir.toString()));
    if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
      throw new IOException("failed: " + command);
    }
  }

  private void run(JsonNode cluster) throws Exception {
    String url = cluster.at("/nodes/0/url").asText();
    long sent = 0;
    long received = 0;
    ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
    try {
      List<Future<Long>> parts = new ArrayList<>();
      for (int i = 0; i < PARTS; i++) {
        String part =
            "%s/v1/alerts?from=1&until=%s&history=false&part=%s/%s"
                .formatted(url, visits.size(), i, PARTS);
        parts.add(readers.submit(() -> read(part)));
      }
      for (int id = 1; id <= visits.size(); id++) {
        sent += send(url, cluster.get("ingestToken").asText(), id);
        if (id % 500 == 0) {
          System.err.println("sent " + id + " of " + visits.size() + " exposures");
        }
      }
      for (Future<Long> part : parts) {
        received += part.get();
      }
    } finally {
      readers.shutdownNow();
    }
    long split =
        whole.stream().filter(t -> t.objects != (t.ever > CensusTally.NO_ALERT ? 1 : 0)).count();
    if (sent != received || split > 0) {
      throw new IllegalStateException(
          "sent %s detections, got %s alerts; %s stars are not exactly one object"
              .formatted(sent, received, split));
    }
    IO.println("Simulated data: %s exposures, %s alerts.".formatted(visits.size(), received));
    CensusReport.print("Whole histories", whole);
    CensusReport.print("One star in 11, whole histories", withCopies(whole));
    CensusReport.print("One star in 11, the last 25 to 30 days", withCopies(cut));
  }

  private static List<CensusTally> withCopies(List<CensusTally> tallies) {
    return tallies.stream().filter(tally -> tally.star.hasCopies()).toList();
  }

  private int send(String url, String token, int id) throws IOException, InterruptedException {
    CensusVisit visit = visits.get(id - 1);
    List<String> rows =
        stars.parallelStream()
            .filter(star -> star.field() == visit.field())
            .flatMap(star -> star.observe(visit).stream())
            .toList();
    String query =
        "?mjd=" + (CensusVisit.START_MJD + visit.day()) + "&band=" + "ugrizy".charAt(visit.band());
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/exposures/" + id + query))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "text/csv")
            .PUT(
                BodyPublishers.ofString(
                    "chip,source,ra,dec,flux,fluxErr\n" + String.join("\n", rows)))
            .build();
    for (int attempt = 1; ; attempt++) {
      HttpResponse<String> answer = http.send(request, BodyHandlers.ofString());
      if (answer.statusCode() / 100 == 2) {
        return rows.size();
      }
      if (attempt == 300 || !List.of(429, 503).contains(answer.statusCode())) {
        throw new IOException("exposure " + id + ": " + answer.body());
      }
      Thread.sleep(200);
    }
  }

  private long read(String url) throws IOException, InterruptedException {
    HttpResponse<InputStream> answer =
        http.send(HttpRequest.newBuilder(URI.create(url)).build(), BodyHandlers.ofInputStream());
    long count = 0;
    try (var alerts =
        new DataFileStream<GenericRecord>(answer.body(), new GenericDatumReader<>())) {
      for (GenericRecord alert : alerts) {
        long alertId = (long) alert.get("alertId");
        int chip = (int) (alertId >> 20) & 0xff;
        if (chip == 0 || chip == Star.OLDEST_COPY) {
          double day = visits.get((int) (alertId >> 28) - 1).day();
          if (chip != 0 && CensusVisit.START_MJD + day - (double) alert.get("firstMjd") > 30) {
            throw new IllegalStateException("a copy's history is over 30 days long: " + alert);
          }
          (chip == 0 ? whole : cut)
              .get((int) alertId & 0xfffff)
              .add(day, (float) alert.get("outburst"), (int) alert.get("nHistory") == 0);
        }
        count++;
      }
    }
    return count;
  }
}
