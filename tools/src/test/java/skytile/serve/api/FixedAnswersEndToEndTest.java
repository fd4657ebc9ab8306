package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skytile.serve.http.RawClient.assertRefused;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.alert.AlertSchema;
import skytile.exposure.Column;
import skytile.node.TestCluster;
import skytile.serve.http.RawClient;
import skytile.serve.http.RawClient.Answer;

/**
 * What a client is given to come back with, be it a page's next, a job or a schema's id, keeps one
 * meaning. Two lone nodes hold two histories under the same ids.
 */
@Timeout(300)
class FixedAnswersEndToEndTest {
  private static final String COVERAGE =
      "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n0,100,9,4,11,4,11,6,9,6\n";
  private static final String VISITS = "/v1/coverage?ra=10&dec=5&limit=1";

  @TempDir static Path folder;
  private static TestCluster survey;
  private static TestCluster other;

  @BeforeAll
  static void start() throws Exception {
    survey = TestCluster.start(folder.resolve("survey"), 1);
    other = TestCluster.start(folder.resolve("other"), 1);
    for (int nth = 1; nth <= 3; nth++) {
      visit(survey, nth);
    }
  }

  @AfterAll
  static void stop() throws IOException {
    survey.close();
    other.close();
  }

  @Test
  void aLaterPageNeedsTheSameWatchlistAndRegion() throws IOException {
    List<Map<String, String>> bodies =
        List.of(
            Map.of(),
            Map.of("watchlist", "ra,dec,radius\n10,5,3000\n"),
            Map.of("watchlist", "ra,dec,radius\n10,5,3001\n"),
            Map.of("watchlist", "ra,dec,radius\n20,5,1\n10,5,3000\n"),
            Map.of("watchlist", "ra,dec,radius\n10,5,3000\n20,5,1\n"),
            Map.of("region", "0/4"),
            Map.of("region", "0/4 7"),
            Map.of("region", "0/4", "watchlist", "ra,dec,radius\n10,5,3000\n"));
    for (String query : List.of("limit=1", "limit=1&orderBy=dec")) {
      for (Map<String, String> first : bodies) {
        String later = query + "&next=" + objects(query, first).json().get("next").textValue();
        for (Map<String, String> second : bodies) {
          if (second.equals(first)) {
            assertThat(objects(later, second).json().get("objects")).hasSize(1);
          } else {
            assertRefused(objects(later, second), 400, "next is not what a page");
          }
        }
      }
    }
    String next = "next=" + objects("limit=1", bodies.get(1)).json().get("next").textValue();
    Map<String, String> rewritten = Map.of("watchlist", "dec,ra\n5.0,1e1\n");
    assertThat(objects(next + "&radius=3000", rewritten).status()).isEqualTo(200);
    assertRefused(objects(next + "&radius=2000", rewritten), 400, "next is not what a page");
  }

  @Test
  void pagesOfVisitsAreOfOneExposureHistoryAndPlace() throws IOException {
    JsonNode first = get(survey, VISITS).json();
    String next = "&next=" + first.get("next").asText();
    String rest = VISITS + "000" + next;
    JsonNode before = get(survey, rest).json();
    assertThat(before.get("visits").size()).isGreaterThan(1);
    visit(survey, 50);
    assertThat(get(survey, rest).json()).isEqualTo(before);
    assertRefused(get(survey, rest + "&fromMjd=1"), 400, "next is not what a page");
    assertRefused(get(survey, "/v1/coverage?ra=10&dec=4.5" + next), 400, "next is not");
    assertRefused(get(other, rest), 409, "Start again");
    while (lastSaved(other) < first.get("asOf").asLong()) {
      visit(other, 7);
    }
    assertRefused(get(other, rest), 409, "Start again");
  }

  @Test
  void pagesOfExposuresAreOfOneMomentHistoryAndRange() throws IOException {
    long last = lastSaved(survey);
    String next = get(survey, "/v1/exposures?limit=1").json().get("next").asText();
    String rest = "/v1/exposures?next=" + next;
    visit(survey, 50);
    assertThat(get(survey, rest).json().get("exposures")).hasSize((int) last - 1);
    assertThat(get(survey, "/v1/exposures?next=2").json().get("exposures")).hasSize((int) last);
    assertRefused(get(survey, rest + "&untilMjd=70000"), 400, "next is not what a page");

    assertRefused(get(other, rest), 409, "Start again");
    while (lastSaved(other) < last) {
      visit(other, 7);
    }
    assertRefused(get(other, rest), 409, "Start again");
  }

  @Test
  void aPageOfRelease4IsRefusedWhereItCannotBeFollowed() throws IOException {
    assertRefused(get(survey, VISITS + "&next=2"), 400, "another release, start again");
    for (String order : List.of("sqrt(n_g)", "log10(n_g)")) {
      var asOf =
          NextPage.parse(objects("limit=1", Map.of()).json().get("next").asText(), wording(null))
              .asOf();
      String next = new NextPage(asOf, new long[2]).text(wording(order));
      assertThat(objects("orderBy=" + order + "&next=" + next, Map.of()).status())
          .isEqualTo(order.startsWith("sqrt") ? 200 : 400);
    }
  }

