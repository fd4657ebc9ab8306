package skytile.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import skytile.client.Client;
import skytile.client.QueryString;
import skytile.client.Reply;
import skytile.deployment.LocalCluster;
import skytile.exposure.Band;
import skytile.exposure.Exposure;
import skytile.survey.Player;
import skytile.telescope.Uploads;
import skytile.world.BadInput;

/**
 * Times queries on objects. Its survey has fields of three million objects, of which most are seen
 * once, some are variable stars, and a known few have risen.
 */
public final class ObjectsBench {
  private static final int VISITS = 30;
  private static final int SINGLES_A_VISIT = 100_000;
  private static final int STARS = 40_000;
  private static final int RISERS = 20;
  private static final int FIELDS_AROUND = 24;
  private static final int MAX_FIELDS = 8 * FIELDS_AROUND;
  private static final double FIELD_DEGREES = 15;
  private static final int REPEATS = 15;

  private static final Map<String, String> RISEN =
      Map.of("where", "nDetections > 20 AND rise180 > 100000", "limit", "10000");

  private static final List<Map<String, String>> QUERIES =
      List.of(
          RISEN,
          Map.of("where", "maxFlux_r - minFlux_r > 30000 AND meanFlux_g > 0", "count", "true"),
          Map.of(
              "where",
              "lastFlux > 20000 AND lastMjd - firstMjd < 1 AND score > 0.5",
              "count",
              "true"),
          Map.of(
              "where",
              "nNights >= 5 AND abs(galLat) > 20",
              "orderBy",
              "rise30 DESC",
              "limit",
              "100"),
          Map.of("orderBy", "lastFlux * score", "limit", "100"),
          Map.of("where", "dec > -55 AND lastFlux > 1000", "count", "true"),
          Map.of("where", "nDetections > 20", "ra", "7", "dec", "-53", "radius", "3600"),
          Map.of("ra", "7", "dec", "-53", "radius", "60"),
          Map.of("where", "nDetections = 29", "format", "parquet"));

  private final int fields;
  private final Client client;
  private final Processes processes;
  private final PrintWriter out;

  public ObjectsBench(long objects, Client client, LocalCluster cluster, PrintWriter out) {
    long most = (long) MAX_FIELDS * VISITS * SINGLES_A_VISIT;
    BadInput.require(objects > 0 && objects <= most, "--objects must be from 1 to " + most);
    fields = (int) Math.ceilDiv(objects, VISITS * SINGLES_A_VISIT);
    this.client = client;
    this.out = out;
    processes = new Processes(cluster);
  }

  /**
   * Sends what the cluster lacks of the survey. Says whether just the stars that rose were found.
   */
  public boolean run() throws IOException, InterruptedException, ExecutionException {
    long last = (long) VISITS * fields;
    send(last - 1);
    time("the first query", RISEN, 1);
    send(last);
    JsonNode risen = time("after one more exposure", RISEN, 1).json().required("objects");
    for (Map<String, String> query : QUERIES) {
      for (int warmUp = 0; warmUp < REPEATS; warmUp++) {
        ask(query);
      }
      time(new TreeMap<>(query).toString(), query, REPEATS);
    }
    new AnswerBench(client, out)
        .run(LongStream.rangeClosed(last - VISITS + 1, last).mapToObj(this::exposure).toList());
    long objects = ask(Map.of("count", "true")).json().required("count").asLong();
    out.printf(
        Locale.ROOT,
        "%,d objects; %,d have risen, of %,d that should. On all nodes, tables take %,d bytes so"
            + " far, and shards %,d%n",
        objects,
        risen.size(),
        RISERS * fields,
        bytesOf("table"),
        bytesOf("run", "runs"));
    return risen.size() == RISERS * fields;
  }

  private void send(long until) throws InterruptedException, ExecutionException {
    long saved = client.status().lastSaved();
    BadInput.require(
        saved == 0 || client.exposures(saved).getFirst().mjd() == exposure(saved).mjd(),
        "the cluster holds another survey. Give an empty one, or the --objects that filled it");
    if (saved < until) {
      new Player(id -> Uploads.avro(exposure(id)), client::save).play(saved + 1, until);
      RoundRunner.awaitPublished(client, until);
    }
  }

  private Reply time(String what, Map<String, String> query, int repeats)
      throws IOException, InterruptedException {
    Processes.Usage before = processes.usage();
    double[] seconds = new double[repeats];
    Reply[] replies = new Reply[repeats];
    for (int run = 0; run < repeats; run++) {
      long startNanos = System.nanoTime();
      replies[run] = ask(query);
      seconds[run] = (System.nanoTime() - startNanos) / 1e9;
    }
    out.printf(
        Locale.ROOT,
        "%7.3f s %8.3f core-s %,11d bytes: %s%n",
        Percentiles.of(Arrays.stream(seconds)).median(),
        processes.usage().since(before).coreSeconds() / repeats,
        replies[0].body().length,
        what);
    return replies[0];
  }

  private Reply ask(Map<String, String> query) throws InterruptedException {
    return client
        .get("/v1/objects?" + QueryString.encode(query), "*/*", Duration.ofMinutes(10))
        .succeeded();
  }

  private long bytesOf(String... extensions) {
    return FileUtils.listFiles(processes.folder().toFile(), extensions, true).stream()
        .mapToLong(File::length)
        .sum();
  }

  /** Each field is visited every five days. */
  private Exposure exposure(long id) {
    int field = (int) ((id - 1) % fields);
    int visit = (int) ((id - 1) / fields);
    SplittableRandom random = new SplittableRandom(id);
    int[] seen =
        IntStream.range(0, STARS)
            .filter(star -> star < RISERS || random.nextInt(STARS) < star)
            .toArray();
    Exposure exposure =
        Exposure.blank(
            id,
            61_000.1 + 5 * visit + 0.3 * field / fields,
            Band.ofCode((visit + field) % 6),
            seen.length + SINGLES_A_VISIT);
    for (int row = 0; row < exposure.size(); row++) {
      SplittableRandom own =
          row < seen.length ? new SplittableRandom(-1 - (long) field * STARS - seen[row]) : random;
      exposure.keys()[row] = row;
      exposure.ra()[row] = FIELD_DEGREES * (field % FIELDS_AROUND + own.nextDouble());
      exposure.dec()[row] =
          FIELD_DEGREES * (Math.floorDiv(field, FIELDS_AROUND) - 4 + own.nextDouble());
      double flux =
          row < RISERS
              ? 20_000.0 * (1 + visit)
              : 1000 * Math.exp(own.nextDouble(3)) * random.nextDouble(-1, 2);
      exposure.flux()[row] = (float) flux;
      exposure.fluxErr()[row] = (float) random.nextDouble(150, 250);
    }
    return exposure;
  }
}
