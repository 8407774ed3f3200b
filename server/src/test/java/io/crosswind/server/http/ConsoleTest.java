package io.crosswind.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Drives the console in headless Chromium, over TLS and with a password. */
class ConsoleTest {
  private static ChromeDriver browser;

  @BeforeAll
  static void openConsole() {
    Optional<Path> driver =
        Splitter.on(':')
            .splitToStream(System.getenv("PATH"))
            .map(directory -> Path.of(directory, "chromedriver"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(driver.isPresent(), "chromedriver is not in PATH");
    var options = new ChromeOptions();
    options.setAcceptInsecureCerts(true);
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--disable-dev-shm-usage",
        "--window-size=1400,1200");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.get().toFile()).build(),
            options);
    browser.get(
        "https://analyst:%s@127.0.0.1:%d/"
            .formatted(
                URLEncoder.encode(TestCluster.PASSWORD, StandardCharsets.UTF_8),
                TestCluster.getSecured().getNode(0).httpPort()));
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @AfterEach
  void assertNoScriptError() {
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .map(LogEntry::getMessage)
        .allMatch(message -> message.contains("status of 400"));
    assertThat(getText("connection-error")).isEmpty();
  }

  @Test
  void showsMapResultTimelineAndAccuracy() {
    runSql(
        "SELECT c.name, count(*) FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY 1 ORDER BY 1");
    waitForText("run-status", "20 rows in");
    assertThat(getText("result")).contains("customer 12000");
    waitForText("detail-sql", "GROUP BY 1 ORDER BY 1");
    waitForText("detail-id", "succeeded");
    assertThat(getText("stages")).contains("crm", "sales");
    assertThat(getText("verdict")).contains("% of the time", "network", "source server");
    assertThat(getText("map")).contains("r0", "r1", "Mbit/s", "sales");
    waitForText("accuracy-summary", "Median error");
  }

  @Test
  void showsMarkupAsText() {
    String markup = "<img src=x onerror=document.title=1>";
    runSql("SELECT '%s' AS \"<b>\" FROM customers LIMIT 1".formatted(markup));
    for (String id : List.of("result", "queries", "detail-sql")) {
      waitForText(id, markup);
    }
    runSql("TABLE \"%s\"".formatted(markup));
    waitForText("run-status", markup + "\" does not exist");
    assertThat(browser.findElements(By.cssSelector("img, b"))).isEmpty();
  }

  @Test
  void cancelsRunningQuery() {
    runSql("TABLE sales.slow_rows");
    waitForText("run-status", "of about");
    browser.findElement(By.id("cancel")).click();
    waitForText("detail-id", "cancelled");
    TestPostgres.waitUntil(() -> TestCluster.getSecured().countSlowStatements() == 0);
  }

  private static void runSql(String sql) {
    TestPostgres.waitUntil(() -> browser.findElement(By.id("run")).isEnabled());
    browser.findElement(By.id("sql")).clear();
    browser.findElement(By.id("sql")).sendKeys(sql);
    browser.findElement(By.id("run")).click();
  }

  private static void waitForText(String id, String expectedText) {
    TestPostgres.waitUntil(() -> getText(id).contains(expectedText));
  }

  private static String getText(String id) {
    return browser.findElement(By.id(id)).getDomProperty("textContent");
  }
}