  /** As release 4.0 sealed it. */
  private static String wording(@Nullable String order) {
    return "Question[where=Optional.empty, orderBy=%s, circle=Optional.empty]"
        .formatted(Optional.ofNullable(order));
  }

  /** Small jobs used to evict large ones at once, and any job after 10 s. */
  @Test
  void aBatchOfJobsIsRefusedBeforeAnUnfetchedOneIsLost() throws IOException {
    String small = "POST /tap/async?LANG=ADQL&PHASE=RUN&QUERY=SELECT+TOP+0+ra+FROM+objects";
    String large = small + "&RUNID=" + "x".repeat(30_000);
    String client = "X-Forwarded-For: 192.0.2.1";
    for (int batch = 0; batch < 3; batch++) {
      List<String> jobs = new ArrayList<>();
      for (String request : List.of(large, small)) {
        Answer made = send(request, client);
        for (; made.status() == 303; made = send(request, client)) {
          jobs.add(URI.create(made.headers().get("Location")).getPath());
        }
        assertThat(made.status()).as(made.text()).isEqualTo(503);
      }
      jobs.add(job("SELECT ra FROM objects", "&PHASE=RUN"));
      assertThat(jobs).hasSizeGreaterThan(60);
      for (String job : jobs) {
        assertThat(get(survey, job + "/results/result").status()).isEqualTo(200);
      }
    }
  }

  @Test
  void aFinishedJobKeepsItsResult() throws IOException {
    Map<String, String> results = new HashMap<>();
    for (String adql :
        List.of(
            "SELECT * FROM objects WHERE dec > 4 ORDER BY ra",
            "SELECT COUNT(*) FROM objects WHERE lastFlux = 99")) {
      String result = job(adql, "&PHASE=RUN") + "/results/result";
      results.put(result, get(survey, result).text());
      assertThat(results.get(result)).contains("<TD>");
    }
    assertThat(declare("later:int").status()).isEqualTo(200);
    visit(survey, 99);
    for (var result : results.entrySet()) {
      assertThat(get(survey, result.getKey()).text()).isEqualTo(result.getValue());
    }
  }

