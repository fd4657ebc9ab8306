package skytile.publish.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Reply;
import skytile.client.Upload;
import skytile.node.TestCluster;
import skytile.publish.send.JsonLines;
import skytile.world.LongRun;

/** A subscriber to one field of three, whose stream passes over the exposures of the others. */
@Timeout(180)
@LongRun
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FarFieldsEndToEndTest {
  /** Each exposure's field, as its right ascension, and its count of detections. */
  private static final int[][] EXPOSURES = {
    {50, 2000},
    {10, 2000},
    {50, 2000},
    {90, 30},
    {90, 0},
    {90, 2000},
    {10, 30},
    {50, 30},
    {10, 2000},
    {10, 2000},
    {90, 2000},
    {50, 2000}
  };

  private static final String CONE = "cone(10.1, 0.05, 300)";
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static TestCluster cluster;
  private static Client client;

  @BeforeAll
  static void playASurvey(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, 1);
    client = cluster.client();
    for (int id = 1; id <= EXPOSURES.length; id++) {
      int ra = EXPOSURES[id - 1][0];
      String csv =
          IntStream.range(0, EXPOSURES[id - 1][1])
              .mapToObj(
                  star ->
                      (ra + star % 50 * 0.01) + "," + Math.floorDiv(star, 50) * 0.01 + ",500,50\n")
              .collect(Collectors.joining("", "ra,dec,flux,fluxErr\n", ""));
      Upload upload = new Upload(id, 61_000 + id, "r", Upload.CSV, csv.getBytes(UTF_8));
      assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
    }
  }

  @AfterAll
  static void stop() throws IOException {
    client.close();
    cluster.close();
  }

  @Test
  void theStreamIsThatOfAConditionWhichReadsEveryExposure() throws Exception {
    List<String> all = lines("from=1&until=12", CONE);
    assertThat(all).hasSizeGreaterThan(600);
    String id = all.get(5).replaceFirst(".*?\"alertId\":\"(\\d+)\".*", "$1");
    String elsewhere = Long.toString(3L << 28);
    for (String bounds :
        List.of(
            "from=1&until=12",
            "from=3&until=6",
            "from=1&untilMjd=61005.5",
            "fromMjd=61003&untilMjd=61011",
            "until=12&after=" + id,
            "until=12&after=" + elsewhere,
            "from=1&until=12&part=1/2",
            "from=1&until=12&history=false")) {
      assertThat(lines(bounds, CONE)).as(bounds).isEqualTo(lines(bounds, CONE + " OR flux < 0"));
      for (String query : List.of(bounds + "&progress=true", bounds + "&checkpoints=true")) {
        assertThat(lastOfEachRunOfMarks(lines(query, CONE)))
            .as(query)
            .isEqualTo(lastOfEachRunOfMarks(lines(query, CONE + " OR flux < 0")));
      }
    }
  }

  /** It goes first, since sheets that are cached would hide what it fetches. */
  @Test
  @Order(1)
  void noAlertOfAnotherFieldIsFetched() throws Exception {
    String tooLongToTravel = "cone(10, 0, 1)" + " ".repeat(1024);
    String before = fetched();
    assertThat(lines("from=3&until=6", tooLongToTravel + "AND TRUE")).isEmpty();
    assertThat(fetched()).isEqualTo(before);
    assertThat(lines("from=3&until=6&part=2/7", tooLongToTravel + "OR flux < 0")).isEmpty();
    assertThat(fetched()).isNotEqualTo(before);
  }

  /** A mark may be left out if the next line says as much. */
  private static List<String> lastOfEachRunOfMarks(List<String> lines) {
    IntPredicate isMark = at -> at < lines.size() && lines.get(at).contains("completeThrough");
    return IntStream.range(0, lines.size())
        .filter(at -> at == 0 || !isMark.test(at) || !isMark.test(at + 1))
        .mapToObj(lines::get)
        .toList();
  }

  private static List<String> lines(String query, String condition) throws Exception {
    String target = "/v1/alerts?" + query + "&where=" + URLEncoder.encode(condition, UTF_8);
    // A heartbeat repeats the last line of progress.
    return get(target, JsonLines.MEDIA_TYPE).lines().distinct().toList();
  }

  private static String fetched() throws Exception {
    return get("/metrics", "text/plain")
        .lines()
        .filter(line -> line.startsWith("skytile_stream_fetched_bytes"))
        .collect(Collectors.joining());
  }

  private static String get(String target, String type) throws Exception {
    Reply reply = client.get(target, type, PATIENCE);
    assertThat(reply.status()).as(target).isEqualTo(200);
    return new String(reply.body(), UTF_8);
  }
}
