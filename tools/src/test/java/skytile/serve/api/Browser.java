package skytile.serve.api;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Headless Chromium. Elements are named by CSS selectors. */
record Browser(ChromeDriver driver) implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  static Browser start() {
    return new Browser(
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(onPath("chromedriver")).build(),
            // The sandbox cannot start as root, which a build in a container is.
            new ChromeOptions()
                .setBinary(onPath("chromium"))
                .addArguments("--headless", "--no-sandbox", "--disable-dev-shm-usage")));
  }

  /** Loads the page anew, in a window of this width. */
  void open(String url, int width) {
    open(url, width, 900);
  }

  void open(String url, int width, int height) {
    driver.get("about:blank");
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
    driver.get(url);
  }

  WebElement find(String selector) {
    return ask(
        selector,
        found -> found.stream().limit(1).filter(WebElement::isDisplayed).findAny().orElse(null));
  }

  List<String> texts(String selector) {
    return ask(selector, found -> found.stream().map(WebElement::getText).toList());
  }

  void type(String selector, String text) {
    WebElement input = find(selector);
    input.clear();
    input.sendKeys(text, Keys.ENTER);
  }

  Object run(String script, Object... arguments) {
    return driver.executeScript(script, arguments);
  }

  /** A position as the search reads it, or its refusal. */
  String parsed(String text) {
    String script =
        "return import('./web/coordinates.js').then(c =>"
            + " c.inDegrees(c.parsePosition(arguments[0]))).catch(error => error.message)";
    return (String) run(script, text);
  }

  /** The console's warnings and errors since the last call. */
  List<String> complaints() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .toList();
  }

  void awaitText(String selector, String text) {
    await(selector, found -> !found.isEmpty() && found.getFirst().getText().contains(text));
  }

  void awaitCount(String selector, int count) {
    await(selector, found -> found.size() == count);
  }

  /** Waits until a script returns true. */
  void awaitTrue(String script) {
    await("body", _ -> Boolean.TRUE.equals(run(script)));
  }

  private void await(String selector, Predicate<List<WebElement>> holds) {
    var _ = ask(selector, holds::test);
  }

  /** Asks again while the answer is null or false, or the page replaces what was being read. */
  private <T> T ask(String selector, Function<List<WebElement>, T> question) {
    return new WebDriverWait(driver, PATIENCE, Duration.ofMillis(50))
        .ignoring(StaleElementReferenceException.class)
        .withMessage(() -> selector + " in: " + driver.findElement(By.tagName("body")).getText())
        .until(page -> question.apply(page.findElements(By.cssSelector(selector))));
  }

  private static File onPath(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .map(Path::toFile)
        .findFirst()
        .orElseThrow(() -> new AssertionError(program + " is not on the PATH"));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
