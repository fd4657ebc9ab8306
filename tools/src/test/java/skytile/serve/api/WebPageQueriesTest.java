package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import skytile.node.TestCluster;
import skytile.serve.http.RawClient;
import skytile.sky.Healpix;

/** The page in Chromium, on a survey with its own columns and with withdrawals. */
@Timeout(300)
class WebPageQueriesTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String LONG = "9007199254740993";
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
    browser.find("#query-links a:last-child").click();
    browser.awaitText("#query-note", "the next 100 objects");
    assertThat(browser.texts("#answers tbody a")).hasSize(100).doesNotContainAnyElementsOf(first);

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
    browser.awaitText("#night-withdrawn", "Exposure 3 is withdrawn: " + MARKUP);
    browser.awaitCount("#exposures .withdrawn", 1);
    order("withdrawals/4?chips=0&reason=dew");
    browser.awaitText("#night-withdrawn", "Exposure 4 is withdrawn in chip 0: dew");
    assertThat(browser.complaints()).isEmpty();
  }

  private static void open(String address) {
    browser.open(proxy.url() + address, 1400);
  }

  private static void save(int id, String rows) throws IOException {
    send(
        "PUT /v1/exposures/%s?band=r&mjd=%s".formatted(id, 61409 + id / 64.0),
        "ra,dec,flux,fluxErr,reliability,ssObjectId,constructor\n" + rows + "\n",
        cluster.local().ingestToken());
  }

  private static void order(String target) throws IOException {
    send("POST /v1/admin/" + target, "", cluster.local().adminToken());
  }

  private static void send(String request, String body, String token) throws IOException {
    RawClient.Answer answer =
        RawClient.send(
            SmallSurvey.port(cluster, 0),
            request,
            body.getBytes(UTF_8),
            "Content-Type: text/csv",
            "Authorization: Bearer " + token);
    assertThat(answer.status()).as(answer.text()).isIn(200, 201);
  }
}
