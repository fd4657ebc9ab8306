package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.function.IOConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import skytile.cli.CommandRun;
import skytile.node.TestCluster;
import skytile.serve.http.RawClient;
import skytile.sky.Healpix;

/** The page in Chromium, on a survey with its own columns and with withdrawals. */
@Timeout(300)
class WebPageQueriesTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String LONG = "9007199254740993";
  private static final String HOSTS = "ra,dec,z\n10,10.001,0.0375\n";
  private static final long STAR = Healpix.index(29, 150, 2);
  private static final long GHOST = Healpix.index(29, 150, 2.01);

  @TempDir static Path folder;
  private static Browser browser;
  private static TestCluster cluster;
  private static PrefixProxy proxy;

  @BeforeAll
  static void start() throws Exception {
    browser = Browser.start();
    cluster = TestCluster.start(folder.resolve("cluster"), 1);
    proxy = new PrefixProxy(cluster.local().urls().getFirst());
    SmallSurvey.save(cluster, 1);
    order("columns?add=reliability:float:history,ssObjectId:long,constructor:boolean");
    save(2, "150,2,2000,50,0.25," + LONG + ",true");
    save(3, "150,2,99000,50,0.5,,\n150,2.01,99000,50,0.5,,");
    order("withdrawals/3?reason=" + URLEncoder.encode(MARKUP, UTF_8));
    save(4, "10,10,500,50,0.75,7,false");
    RawClient.send(SmallSurvey.port(cluster, 0), "GET /v1/alerts?from=4&until=4", new byte[0]);
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = browser;
        var _ = cluster;
        var _ = proxy) {}
  }

  @Test
  void theFormAsksForObjectsAndPagesThroughThem() {
    open("#objects");
    browser.awaitText("#query-note", "the first 100 objects, as of exposure 4");
    browser.awaitText("#query-columns", "meanFlux_y, reliability, ssObjectId");
    List<String> first = browser.texts("#answers tbody a");
    browser.find("#query-links [rel=next]").sendKeys(Keys.ENTER);
    browser.awaitText("#query-note", "the next 100 objects");
    assertThat(browser.texts("#answers tbody a")).hasSize(100).doesNotContainAnyElementsOf(first);
    assertThat(browser.texts("#query-links :focus")).singleElement().asString().contains("page");
    browser.find("#query-links [rel=prev]").sendKeys(Keys.ENTER);
    browser.awaitText("#query-note", "the first 100 objects");
    assertThat(browser.texts("#answers tbody a")).isEqualTo(first);
    assertThat(browser.texts("#query-links :focus")).containsExactly("Next page ›");

    browser.type("[name=where]", "ssobjectid > 0");
    browser.awaitCount("#answers tbody tr", 2);
    browser.type("[name=orderBy]", "reliability");
    browser.awaitText("#answers tbody tr", LONG);
    browser.awaitText("#answers thead", "reliability ssObjectId");
    browser.type("[name=orderBy]", "reliability DESC");
    browser.awaitText("#answers tbody tr", "0.75");
    browser.type("[name=near]", "10:00:00 +02:00:00");
    browser.awaitText("#query-note", "1 object,");
    browser.open(browser.driver().getCurrentUrl(), 320);
    browser.awaitText("#answers tbody a", "" + STAR);
    assertThat(browser.run("return document.documentElement.scrollWidth <= 320")).isEqualTo(true);
    assertThat(browser.complaints()).isEmpty();

    browser.type("[name=where]", MARKUP);
    browser.awaitText("#failure", "onerror");
    assertThat(browser.texts("#failure img, #answers tr")).isEmpty();
    assertThat(browser.complaints()).singleElement().asString().contains("400");
  }

  @Test
  void bothConditionsKnowTheCatalogsAndAlertsShowTheirRows() throws IOException {
    Path table = Files.writeString(folder.resolve("hosts.csv"), HOSTS);
    CommandRun.succeeding(cluster.local().dir(), "catalog", "add", "hosts", table);
    open("#night");
    browser.awaitText("#feed-catalogs", "hosts has ra, dec, z.");
    browser.type("#where", "near(hosts, 5) AND hosts.z < 0.1");
    browser.awaitText("#feed thead", "hosts.separationArcsec hosts.z");
    browser.awaitText("#feed tbody", "3.6 0.0375");
    open("#objects?where=near(hosts,5)");
    browser.awaitText("#query-note", "1 object,");
    browser.awaitText("#query-catalogs", "hosts has");
    assertThat(browser.complaints()).isEmpty();
  }

  @Test
  void aLightCurveHasTheDeclaredColumnsAndMarksWithdrawnPoints() {
    open("#object/" + STAR);
    browser.awaitText("#object-withdrawn", "Exposure 3 is withdrawn: " + MARKUP);
    browser.awaitCount("#curve .withdrawn", 1);
    browser.awaitCount("#curve circle", 2);
    browser.awaitText("#summary", "2\nand 0 upper limits; 1 withdrawn");
    browser.awaitText("#points .withdrawn", "99,000");
    browser.awaitText("#points .chosen", "0.25 " + LONG + " true");
    browser.awaitText("#points tbody tr:last-child", "– – –");
    browser.awaitText("#scores", "reliability 0.25\nssObjectId " + LONG + "\nconstructor true");

    open("#near/150 2");
    browser.awaitText("#found tbody tr:last-child", "0\nand 1 withdrawn");
    browser.find("#found tbody tr:last-child a").click();
    browser.awaitText("#object-title", "" + GHOST);
    browser.awaitText("#summary", "0\nand 0 upper limits; 1 withdrawn");
    open("#objects?where=nDetections=0");
    browser.awaitText("#answers tbody a", "" + GHOST);
    assertThat(browser.complaints()).isEmpty();
  }

  @Test
  void theNightHasTheDeclaredColumnsAndNoticesAWithdrawal() throws IOException {
    open("#night");
    browser.awaitText("#feed thead", "reliability ssObjectId constructor");
    browser.awaitText("#feed tbody tr", "0.75 7 false");
    browser.awaitCount("#feed tr.withdrawn", 2);
    browser.awaitText("#night-withdrawn", "Exposure 3 is withdrawn: " + MARKUP);
    browser.awaitCount("#exposures .withdrawn", 1);
    order("withdrawals/4?chips=0&reason=dew");
    browser.awaitText("#night-withdrawn", "Exposure 4 is withdrawn in chip 0: dew");
    assertThat(browser.complaints()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {390, 768, 1024, 1366, 1440, 1920})
  void idsStayOnOneLineAndWhatAQuestionNamesIsInSight(int width) {
    Map<String, String> tables =
        Map.of(
            "#night", "#feed",
            "#night?where=reliability>0", "#feed",
            "#objects?where=reliability>0&orderBy=meanFlux_r/3%2BlastMjd%2Bra", "#answers",
            "#near/150 2", "#found");
    tables.forEach(
        (address, table) -> {
          browser.open(proxy.url() + address, width, 768);
          browser.find(table + " tbody a");
          String shape =
              """
              const links = [...document.querySelectorAll(arguments[0] + ' tbody td:first-child a')];
              return document.documentElement.scrollWidth <= innerWidth && links.every(link =>
                link.getBoundingClientRect().height < 24 && link.closest('tr').offsetHeight < 64)\
              """;
          assertThat(browser.run(shape, table)).as(address).isEqualTo(true);
          assertThat(browser.texts(table + " td:not(:first-child)"))
              .noneMatch(cell -> cell.matches(".*\\.\\d{6,}.*"));
          if (address.contains("reliability")) {
            String shown =
                "return [...document.querySelectorAll(arguments[0] + ' th')]"
                    + ".some(th => th.textContent == 'reliability' && th.offsetWidth > 0)";
            assertThat(browser.run(shown, table)).as(address).isEqualTo(true);
          }
        });
    browser.open(proxy.url() + "#night?where=reliabilty>0", width, 600);
    browser.awaitText("#feed-error", "Did you mean reliability");
    browser.awaitTrue(
        "return document.getElementById('feed-error').getBoundingClientRect().bottom <="
            + " innerHeight");
    assertThat(browser.complaints()).singleElement().asString().contains("400");
  }

  @ParameterizedTest
  @ValueSource(ints = {390, 1024, 1366, 1440})
  void noTableIsCutByItsPanel(int width) throws IOException {
    Path table = Files.writeString(folder.resolve("hosts.csv"), HOSTS);
    CommandRun.succeeding(cluster.local().dir(), "catalog", "add", "hosts", table);
    Map.of(
            "#night",
            "#feed",
            "#night?where=near(hosts,5) AND hosts.z<1",
            "#feed",
            "#object/" + STAR,
            "#points")
        .forEach(
            (address, id) -> {
              browser.open("about:blank", width);
              browser.open(proxy.url() + address, width, 768);
              browser.find(id + " tbody a");
              browser.awaitTrue(
                  "const panel = document.querySelector('%s').parentElement;".formatted(id)
                      + " return panel.scrollWidth <= panel.clientWidth + 1");
              browser.awaitText(id + " thead", "Mag");
            });
  }

  @Test
  void onAPhoneTheNextPageStaysUnderTheFingerAndALightCurveHasTwoTimes() {
    String place =
        "const box = document.querySelector('[rel=next]').getBoundingClientRect();"
            + " return [box.x, box.y]";
    browser.open(proxy.url() + "#objects", 390);
    browser.awaitText("#query-note", "the first 100 objects");
    Object first = browser.run(place);
    browser.find("#query-links [rel=next]").click();
    browser.awaitText("#query-note", "the next 100 objects");
    assertThat(browser.run(place)).isEqualTo(first);

    for (int days = 1; days < 10; days++) {
      String span = "?from=61400.1&until=%s.9".formatted(61400 + days);
      browser.open("about:blank", 390);
      browser.open(proxy.url() + "#object/" + STAR + span, 390);
      browser.find("#curve .axis");
      assertThat(browser.texts("#curve text"))
          .as(span)
          .filteredOn(it -> it.matches("614\\d\\d(\\.\\d+)?"))
          .hasSizeGreaterThan(1);
    }
  }

  /** Each view is open as an order is given, and no exposure follows any of them. */
  @Test
  void everyViewMarksAWithdrawalAsItIsGiven() throws Exception {
    try (TestCluster own = TestCluster.start(folder.resolve("orders"), 1);
        PrefixProxy front = new PrefixProxy(own.local().urls().getFirst())) {
      String page = front.url();
      for (int id = 1; id <= 6; id++) {
        send(
            own,
            "PUT /v1/exposures/%s?band=r&mjd=%s".formatted(id, 61400.25 + id),
            "ra,dec,flux,fluxErr,chip\n150,2,%s000,50,130\n151,2,900,50,2\n".formatted(id),
            own.local().ingestToken());
      }
      RawClient.send(SmallSurvey.port(own, 0), "GET /v1/alerts?from=6&until=6", new byte[0]);
      IOConsumer<String> withdraw =
          what ->
              send(
                  own,
                  "POST /v1/admin/withdrawals/" + what + "reason=dew",
                  "",
                  own.local().adminToken());

      browser.open(page + "#night?span=recent", 1400);
      browser.awaitCount("#feed tbody tr", 12);
      browser.find("#pause").click();
      withdraw.accept("6?chips=7,8,100-130&");
      browser.awaitText("#night-withdrawn", "in chips 7, 8, 100-130: dew");
      browser.awaitText("#feed tr.withdrawn", STAR + "\nwithdrawn");
      assertThat(browser.texts("#feed tr.withdrawn")).hasSize(1);

      browser.open(page + "#object/" + STAR, 1400);
      browser.awaitText("#summary", "1 withdrawn");
      browser.find("#points .chosen a").click();
      assertThat(browser.texts("#alert-title .withdrawn-mark")).isEmpty();
      withdraw.accept("5?");
      browser.awaitText("#alert-title", "withdrawn");
      browser.awaitText("#object-withdrawn", "Exposure 5 is withdrawn: dew");
      browser.awaitCount("#curve .withdrawn", 2);

      browser.open(page + "#near/150 2", 1400);
      browser.awaitText("#found", "and 2 withdrawn\n2026-12-26\n2026-12-29");
      withdraw.accept("1?");
      browser.awaitText("#found", "and 3 withdrawn\n2026-12-27\n2026-12-29");

      browser.open(page + "#objects", 1400);
      browser.awaitCount("#query-withdrawn li", 3);
      withdraw.accept("2?");
      browser.awaitText("#query-orders", "Exposure 2 is withdrawn");

      String candidate =
          "{'objectId': '%s', 'alertId': '%s', 'ra': 150, 'dec': 2, 'mjd': 61404.25, 'outburst': 0.7}"
              .formatted(STAR, (4L << 28) + (130 << 20));
      String ranking = "{'asOf': 6, 'searchedNights': 7, 'candidates': [" + candidate + "]}";
      front.edit("/v1/outbursts", _ -> ranking.replace('\'', '"'));
      browser.open(page + "#outbursts", 1400);
      browser.awaitText("#candidates", "" + STAR);
      withdraw.accept("3?");
      withdraw.accept("4?");
      browser.awaitText("#candidates tr.withdrawn", "and 6 withdrawn");
      browser.open(page + "#object/" + STAR, 1400);
      browser.awaitText("#summary", "First night\n–\nLast night\n–\nLatest scores\n–");
      assertThat(browser.complaints()).isEmpty();
      browser.open("about:blank", 1400);
    }
  }

  @Test
  void aRestoreTakesALostWithdrawalOffThePageAndDownloadsAreSaidToLackANewOne() throws Exception {
    Path backup = folder.resolve("backup");
    try (TestCluster own = TestCluster.start(folder.resolve("restored"), 1);
        PrefixProxy front = new PrefixProxy(own.local().urls().getFirst())) {
      Path dir = own.local().dir();
      IOConsumer<Integer> observe =
          id ->
              send(
                  own,
                  "PUT /v1/exposures/%s?band=r&mjd=%s".formatted(id, 61400.25 + id),
                  "ra,dec,flux,fluxErr\n150,2,1000,50\n",
                  own.local().ingestToken());
      observe.accept(1);
      observe.accept(2);
      CommandRun.succeeding(dir, "backup", backup);
      RawClient.send(SmallSurvey.port(own, 0), "GET /v1/alerts?from=2&until=2", new byte[0]);
      browser.open(front.url() + "#object/" + STAR, 1400);
      browser.awaitCount("#curve circle", 2);
      CommandRun.succeeding(dir, "withdraw", 1, "--reason=dew");
      browser.awaitCount("#curve .withdrawn", 1);
      browser.awaitText("#object-orders", "do not show the withdrawal of exposure 1");

      own.wipe(0);
      CommandRun.succeeding(dir, "restore", backup, "--reopen");
      own.local().start();
      browser.awaitCount("#curve circle", 2);
      CommandRun.succeeding(dir, "withdraw", 1, "--reason=frost");
      browser.awaitText("#object-withdrawn", "Exposure 1 is withdrawn: frost");

      observe.accept(3);
      browser.awaitCount("#object-orders[hidden]", 1);
      browser.awaitCount("#curve .withdrawn", 1);
      browser.open("about:blank", 1400);
      var _ = browser.complaints(); // of the requests while the node was away
    }
  }

  private static void open(String address) {
    browser.open(proxy.url() + address, 1400);
  }

  private static void save(int id, String rows) throws IOException {
    send(
        cluster,
        "PUT /v1/exposures/%s?band=r&mjd=%s".formatted(id, 61409 + id / 64.0),
        "ra,dec,flux,fluxErr,reliability,ssObjectId,constructor\n" + rows + "\n",
        cluster.local().ingestToken());
  }

  private static void order(String target) throws IOException {
    send(cluster, "POST /v1/admin/" + target, "", cluster.local().adminToken());
  }

  private static void send(TestCluster to, String request, String body, String token)
      throws IOException {
    RawClient.Answer answer =
        RawClient.send(
            SmallSurvey.port(to, 0),
            request,
            body.getBytes(UTF_8),
            "Content-Type: text/csv",
            "Authorization: Bearer " + token);
    assertThat(answer.status()).as(answer.text()).isIn(200, 201);
  }
}
