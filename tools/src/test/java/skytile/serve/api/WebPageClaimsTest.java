package skytile.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import skytile.alert.Nights;
import skytile.client.Client;
import skytile.client.Outcome;
import skytile.client.Upload;
import skytile.exposure.Ids;
import skytile.node.TestCluster;
import skytile.node.TestMirror;
import skytile.save.access.Lapse;
import skytile.sky.Healpix;

/**
 * The page, in Chromium, says no more than it knows. The tests share one node, so each saves later
 * nights than those before it, and has a star of its own.
 */
@Timeout(300)
class WebPageClaimsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Map<String, String> SETTINGS = Map.of("shards", "4");
  private static final String WAIT = "\"waitSeconds\":[^,}]+";

  @TempDir static Path folder;
  private static Browser browser;
  private static TestCluster cluster;
  private static Client client;
  private static PrefixProxy proxy;
  private static long lastId;
  private static int lastMjd = 61_500;

  @BeforeAll
  static void start() throws Exception {
    browser = Browser.start();
    cluster = TestCluster.start(folder.resolve("cluster"), 1, SETTINGS);
    client = cluster.client();
    proxy = new PrefixProxy(urlOf(cluster));
    save(client, 0, ++lastId, 61_411.25, "1,1,100,10\n");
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
  void aMirrorThatIsBehindGivesNoVerdictAndNoBacklog() throws Exception {
    saveNight("1,1,100,10\n");
    try (TestMirror mirror = new TestMirror(folder.resolve("mirror"))) {
      mirror.start(List.of(urlOf(cluster)));
      mirror.awaitReady();
      proxy.turnTo(mirror.url());
      open("");
      browser.awaitText("#promise", "Promise kept");
      proxy.edit(
          "/v1/status",
          json ->
              json.replace("\"reachable\":true", "\"reachable\":false")
                  .replace("\"waitingFor\":\"\"", "\"waitingFor\":\"this mirror is catching up\""));
      browser.awaitText("#promise", "Promise not known");
      browser.awaitText("#figures", "Backlog\nnot known");
      browser.awaitText("#figures", "Last saved\nat least " + lastId);
      browser.awaitText("#trouble", "this mirror is catching up");
      assertThat((String) browser.run("return performance.getEntries().map(it => it.name).join()"))
          .as("a mirror that is behind refuses a range that ends after all that it has")
          .contains("fromMjd")
          .doesNotContain("untilMjd");
    }
  }

  @Test
  void aWaitThatComesAfterItsExposureIsShown() throws Exception {
    saveNight("1,1,100,10\n");
    proxy.edit("/v1/exposures", json -> json.replaceAll(WAIT, "\"waitSeconds\":null"));
    open("");
    browser.awaitText("#promise", "No wait is recorded here");
    proxy.edit("/v1/exposures", json -> json.replaceAll(WAIT, "\"waitSeconds\":181"));
    browser.awaitText("#promise.bad", "Promise broken");
  }

  @Test
  void aVerdictLapsesWhileNewExposuresCannotBeRead() throws Exception {
    saveNight("1,1,100,10\n");
    open("");
    browser.awaitText("#promise", "Promise kept");
    proxy.edit("/v1/exposures", _ -> "cut short");
    saveNight("1,1,100,10\n");
    browser.awaitText("#promise", "Promise not known");
    proxy.reset();
    browser.awaitText("#promise", "Promise kept");
  }

  @Test
  void anOpenObjectFollowsItsField() throws Exception {
    saveNight("20,0,1000,10\n");
    open("#object/" + starAt(20));
    browser.awaitCount("#curve circle", 1);
    saveNight("20,0,2000,10\n");
    browser.awaitCount("#curve circle", 2);
    browser.awaitText("#alert-title", "" + Ids.alertId(lastId, 0));
    browser.awaitText("#object-title", "up to exposure " + lastId);
  }

  @Test
  void theAlertInTheAddressIsShownOrSaidToBeUnknown() throws Exception {
    saveNight("30,0,1000,10\n");
    String frozen = client.json("/v1/status").toString();
    proxy.edit("/v1/status", _ -> frozen);
    open("#object/" + starAt(30));
    browser.awaitCount("#curve circle", 1);
    saveNight("30,0,2000,10\n");
    browser.run("location.hash += '?alert=' + arguments[0]", "" + Ids.alertId(lastId, 0));
    browser.awaitText("#alert-title", "" + Ids.alertId(lastId, 0));

    browser.run("location.hash = arguments[0]", "#object/" + starAt(30) + "?alert=12345");
    browser.awaitText("#alert-title", "no alert 12345");
    browser.awaitCount("#scores tbody tr", 0);
  }

  @Test
  void aPastNightDoesNotTakeTonightsLateness() throws Exception {
    saveNight("1,1,100,10\n");
    saveNight("1,1,100,10\n");
    for (long published : List.of(lastId, lastId - 1)) {
      editStatus("'oldestWaitSeconds': 75, 'lastPublished': " + published);
      open("");
      browser.awaitText("#promise.bad", "An exposure has waited 75.0 s");
      browser.find("#earlier").click();
      browser.awaitText("#promise.good", "Promise kept\nNo wait was over 60 s");
    }
  }

  @Test
  void theLastExposuresReachBackOverAGapInTheirIds() throws Exception {
    saveNight("1,1,100,10\n");
    int before = client.json("/v1/exposures").get("exposures").size();
    open("#night?span=recent");
    browser.awaitCount("#waits circle", before);
    save(client, lastId, lastId + 5000, ++lastMjd, "1,1,100,10\n");
    save(client, lastId + 5000, lastId + 900_000, ++lastMjd, "1,1,100,10\n");
    lastId += 900_000;
    browser.awaitCount("#waits circle", before + 2);
    open("#night?span=recent");
    browser.awaitCount("#waits circle", before + 2);
  }

  /** The register here is the script's, since a node would take minutes to save so many. */
  @Test
  void theLastExposuresOfAnyRegisterTakeFewRequests() {
    open("");
    String script =
        """
        return import('./web/exposures.js').then(async ({lastExposures}) => {
          const random = d3.randomLcg(1);
          const wrong = [];
          for (let round = 0; round < 40; round++) {
            let id = 0;
            const step = () => random() < 0.001 ? Math.ceil(10 ** (9 * random())) : 1;
            const ids = d3.range(Math.ceil(20000 * random() ** 2)).map(() => id += step());
            let requests = 0;
            const page = ({from, limit}) => {
              requests++;
              const rest = ids.filter(it => it >= from);
              const exposures = rest.slice(0, limit).map(exposureId => ({exposureId}));
              return {exposures, next: rest[limit] ?? null};
            };
            const got = (await lastExposures(2000, id, page)).map(it => it.exposureId);
            if (`${got}` !== `${ids.slice(-2000)}` || requests > 70) wrong.push(round);
          }
          return wrong;
        })\
        """;
    assertThat((List<?>) browser.run(script)).isEmpty();
  }

  @Test
  void aBackDatedExposureDoesNotMakeItsNightTheLatest() throws Exception {
    saveNight("1,1,100,10\n");
    saveNight("1,1,100,10\n");
    long latest = lastId;
    save(client, lastId, ++lastId, 60_000, "1,1,100,10\n");
    open("");
    browser.awaitText("#figures", "published: " + lastId);
    browser.awaitCount("#exposures [data-key='" + latest + "']", 1);
    browser.find("nav [href='#outbursts']").click();
    double mjd = client.json("/v1/exposures/" + latest, "mjd").required("mjd").asDouble();
    LocalDate night = LocalDate.of(1858, 11, 17).plusDays(Nights.of(mjd));
    browser.awaitText("#outbursts-note", "exposure " + lastId + " and the night of " + night);
  }

  @Test
  void anObjectIsSummedUpByItsPrimaryAlerts() throws Exception {
    saveNight("40,0,-100,50\n40,0,100000,50\n");
    saveNight("40,0,10000,50\n40,0,-100,50\n");
    open("#object/" + starAt(40));
    browser.awaitText("#summary", "r 21.40");
    browser.awaitText("#summary", "r 18.90");
    browser.awaitText("#alert-title", "" + Ids.alertId(lastId, 0));
    open("#near/40 0");
    browser.awaitText("#found tbody", "r 21.40");
  }

  @Test
  void labelsAreObeyedAndDecimalCommasRefused() {
    open("");
    assertThat(
            List.of(
                "Dec = 55.5, RA = 82.5",
                "δ=+55:30:00 α=05:30:00",
                "(Dec, RA) = (55.5, 82.5)",
                "DEJ2000 55.5 RAJ2000 5h30m",
                "Dec 55 30 RA 82.5",
                "RA 5 30 00 Dec 55.5",
                "Dec: 55.5; 82.5",
                "82.5 Dec 55.5"))
        .allSatisfy(text -> assertThat(browser.parsed(text)).isEqualTo("82.500000° +55.500000°"));
    assertThat(browser.parsed("RA=12:21:36 Dec=55")).isEqualTo("185.400000° +55.000000°");
    assertThat(
            List.of(
                "83,63 22,01",
                "83,63 22",
                "12 22,01",
                "12:21:34,21 +55:34:28,1",
                "RA = 83,63 Dec = 22,01",
                "Dec = 85, Dec = 55",
                "RA = 85, RA = 55",
                "55 RA 85",
                "Dec = 185, RA = 55",
                "12:21:34 55"))
        .allSatisfy(text -> assertThat(browser.parsed(text)).contains("neither an id nor"));
  }

  /** The new survey's last exposure has the same id, so its status is the same too. */
  @Test
  void anotherClusterAtTheSameAddressReplacesAllThatWasShown() throws Exception {
    saveNight("1,1,100,10\n");
    try (TestCluster other = TestCluster.start(folder.resolve("other"), 1, SETTINGS);
        Client telescope = other.client()) {
      open("");
      browser.awaitCount("#feed tbody tr", 1);
      save(telescope, 0, lastId, lastMjd, "2,2,100,10\n3,3,100,10\n");
      proxy.turnTo(urlOf(other));
      browser.awaitCount("#feed tbody tr", 2);
      browser.awaitText("#figures", "Alerts\n2");
    }
  }

  @Test
  void aHiddenTabWarnsInItsTitle() {
    open("");
    browser.awaitText("#health", "healthy");
    browser.run("Object.defineProperty(document, 'hidden', {value: true})");
    editStatus("'problems': ['Alerts cannot be had.']");
    browser.awaitTrue("return document.title.includes('in trouble')");
    proxy.cut();
    browser.awaitTrue("return document.title.includes('no answer')");
  }

  @Test
  void failuresAreToldInPlainWords() {
    editStatus("'error': 'no leader: java.util.concurrent.TimeoutException'");
    open("");
    browser.awaitText("#trouble", "no leader: timeout.");
    proxy.reset();
    browser.run(
        "AbortSignal.timeout = () => AbortSignal.abort(new DOMException('', 'TimeoutError'))");
    browser.type("#search-text", "123");
    browser.awaitText("#failure", "This node did not answer in time");
  }

  @Test
  void aNodeThatWasAwayIsNotOffered() {
    String node = "{'id': %s, 'address': '%s', 'voter': true, 'reachable': %s}";
    editStatus(
        "'nodes': [%s, %s]"
            .formatted(
                node.formatted(1, "away.invalid:1", false),
                node.formatted(2, "up.invalid:1", true)));
    open("");
    browser.awaitText("#health", "degraded");
    proxy.cut();
    browser.awaitText("#trouble", "No answer");
    assertThat(browser.texts("#trouble a")).containsExactly("up.invalid:1");
  }

  @Test
  void aDateMeansOneNightInEveryZoneAndABadOneHasNoVerdict() {
    browser
        .driver()
        .executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "Europe/Berlin"));
    open("#night?date=2027-1-5");
    browser.awaitText("#night-title", "Night of 2027-01-05");
    for (String bad : List.of("2027-02-30", "5.1.2027", "9999-01-01")) {
      browser.run("location.hash = '#night?date=2027-01-05'");
      browser.awaitText("#promise", "Promise kept");
      browser.run("location.hash = '#night?date=' + arguments[0]", bad);
      browser.awaitText("#failure", "“" + bad + "” is not a date");
      browser.awaitText("#promise", "Promise not known");
      browser.awaitCount("#exposures tbody tr", 0);
    }
  }

  @Test
  void zoomingOutStopsAtTheTimesThatAnExposureMayHave() throws Exception {
    saveNight("50,0,1000,10\n");
    open("#object/" + starAt(50) + "?from=-1e12&until=1e12");
    browser.awaitCount("#curve circle", 1);
    browser.find("#zoom [value=out]").click();
    browser.awaitTrue("return location.hash.endsWith('from=15000.00000&until=100000.00000')");
    browser.awaitCount("#failure[hidden]", 1);
  }

  @Test
  void theFocusStaysClearOfATablesHead() throws Exception {
    StringBuilder rows = new StringBuilder();
    for (int star = 0; star < 30; star++) {
      rows.append(60 + star).append(",5,100,10\n");
    }
    saveNight(rows.toString());
    open("");
    browser.awaitCount("#feed tbody tr", 30);
    browser.run("document.querySelector('#feed tbody tr:last-child a').focus()");
    String isCovered =
        """
        const box = document.activeElement.getBoundingClientRect();
        return document.elementFromPoint(box.left + 2, box.top + 2) !== document.activeElement\
        """;
    for (int row = 29; row > 0; row--) {
      browser.driver().switchTo().activeElement().sendKeys(Keys.UP);
      assertThat(focusedRow()).isEqualTo(row);
      assertThat(browser.run(isCovered)).as("row %s", row).isEqualTo(false);
    }
  }

  @Test
  void tabLeavesATableAndTheArrowsMoveInIt() throws Exception {
    saveNight("70,9,100,10\n71,9,100,10\n72,9,100,10\n73,9,100,10\n");
    open("");
    browser.awaitCount("#feed tbody tr", 4);
    browser.find("#pause").sendKeys(Keys.TAB);
    press(Keys.DOWN);
    assertThat(focusedRow()).isEqualTo(2);
    browser.awaitText("#feed-note", "4 that pass, in exposure " + lastId + "; paused");
    press(Keys.TAB);
    assertThat(focusedRow()).isZero();

    browser.run("document.querySelector('#feed tbody tr:nth-child(3) a').focus()");
    press(Keys.chord(Keys.SHIFT, Keys.TAB));
    assertThat(browser.run("return document.activeElement.id")).isEqualTo("pause");
  }

  @Test
  void aRankingThatIsPausedStillSaysThatItIsPartial() throws Exception {
    saveNight("80,0,1000,10\n");
    String candidate =
        "{'objectId': '%s', 'alertId': '1', 'ra': 80, 'dec': 0, 'mjd': %s, 'outburst': 0.7}"
            .formatted(starAt(80), lastMjd);
    IntFunction<String> searched =
        nights ->
            "{'asOf': %s, 'searchedNights': %s, 'candidates': [%s]}"
                .formatted(lastId, nights, candidate)
                .replace('\'', '"');
    proxy.edit("/v1/outbursts", _ -> searched.apply(2));
    open("#outbursts");
    browser.awaitText("#outbursts-note", "searched 2 of 7");
    browser.find("#outbursts select").sendKeys(Keys.TAB);
    browser.awaitText("#outbursts-note", "paused");
    proxy.edit("/v1/outbursts", _ -> searched.apply(7));
    browser.awaitText("#outbursts-note", "so far; searched 2 of 7 nights; paused");

    press(Keys.chord(Keys.SHIFT, Keys.TAB));
    browser.awaitText("#outbursts-note", "1 candidate in 7 nights");
  }

  @Test
  void aNodeThatIsNotReadySaysWhyInItsRow() {
    String why = "its disk is nearly full, so it takes no uploads";
    editStatus(
        "'nodes': [{'id': 0, 'address': 'a.invalid:1', 'voter': true, 'shards': 4,"
            + " 'reachable': false, 'connected': true, 'waitingFor': '%s'}]".formatted(why));
    browser.open(proxy.url(), 320);
    browser.awaitText("#nodes tbody", "not ready\n" + why);
    browser.awaitTrue(
        "const box = document.querySelector('#nodes').parentElement;"
            + " return box.scrollWidth <= box.clientWidth + 1");
  }

  @Test
  void aMistypedFilterIsRefusedOnAnEmptyNightToo() {
    open("#night?date=2020-01-01&where=flux>5");
    browser.awaitText("#promise", "No exposures");
    browser.awaitTrue("return performance.getEntries().some(it => it.name.includes('follow='))");
    browser.awaitCount("#feed-error[hidden]", 1);
    browser.type("#where", "flxu > 5");
    browser.awaitText("#feed-error", "flxu");
  }

  @Test
  void eachViewHasATitleOfItsOwn() {
    Map.of(
            "#night?date=2027-01-05",
            "Night of 2027-01-05",
            "#outbursts",
            "Slow outbursts",
            "#near/15 2",
            "01:00:00.000 +02:00:00.00",
            "#object/" + Healpix.index(29, 1, 1),
            "Object " + Healpix.index(29, 1, 1))
        .forEach(
            (view, title) -> {
              open(view);
              browser.awaitTrue("return document.title === '%s · skytile'".formatted(title));
            });
  }

  @Test
  void aMirrorThatIsOutOfTouchShowsWhatItHolds() throws Exception {
    saveNight("90,0,1000,10\n");
    try (TestMirror mirror = new TestMirror(folder.resolve("alone"))) {
      mirror.start(List.of(urlOf(cluster)));
      mirror.awaitReady();
      mirror.start(List.of());
      mirror.awaitListening(PATIENCE);
      proxy.turnTo(mirror.url());
      proxy.edit("/v1/exposures", json -> json.replaceAll(WAIT, "\"waitSeconds\":181"));
      open("");
      browser.awaitText("#health", "out of touch");
      browser.awaitText("#promise.bad", "Promise broken");
      browser.awaitCount("#exposures [data-key='" + lastId + "']", 1);
      browser.find("#feed a").click();
      browser.awaitCount("#curve circle", 1);
      browser.find("nav [href='#outbursts']").click();
      browser.awaitText("#outbursts-note", "in 7 nights, up to exposure " + lastId);
      browser.awaitCount("#failure[hidden]", 1);
    }
  }

  /** The proxy adds the lapse, since a true one would take the test a minute. */
  @Test
  void aMirrorClaimsNoPromiseForExposuresThatItMayHaveHadLate() throws Exception {
    saveNight("1,1,100,10\n");
    saveNight("1,1,100,10\n");
    try (TestMirror mirror = new TestMirror(folder.resolve("late"))) {
      mirror.start(List.of(urlOf(cluster)));
      mirror.awaitReady();
      proxy.turnTo(mirror.url());
      Lapse lapse = new Lapse(lastId - 1, lastId, 80);
      editStatus("'lapses': [" + new ObjectMapper().writeValueAsString(lapse) + "]");
      open("");
      browser.awaitText("#promise", "not known\n1 exposure may have taken up to 80.0 s");
      browser.find("#earlier").click();
      browser.awaitText("#promise.good", "Promise kept by the cluster");
    }
  }

  @Test
  void theListFromBeforeAnOutageGivesNoVerdictAsItEnds() throws Exception {
    saveNight("1,1,100,10\n");
    open("");
    browser.awaitText("#promise", "Promise kept");
    editStatus("'error': 'no leader', 'lastSaved': %s, 'lastPublished': %<s".formatted(lastId));
    browser.awaitText("#promise", "Promise not known");
    browser.run(
        """
        const box = document.querySelector('#promise');
        window.said = [];
        new MutationObserver(() => said.push(box.textContent))
            .observe(box, {subtree: true, childList: true, characterData: true})\
        """);
    saveNight("1,1,100,10\n");
    proxy.edit("/v1/exposures", json -> json.replaceAll(WAIT, "\"waitSeconds\":80"));
    proxy.edit("/v1/status", json -> json);
    browser.awaitText("#promise", "Promise broken");
    assertThat((String) browser.run("return said.join()"))
        .contains("broken")
        .doesNotContain("kept");
  }

  private static void press(CharSequence key) {
    browser.driver().switchTo().activeElement().sendKeys(key);
  }

  /** Counted from 1, and 0 outside the feed. */
  private static long focusedRow() {
    return (Long) browser.run("return document.activeElement.closest('#feed tr')?.rowIndex ?? 0");
  }

  /** Of two fields with one name, the page reads the later. */
  private static void editStatus(String fields) {
    proxy.edit(
        "/v1/status", json -> json.replaceFirst("}$", "," + fields.replace('\'', '"') + "}"));
  }

  private static void open(String view) {
    browser.open(proxy.url() + view, 1400);
  }

  private static long starAt(double raDeg) {
    return Healpix.index(29, raDeg, 0);
  }

  private static URI urlOf(TestCluster of) {
    return of.local().urls().getFirst();
  }

  private static void saveNight(String rows) throws InterruptedException {
    save(client, lastId, ++lastId, ++lastMjd, rows);
  }

  /** Returns once the exposure is published. */
  private static void save(Client to, long previous, long id, double mjd, String rows)
      throws InterruptedException {
    byte[] table = ("ra,dec,flux,fluxErr\n" + rows).getBytes(UTF_8);
    Upload upload =
        new Upload(id, mjd, "r", Upload.CSV, table).with("previous", previous).with("jump", true);
    assertThat(to.save(upload, PATIENCE)).isInstanceOf(Outcome.Saved.class);
    while (to.json("/v1/status").get("lastPublished").asLong() < id) {
      Thread.sleep(10);
    }
  }
}
