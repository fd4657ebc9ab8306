package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.sky.Healpix;

/** Uses the page in Chromium as an operator and an astronomer would, through a proxy's prefix. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WebPageTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int DESKTOP = 1400;
  private static final int PHONE = 320;

  /** The only exposure of the second night. Those after it are of the young stars. */
  private static final int SECOND_NIGHT = 35;

  private static final int CALM_VISITS = 30;
  private static final int LAST = SECOND_NIGHT + CALM_VISITS + 13;
  private static final long STAR = Healpix.index(29, 150, 2);
  private static final long YOUNG_STAR = Healpix.index(29, 80, -5);
  private static final List<String> SUSPECTS =
      List.of("" + Healpix.index(29, 80.1, -5), "" + Healpix.index(29, 80.2, -5));

  @TempDir static Path folder;
  private static Browser browser;
  private static TestCluster cluster;
  private static Client client;
  private static PrefixProxy proxy;

  @BeforeAll
  static void start() throws Exception {
    browser = Browser.start();
    cluster = TestCluster.start(folder.resolve("cluster"), 3);
    client = cluster.client();
    proxy = new PrefixProxy(node(0));
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = browser;
        var _ = cluster;
        var _ = client;
        var _ = proxy) {}
  }

  @AfterEach
  void resetProxy() {
    proxy.reset();
  }

  @Test
  @Order(1)
  void theOperatorSeesTheNightAndThatItKeptThePromise() throws IOException {
    open("");
    browser.awaitText("#waits", "No exposure");
    SmallSurvey.save(cluster);

    browser.awaitText("#health", "healthy");
    browser.awaitCount("#waits circle", SmallSurvey.EXPOSURES);
    browser.awaitCount("#exposures tbody tr", SmallSurvey.EXPOSURES);
    browser.awaitCount("#sky .field", 2);
    browser.awaitCount("#shards .good", 256);
    browser.awaitText("#figures", "1,206");
    browser.awaitCount("#feed tbody tr", 100);
    browser.awaitText("#night-title", "Night of 2027-01-03");
    browser.awaitText("#promise.good", "Promise kept");
    assertThat(browser.complaints()).isEmpty();
  }

  /** The proxy lengthens a wait, since a true one would take the test a minute. */
  @Test
  @Order(2)
  void aBreachIsMarkedAndTheSlowestExposureIsNamed() {
    openWithWait(1, "61.5");
    browser.awaitText("#promise.bad", "Promise broken");
    browser.awaitText("#promise", "99.6% of the alerts");
    browser.awaitText("#figures", "Slowest exposure\n1\n61.5 s");
    browser.awaitCount("#waits circle.bad", 1);
    browser.awaitText("#exposures tbody tr:first-child.bad", "✕ 61.5 s");

    openWithWait(4, "300");
    browser.awaitText("#promise.fair", "Promise kept\n1 exposure took over 60 s, with 0.1%");
    browser.awaitText("#figures", "Slowest exposure\n4\n300.0 s");

    openWithWait(1, "null");
    browser.awaitText("#promise", "Promise not known");
  }

  @Test
  @Order(2)
  void aFreshPageTakesTheAgeOfAWaitingExposureFromTheNode() {
    openWithStatus("'lastPublished': 0, 'backlog': 6, 'oldestWaitSeconds': 75");
    browser.awaitText("#promise.bad", "Promise broken\nAn exposure has waited 75.0 s so far");
    browser.awaitText("#figures", "Slowest exposure\n1\nwaiting, 75.0 s so far");

    openWithStatus("'lastPublished': 3, 'backlog': 3, 'oldestWaitSeconds': 75");
    browser.awaitText("#figures", "Slowest exposure\n4\nwaiting, 75.0 s so far");
    browser.awaitText("#promise.bad", "Alerts are late");

    openWithStatus("'oldestWaitSeconds': 75, 'problems': ['Alerts cannot be had.']");
    browser.awaitCount("#exposures tbody tr", SmallSurvey.EXPOSURES);
    browser.awaitText("#promise.bad", "Alerts are late");
    assertThat(browser.find("#promise").getText()).doesNotContain("No wait");
    browser.awaitText("#trouble", "Alerts cannot be had.");
    browser.awaitText("#health.bad", "in trouble");
  }

  @Test
  @Order(2)
  void aNightThatIsNotYetReadIsNotCalledEmpty() {
    proxy.edit("/v1/exposures", _ -> "cut short");
    open("");
    browser.awaitText("#promise", "Reading the exposures");
    assertThat(browser.find("#figures").getText()).doesNotContain("0 exposures");
    proxy.reset();
    browser.awaitText("#promise", "Promise kept");
  }

  /** Of two fields with one name, the page reads the later. */
  private static void openWithStatus(String fields) {
    proxy.edit(
        "/v1/status", json -> json.replaceFirst("}$", "," + fields.replace('\'', '"') + "}"));
    open("");
  }

  private static void openWithWait(int exposureId, String wait) {
    String ofIt = "(\"exposureId\":" + exposureId + ",.*?\"waitSeconds\":)[^,}]+";
    proxy.edit("/v1/exposures", json -> json.replaceFirst(ofIt, "$1" + wait));
    open("");
  }

  @Test
  @Order(3)
  void aFilterIsInTheAddressAndFollowsNewAlerts() throws IOException {
    open("");
    browser.type("#where", "flux >= 4000");
    browser.awaitCount("#feed tbody tr", 3);
    browser.open(browser.driver().getCurrentUrl(), DESKTOP);
    browser.awaitCount("#feed tbody tr", 3);
    assertThat(browser.find("#where").getDomProperty("value")).isEqualTo("flux >= 4000");

    SmallSurvey.save(cluster, 7);
    browser.awaitCount("#feed tbody tr", 4);
    browser.awaitText("#feed tbody tr", "7,000 21.79");
  }

  @Test
  @Order(4)
  void focusAndSelectedTextSurviveUpdates() throws IOException {
    browser.find("#pause").sendKeys(Keys.TAB);
    Object link = browser.run("return document.activeElement.closest('#feed a')");
    browser.run("getSelection().selectAllChildren(document.querySelector('#exposures td'))");
    SmallSurvey.save(cluster, 8);
    browser.awaitCount("#exposures tbody tr", 8);
    browser.awaitText("#feed-note", "paused");
    assertThat(browser.run("return document.activeElement")).isEqualTo(link);
    assertThat(browser.run("return getSelection().toString()")).isEqualTo("7");

    browser.find("#night-title").click();
    browser.awaitCount("#feed tbody tr", 5);
  }

  @Test
  @Order(5)
  void searchGivesCountsAndDatesAndAsksAgain() throws IOException {
    browser.type("#search-text", "150.001, +2");
    browser.awaitText("#found tbody", STAR + "\n10:00:00.000 +02:00:00.00\n3.60″ 8\n2027-01-03");
    SmallSurvey.save(cluster, 9);
    browser.find("#search-text").sendKeys(Keys.ENTER);
    browser.awaitText("#found tbody", "3.60″ 9");

    browser.type("#search-text", "" + Ids.alertId(3, 0));
    browser.awaitText("#object-title", "Object " + STAR);
    browser.awaitCount("#curve circle", 8);
    browser.find("button.band-r").click();
    browser.awaitCount("#curve circle", 5);
    for (String printed : browser.texts("#summary dd").getFirst().split("\n", -1)) {
      browser.type("#search-text", printed);
      browser.awaitText("#found tbody", STAR + "\n10:00:00.000 +02:00:00.00\n0.00″");
    }
  }

  @Test
  @Order(6)
  void coordinatesAreReadAsPapersPrintThem() {
    List<String> north =
        List.of(
            "12:21:34.21 +55:34:28.1",
            "12:21:34.21 55:34:28.1",
            "12h21m34.21s +55d34m28.1s",
            "12h21m34.21s55d34m28.1s",
            "12ʰ21ᵐ34ˢ.21 +55°34′28″.1",
            "12h 21m 34.s21, 55º 34’ 28.”1",
            "12 21 34.21 +55 34 28.1",
            " 12 21 34.21\t55 34 28.1 ",
            "J122134.21+553428.1",
            "SDSS J122134.21+553428.1",
            "2MASS J12213421+5534281",
            "RA = 12:21:34.21, Dec = +55:34:28.1 (J2000)",
            "α=185°23'33.15\" δ=55°34'28.1''",
            "α2000 = 12h21m34.s21 and δ2000 = +55◦34′28.′′1.",
            "αJ2000.0 = 12:21:34.21, and δJ2000.0 = +55 ◦ 34 ′ 28.1 ′′",
            "R.A.(2000): 12:21:34.21; Decl. (J2000): +55:34:28.1",
            "R.A. = 12h21m34s.21, Decl. = +55°34'28\".1",
            "R.A. = 12h21m34s.21, Decl. = +55o34'28\".1 (equinox 2000.0)",
            "R.A. = 12h21m34s.21, Decl. = +55d34'28\".1 (equinox J2000.0)",
            "RAJ2000=185.392542 DEJ2000=55.574472",
            "185.◦392542 and 55.◦574472.",
            "185.392542° +55.574472°",
            "185.392542,55.574472");
    assertThat(north)
        .allSatisfy(text -> assertThat(browser.parsed(text)).isEqualTo("185.392542° +55.574472°"));
    assertThat(List.of("00:00:36 -00:30:00", "0.15 −0.5", "J000036.0–003000", "0 0 36 − 0 30"))
        .allSatisfy(text -> assertThat(browser.parsed(text)).isEqualTo("0.150000° −0.500000°"));
    assertThat(
            List.of(
                "",
                "12:21:34",
                "25:00:00 +10:00:00",
                "12:60:00 +10:00",
                "10 91",
                "-5 5",
                "361 0",
                "12:21.5:30 +10:00:00",
                "1 2 3",
                "12h 5h",
                "12h30s +5d",
                "M31",
                "0235+16",
                "0235.6+16",
                "α1950 = 12:21:34.21, δ1950 = +55:34:28.1",
                "12:21:34.21 +55:34:28.1 (B1950)",
                "12:21:34.21 +55:34:28.1 (equinox 1950.0)",
                "1e2 5",
                "1.2.3"))
        .allSatisfy(
            text -> assertThat(browser.parsed(text)).contains("neither an id nor a position"));
  }

  @Test
  @Order(6)
  void whatThePagePrintsItReadsBack() {
    String script =
        """
        return import('./web/coordinates.js').then(c => {
          const random = d3.randomLcg(1);
          const edges = [{ra: 359.9999999, dec: -1e-9}, {ra: 14.99999999, dec: 89.9999999}];
          const some = d3.range(2000).map(() => ({ra: 360 * random(), dec: 180 * random() - 90}));
          return [...edges, ...some].flatMap(p => [c.inDegrees(p), c.inSexagesimal(p)].filter(text => {
            const read = c.parsePosition(text);
            return !(d3.geoDistance([p.ra, p.dec], [read.ra, read.dec]) < 0.01 / 206265);
          }));
        })\
        """;
    assertThat((List<?>) browser.run(script)).isEmpty();
  }

  /** The last of these exposures is of another night, so the page's list holds no other. */
  @Test
  @Order(7)
  void theFeedKeepsMatchesThatComeWhileAnotherViewIsOpen() throws Exception {
    open("#night?where=flux>=4000");
    browser.find("#feed a").click();
    browser.awaitText("#object-title", "Object " + STAR);
    for (int id = 10; id < SECOND_NIGHT; id++) {
      SmallSurvey.save(cluster, id);
    }
    save(upload(SECOND_NIGHT, 61_420, ""));
    browser.driver().navigate().back();
    browser.awaitCount("#exposures tbody tr", 1);
    browser.awaitCount("#feed tbody tr", SECOND_NIGHT - 4);
  }

  @Test
  @Order(8)
  void otherNightsCanBeChosenAndSearched() {
    browser.find("#earlier").click();
    browser.awaitText("#night-title", "Night of 2027-01-03");
    browser.awaitCount("#waits circle", SECOND_NIGHT - 1);
    browser.find("#later").click();
    browser.awaitText("#night-title", "Night of 2027-01-14");

    browser.find("option[value=recent]").click();
    browser.awaitCount("#waits circle", SECOND_NIGHT);
    browser.type("#where", "flux = 3000");
    browser.awaitText("#feed-note", "1 that pass, from exposure " + SECOND_NIGHT + " back to 1");
    browser.awaitText("#feed tbody tr", "3,000");
  }

  @Test
  @Order(9)
  void outburstsAreRankedAsTheStreamScoresThemButForSuspects() throws Exception {
    saveYoungStars();
    String stream = "/v1/alerts?from=1&history=false&where=outburst%3E0.15&until=" + LAST;
    byte[] lines = client.get(stream, "application/x-ndjson", PATIENCE).succeeded().body();
    List<JsonNode> alerts =
        new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(lines).readAll();
    List<String> bestFirst =
        alerts.stream()
            .sorted(Comparator.comparingDouble(alert -> -alert.get("outburst").asDouble()))
            .map(alert -> alert.get("objectId").asText())
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    assertThat(bestFirst).hasSize(4).contains("" + YOUNG_STAR).containsAll(SUSPECTS);
    bestFirst.removeAll(SUSPECTS);

    open("");
    browser.find("nav [href='#outbursts']").click();
    browser.find("#outbursts option[value='180']").click();
    browser.awaitText("#outbursts-note", "2 candidates in 180 nights, up to exposure " + LAST);
    assertThat(browser.texts("#candidates td > a")).isEqualTo(bestFirst);
    browser.awaitCount("#candidates svg .dots", 2);
  }

  @Test
  @Order(10)
  void anOutburstsDateOpensItsNight() {
    open("#outbursts");
    String row = "#candidates [data-key='" + YOUNG_STAR + "']";
    String date = browser.find(row + " small a").getText();
    String alert = browser.find(row + " a").getDomAttribute("href").replaceAll(".*=", "");
    browser.find(row + " small a").click();
    browser.awaitText("#night-title", "Night of " + date);
    browser.awaitCount("#feed tbody tr", 1);
    browser.find("#feed [data-key='" + alert + "']");
  }

  /**
   * Three stars flicker for a year, and then two of them rise. Two more rise as the first does, but
   * are then flagged, or far from their places. All are missed by the first visit.
   */
  private static void saveYoungStars() throws InterruptedException {
    String chip =
        "chip,limitFlux,ra1,dec1,ra2,dec2,ra3,dec3,ra4,dec4\n0,1000,79,-6,81,-6,81,-4,79,-4\n";
    save(upload(SECOND_NIGHT + 1, 61_421, "").withCoverage(chip.getBytes(UTF_8)));
    Random random = new Random(1);
    for (int id = SECOND_NIGHT + 2, visit = 1; id <= LAST; id++, visit++) {
      int risen = Math.max(0, visit - CALM_VISITS);
      StringBuilder rows = new StringBuilder();
      for (int star = 0; star < 3; star++) {
        double rise = 2000 * (Math.pow(1.5 - 0.25 * star, risen) - 1);
        double flicker = (visit % 2 == 0 ? 1 : -1) * random.nextDouble(1000, 1500);
        rows.append((80 + 0.01 * star) + ",-5," + (rise + flicker) + ",200,0\n");
        if (star == 0) {
          double offDeg = risen == 0 ? 0 : (visit % 2 == 0 ? 1.5 : -1.5) / 3600;
          rows.append("80.1,-5," + (rise + flicker) + ",200," + Math.min(1, risen) + "\n");
          rows.append("80.2," + (offDeg - 5) + "," + (rise + flicker) + ",200,0\n");
        }
      }
      save(upload(id, 61_421 + 12 * (visit - risen) + 3 * risen, rows.toString()));
    }
  }

  @Test
  @Order(10)
  void anObjectShowsItsScoresLimitsAndMagnitudes() throws InterruptedException {
    open("#outbursts");
    browser.find("#candidates [data-key='" + YOUNG_STAR + "'] a").click();
    browser.awaitText("#summary", "42\nand 1 upper limit");
    browser.awaitCount("#curve .upper-limit", 1);
    browser.awaitText("#points tbody tr:last-child", "< 1,000 – > 23.90");
    JsonNode alert = client.json("/v1/alerts/" + browser.find("#alert-title a").getText());
    String shown = browser.find("#scores [data-key='Slow outburst'] td + td").getText();
    assertThat(Double.parseDouble(shown) - alert.get("outburst").asDouble())
        .isBetween(-0.006, 0.006);
    browser.awaitText("#scores", "Last limit before r > 23.90, 2027-01-15");

    browser.find("option[value=mag]").click();
    browser.awaitText("#curve", "AB magnitude");
    browser.awaitCount("#curve circle", 42);
    browser.awaitCount("#curve g.open", CALM_VISITS / 2 + 1);
    assertThat(browser.driver().getCurrentUrl()).contains("scale=mag");
  }

  @Test
  @Order(10)
  void downloadsHaveTheLimitsThatThePageShows() {
    open("#object/" + YOUNG_STAR);
    browser.awaitText("#summary", "1 upper limit");
    String script =
        """
        return Promise.all([...document.querySelectorAll('a[download]')]
            .map(link => fetch(link.href).then(answer => answer.text())))\
        """;
    assertThat((List<?>) browser.run(script))
        .hasSize(3)
        .allSatisfy(file -> assertThat((String) file).contains("limitFlux", "61421.0"));
  }

  @Test
  @Order(10)
  void theKeyboardZoomsAndPans() {
    open("#object/" + YOUNG_STAR);
    browser.awaitCount("#curve circle", 42);
    browser.find("#zoom [value=in]").sendKeys(Keys.ENTER);
    browser.awaitCount("#curve circle", 18);
    browser.find("#zoom [value=later]").sendKeys(Keys.ENTER);
    browser.awaitCount("#curve circle", 26);
    browser.find("#zoom [value=all]").sendKeys(Keys.ENTER);
    browser.awaitCount("#curve circle", 42);
  }

  @Test
  @Order(10)
  void backFromAnObjectRestoresTheScrollPositionAndTheFocus() {
    for (String view : List.of("#near/0 0?radius=300", "#night?date=2027-01-03", "#outbursts")) {
      browser.open(proxy.url() + view, PHONE, 300);
      if (view.startsWith("#night")) {
        browser.awaitText("#feed-note", "the first 100");
      }
      WebElement link = browser.find("main:not([hidden]) tr:last-child td > a");
      String objectId = link.getText();
      browser.run("arguments[0].scrollIntoView({block: 'center'})", link);
      Object top = browser.run("return arguments[0].getBoundingClientRect().top", link);
      assertThat(((Number) browser.run("return scrollY")).intValue()).as(view).isPositive();
      link.sendKeys(Keys.ENTER);
      browser.awaitText("#object-title", objectId);
      browser.driver().navigate().back();
      browser.awaitTrue(
          """
          const link = document.activeElement;
          return link.text === '%s' && Math.abs(link.getBoundingClientRect().top - %s) < 2\
          """
              .formatted(objectId, top));
    }
  }

  @Test
  @Order(11)
  void chartsAreReadableAndNothingSpillsAtAnyWidth() {
    String spills =
        """
        const page = document.documentElement;
        const seen = [...document.querySelectorAll('body *')].filter(e => e.checkVisibility());
        return seen.filter(e => {
          const box = e.getBoundingClientRect();
          return box.right > page.clientWidth + 1 || box.left < -1
              || e.matches('.scroll, section') && e.scrollWidth > e.clientWidth + 1
              || e.matches('.chart > svg') && box.height < Math.min(170, 0.45 * innerWidth)
              || e.matches('text') && box.height < 11;
        }).map(e => e.cloneNode().outerHTML)\
        """;
    String[][] views = {
      {"#night?span=recent", "#feed a", "Wait/Mag/State"},
      {"#outbursts", "#candidates svg", "Score, night/Light curve"},
      {"#near/80 -5", "#found a", "Distance/Detections"},
      {"#object/" + YOUNG_STAR, "#curve circle", "Flux (nJy)/Mag"}
    };
    for (String[] view : views) {
      for (int width : new int[] {1300, 1100, 920, 800, 760, 620, 390, PHONE}) {
        browser.open(proxy.url() + view[0], width);
        browser.find(view[1]);
        assertThat((List<?>) browser.run(spills)).as("%s at %s", view[0], width).isEmpty();
        assertThat(browser.texts("main:not([hidden]) th")).contains(view[2].split("/", -1));
      }
    }
    assertThat(browser.find("#curve svg").getSize().getHeight()).isGreaterThan(300);
    // The one refusal is of the search for an alert's id, which is first tried as an object's.
    assertThat(browser.complaints()).singleElement().asString().contains("/v1/objects/", "404");
  }

  @Test
  @Order(12)
  void textStaysText() {
    open("");
    browser.type("#search-text", MARKUP);
    browser.awaitText("#failure", MARKUP);
    browser.find(".brand").click();
    browser.type("#where", "band = '" + MARKUP + "'");
    browser.awaitText("#feed-error", "<img");
    browser.awaitCount("img", 1);
  }

  @Test
  @Order(12)
  void anObjectAndASearchRecoverOnceTheNodeAnswers() {
    String[][] searches = {{"" + YOUNG_STAR, "#object-title"}, {"80 -5", "#found tbody"}};
    for (String[] search : searches) {
      open("");
      browser.awaitText("#health", "healthy");
      proxy.cut();
      browser.type("#search-text", search[0]);
      browser.awaitText("#failure", "502");
      proxy.reset();
      browser.awaitText(search[1], "" + YOUNG_STAR);
      browser.awaitCount("#failure[hidden]", 1);
    }
  }

  @Test
  @Order(13)
  void aMirrorServesThePageToo() throws Exception {
    try (TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
      mirror.start(List.of(node(1)));
      mirror.awaitReady();
      browser.open(mirror.url().toString(), DESKTOP);
      browser.awaitCount("#feed tbody tr", 5);
      browser.awaitText("#nodes tbody", "mirror");
      browser.find("nav [href='#outbursts']").click();
      browser.awaitText("#outbursts-note", "2 candidates in 7 nights");
      browser.find("#candidates a").click();
      browser.awaitCount("#curve circle", 42);
    }
  }

  /** The new detection is flagged, so the candidate's best alert stays the same. */
  @Test
  @Order(14)
  void theRowsOfTheRankingAreAsOfItsHeading() throws InterruptedException {
    open("#outbursts");
    String row = "#candidates [data-key='" + YOUNG_STAR + "']";
    browser.awaitText(row, "42 2028-02-15");
    save(upload(LAST + 1, 61_819, "80,-5,777,200,1\n"));
    browser.awaitText("#outbursts-note", "up to exposure " + (LAST + 1));
    assertThat(browser.find(row).getText()).contains("43 2028-02-17 777");
    assertThat(browser.find(row + " .dots").getDomAttribute("d").split("M", -1)).hasSize(1 + 43);
  }

  @Test
  @Order(15)
  void aPageWhoseNodeFreezesSaysSoInEveryViewAndOffersAnother() throws Exception {
    browser.open(node(0) + "/#object/" + STAR, DESKTOP);
    browser.awaitText("#health", "healthy");
    cluster.pause(0);
    try {
      browser.awaitText("#trouble", "No answer from this node");
      assertThat(browser.driver().getTitle()).contains("no answer");
      assertThat(browser.texts("#trouble a"))
          .containsExactly(node(1).getAuthority(), node(2).getAuthority());
      browser.find(".brand").click();
      browser.awaitText("#promise", "not known");
      browser.awaitText("#nodes tbody tr", "not known");
      browser.awaitCount("#shards .good", 0);
      browser.driver().navigate().back();
      browser.find("#trouble a[href$='" + STAR + "']").click();
      browser.awaitText("#health", "degraded");
    } finally {
      cluster.resume(0);
    }
    assertThat(browser.driver().getCurrentUrl()).isEqualTo(node(1) + "/#object/" + STAR);
  }

  @Test
  @Order(16)
  void nothingIsClaimedWithoutAMajorityOrWithoutTheNode() throws Exception {
    open("");
    browser.awaitText("#figures", "Backlog\n0");
    browser.awaitText("#promise", "Promise kept");
    cluster.kill(1);
    cluster.kill(2);
    browser.awaitText("#health", "no majority");
    browser.awaitText("#figures", "Backlog\nnot known");
    browser.awaitText("#figures", "Last saved\nat least " + (LAST + 1));
    browser.awaitText("#promise", "Promise not known");
    cluster.kill(0);
    browser.awaitText("#health", "no answer");
    browser.awaitText("#trouble", "No answer from this node");
  }

  private static void open(String view) {
    browser.open(proxy.url() + view, DESKTOP);
  }

  private static URI node(int id) {
    return cluster.local().urls().get(id);
  }

  private static Upload upload(int id, double mjd, String rows) {
    return new Upload(
        id, mjd, "r", Upload.CSV, ("ra,dec,flux,fluxErr,flags\n" + rows).getBytes(UTF_8));
  }

  private static void save(Upload upload) throws InterruptedException {
    assertThat(client.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
  }
}