  @Test
  void aJobThatIsDeletedAsItIsRunStaysDeleted() throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int trial = 0; trial < 100; trial++) {
        String job = job("SELECT ra FROM objects", "");
        Future<Answer> run = threads.submit(() -> send("POST " + job + "/phase?PHASE=RUN"));
        Thread.sleep(trial % 3);
        assertThat(send("DELETE " + job).status()).isEqualTo(303);
        assertThat(run.get().status()).isIn(303, 404);
        assertThat(get(survey, job).status()).isEqualTo(404);
      }
    }
  }

  @Test
  void aLargeConeHasWholeExposuresWhileMoreAreSaved() throws Exception {
    int stars = 4000;
    URI cone = survey.local().urls().getFirst().resolve("/v1/scs?RA=200&DEC=1&SR=2");
    List<Integer> counts = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> night =
          threads.submit(
              () -> {
                for (int nth = 0; nth < 20; nth++) {
                  StringBuilder table = new StringBuilder("ra,dec,flux,fluxErr\n");
                  for (int star = 0; star < stars; star++) {
                    table.append(
                        (200 + (star % 10 * 20 + nth) / 200.0)
                            + ","
                            + Math.floorDiv(star, 10) * 0.005
                            + ",9,1\n");
                  }
                  save(survey, Map.of("0", table.toString()));
                }
                return null;
              });
      for (boolean isOver = false; !isOver; ) {
        isOver = night.isDone();
        counts.add(StringUtils.countMatches(IOUtils.toString(cone, UTF_8), "<TR>"));
      }
      night.get();
    }
    assertThat(counts).allMatch(count -> count % stars == 0).endsWith(20 * stars);
  }

  @Test
  void everyWayToAskAConeDrawsTheSameRim() throws IOException {
    StringBuilder table = new StringBuilder("ra,dec,flux,fluxErr\n");
    new Random(1).doubles(25).forEach(at -> table.append((100 + at) + "," + (30 + at) + ",9,1\n"));
    save(survey, Map.of("0", table.toString()));
    for (JsonNode star : objects("ra=100&dec=30&radius=7200", Map.of()).json().get("objects")) {
      assertThat(countOfEveryWay(star.get("ra"), star.get("dec"), 0)).isOne();
      countOfEveryWay(100, 30, star.get("separationArcsec"));
    }
  }

  private static int countOfEveryWay(Object ra, Object dec, Object radius) throws IOException {
    String cone = "ra=%s&dec=%s&radius=%s".formatted(ra, dec, radius);
    JsonNode listed = objects(cone, Map.of()).json().get("objects");
    assertThat(objects(cone + "&where=true", Map.of()).json().get("objects")).isEqualTo(listed);
    String watchlist = "ra,dec,radius\n%s,%s,%s\n".formatted(ra, dec, radius);
    for (Answer counted :
        List.of(
            objects(cone + "&count=true", Map.of()),
            objects("count=true", Map.of("watchlist", watchlist)))) {
      assertThat(counted.json().get("count").asInt()).as(cone).isEqualTo(listed.size());
    }
    return listed.size();
  }

  @Test
  void aColumnWhoseSchemaWouldTakeAnothersIdIsRefused() throws IOException {
    List<Column> declared = new ArrayList<>();
    for (JsonNode column : declare("earlier:int").json().get("columns")) {
      declared.add(Column.parse(column.get("name").textValue() + ":int"));
    }
    String name = collidingWith(declared);
    assertRefused(declare(name + ":int"), 400, "choose another name");
    assertThat(declare(name + "x:int").status()).isEqualTo(200);
  }

  /** The hash is linear in a name's bits, so the changes of its two halves can be paired. */
  private static String collidingWith(List<Column> declared) {
    int half = 18;
    LongToIntFunction id =
        bits ->
            idOf(
                Stream.concat(declared.stream(), Stream.of(Column.parse(nameOf(bits) + ":int")))
                    .toList());
    int[] changes =
        IntStream.range(0, 2 * half)
            .map(at -> id.applyAsInt(1L << at) ^ id.applyAsInt(0))
            .toArray();
    LongToIntFunction change =
        bits ->
            IntStream.range(0, 2 * half)
                .filter(at -> (bits >> at & 1) == 1)
                .reduce(0, (sum, at) -> sum ^ changes[at]);
    int wanted = idOf(declared) ^ id.applyAsInt(0);
    Map<Integer, Long> lows = new HashMap<>();
    for (long bits = 0; bits < 1 << half; bits++) {
      lows.put(change.applyAsInt(bits), bits);
      Long low = lows.get(wanted ^ change.applyAsInt(bits << half));
      if (low != null) {
        assertThat(id.applyAsInt(bits << half | low)).isEqualTo(idOf(declared));
        return nameOf(bits << half | low);
      }
    }
    throw new AssertionError("no name collides");
  }

  private static String nameOf(long bits) {
    return "c" + Long.toBinaryString(1L << 36 | bits);
  }

  private static int idOf(List<Column> columns) {
    return AlertSchema.all(columns).getLast().id();
  }

  private static String job(String adql, String more) throws IOException {
    Answer made = send("POST /tap/async?LANG=ADQL&QUERY=" + URLEncoder.encode(adql, UTF_8) + more);
    return URI.create(made.headers().get("Location")).getPath();
  }

  private static Answer declare(String column) throws IOException {
    return send(
        "POST /v1/admin/columns?add=" + column,
        "Authorization: Bearer " + survey.local().adminToken());
  }

  private static void visit(TestCluster cluster, int flux) throws IOException {
    String stars = "ra,dec,flux,fluxErr\n10,5,F,1\n10.1,5.1,F,1\n9.9,5.2,F,1\n";
    save(cluster, Map.of("0", stars.replace("F", "" + flux), "coverage", COVERAGE));
  }

  /** Returns once it is published. */
  private static void save(TestCluster cluster, Map<String, String> parts) throws IOException {
    long id = lastSaved(cluster) + 1;
    Answer saved = sendParts(cluster, "PUT /v1/exposures/" + id + "?mjd=61409&band=r", parts);
    assertThat(saved.status()).as(saved.text()).isEqualTo(201);
    while (get(cluster, "/v1/status").json().get("lastPublished").asLong() < id) {
      Thread.onSpinWait();
    }
  }

  private static long lastSaved(TestCluster cluster) throws IOException {
    return get(cluster, "/v1/status").json().get("lastSaved").asLong();
  }

  private static Answer objects(String query, Map<String, String> parts) throws IOException {
    return parts.isEmpty()
        ? get(survey, "/v1/objects?" + query)
        : sendParts(survey, "POST /v1/objects?" + query, parts);
  }

  private static Answer sendParts(TestCluster cluster, String line, Map<String, String> parts)
      throws IOException {
    StringBuilder body = new StringBuilder();
    parts.forEach(
        (name, text) ->
            body.append(
                "--edge\r\nContent-Disposition: form-data; name=\"%s\"\r\n\r\n%s\r\n"
                    .formatted(name, text)));
    return RawClient.send(
        SmallSurvey.port(cluster, 0),
        line,
        (body + "--edge--\r\n").getBytes(UTF_8),
        "Content-Type: multipart/form-data; boundary=edge",
        "Authorization: Bearer " + cluster.local().ingestToken());
  }

  private static Answer send(String line, String... headers) throws IOException {
    return RawClient.send(SmallSurvey.port(survey, 0), line, new byte[0], headers);
  }

  private static Answer get(TestCluster cluster, String target) throws IOException {
    return RawClient.get(SmallSurvey.port(cluster, 0), target);
  }
}
