package io.crosswind.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.sun.security.auth.module.UnixSystem;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Drives the console in headless Chromium, over TLS and with a password. */
@Tag("slow")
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
  }

  @BeforeEach
  void signIn() {
    openPage("analyst", 0, "");
  }

  @AfterAll
  static void closeBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @AfterEach
  void assertNoScriptError() {
    // A draft would outlast the test.
    browser.findElement(By.id("sql")).clear();
    assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
        .map(LogEntry::getMessage)
        .allMatch(message -> message.contains("Failed to load resource"));
    TestPostgres.waitUntil(() -> getText("connection-error").isEmpty());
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
  void cancelsRunningQueryAfterReloadAndKeepsFocusAndIgnoresBrowserClock() {
    runSql("TABLE sales.slow_rows");
    waitForText("run-status", "of about");
    browser.navigate().refresh();
    browser.executeScript("const now = Date.now; Date.now = () => now() + 3600000");
    waitForText("run-status", "of about");
    waitForText("queries", "running");
    WebElement row = browser.findElement(By.cssSelector("#queries tr.selected"));
    browser.executeScript("arguments[0].focus()", row);
    String rowText = row.getText();
    TestPostgres.waitUntil(() -> !row.getText().equals(rowText));
    assertThat(browser.switchTo().activeElement()).isEqualTo(row);
    assertThat(getText("detail-id")).doesNotContain(" min,");
    assertThat(getText("verdict")).doesNotContain("% of the time: saving");
    browser.findElement(By.id("cancel")).click();
    waitForText("detail-id", "cancelled");
    assertThat(browser.findElement(By.id("progress")).getDomProperty("value")).isEqualTo("0");
    TestPostgres.waitUntil(() -> TestCluster.getSecured().countSlowStatements() == 0);
  }

  @Test
  void pagesThroughResultAndOffersDownload() {
    runSql("SELECT id, repeat('x', 1500) FROM orders WHERE id <= 1200 ORDER BY id");
    for (String range : List.of("1 to 500", "501 to 1,000")) {
      waitForText("row-range", "Rows " + range + " of 1,200");
      clickElement("next-rows");
    }
    waitForText("row-range", "1,001 to 1,200");
    clickElement("previous-rows");
    waitForText("row-range", "501 to 1,000");
    assertThat(
            browser.executeScript(
                "return [...document.querySelectorAll('#result td:first-child')].map(cell => cell.textContent)"))
        .isEqualTo(IntStream.rangeClosed(501, 1000).mapToObj(Integer::toString).toList());
    assertThat(
            browser.executeScript(
                "return fetch(document.getElementById('download').href).then(response => response.text()).then(text => text.split('\\r\\n').length)"))
        .isEqualTo(1202L);
  }

  @Test
  void showsSqlRowsAndStageOfSelectedQueryOnly() {
    String firstSql = "SELECT name FROM customers WHERE id = 7";
    runSql(firstSql);
    waitForText("result", "customer 7");
    String firstId = getSelectedId();
    runSql("SELECT name FROM customers WHERE id = 8");
    waitForText("result", "customer 8");
    browser.findElement(By.cssSelector("#stages tr[data-key]")).click();
    waitForText("detail-sql", "-- stage");
    waitForText("queries", firstSql);
    browser
        .findElement(By.cssSelector("#queries tr[data-key='%s']".formatted(firstId)))
        .sendKeys(Keys.ENTER);
    waitForText("result", "customer 7");
    assertThat(getText("detail-sql")).isEqualTo(firstSql);

    openPage("analyst", 0, firstId);
    waitForText("result", "customer 7");
    assertThat(browser.findElement(By.id("sql")).getDomProperty("value")).isEqualTo(firstSql);
  }

  @Test
  void hidesLinkedQueryFromOtherUserButNotFromAdministrator() throws Exception {
    openPage("root", 1, "");
    runSql("SELECT 'secret' FROM salaries");
    waitForText("result", "secret");
    openPage("analyst", 0, getSelectedId());
    waitForText("detail-sql", "belongs to another user");
    assertThat(browser.getPageSource()).doesNotContain("secret");

    runSql("SELECT 'shared' FROM customers LIMIT 1");
    waitForText("result", "shared");
    openPage("root", 1, getSelectedId());
    waitForText("result", "shared");
  }

  @Test
  void sharesQueryWithUserWhoHasItsGrants() {
    openPage("root", 1, "");
    runSql("SELECT 'for colleagues' FROM customers LIMIT 1");
    waitForText("share", "Share");
    clickElement("share");
    waitForText("share-status", "#" + getSelectedId());
    assertThat(getText("share")).isEqualTo("Stop sharing");

    openPage("analyst", 0, getSelectedId());

    waitForText("result", "for colleagues");
    waitForText("share", "Stop sharing");
    assertThat(browser.findElement(By.id("share")).isDisplayed()).isFalse();
  }

  @Test
  void namesTheLinkToTheResultsSecondNode() {
    Object verdict =
        browser.executeScript(
            """
            const stage = { id: 1, site: "db", node: "n0", inputs: [], is_in_final_plan: true, start_ms: 10, queue_ms: 0, source_ms: 90, network_ms: 0, actual_ms: 90 };
            const query = { id: "q", node: "n0", result_nodes: ["n0", "n1"], state: "succeeded", elapsed_ms: 1000, stages: [stage], switches: [] };
            return import("/console/detail.js").then(({ renderDetail }) => {
              renderDetail(query, { nodes: [{ id: "n0", region: "eu" }, { id: "n1", region: "us" }], servers: [], links: [] });
              return document.getElementById("verdict").textContent;
            });
            """);
    assertThat(verdict).asString().contains("mostly on the link from n0 to n1, between eu and us");
  }

  @Test
  void showsLineColumnAndDetailOfError() {
    runSql("\n-- note\nSELECT id,\n  name,, tier\nFROM customers");
    waitForText("run-status", "Line 4, column 8: syntax error");
    runSql("SELECT '{1'::int[]");
    waitForText("run-status", "Unexpected end of input");
  }

  @Test
  void keepsCommentsAfterRunAndDraftAfterReload() {
    String sql = "-- before\nSELECT name FROM customers WHERE id = 6\n-- after";
    runSql(sql);
    waitForText("result", "customer 6");
    assertThat(browser.findElement(By.id("sql")).getDomProperty("value")).isEqualTo(sql);

    browser.findElement(By.id("sql")).sendKeys(" edited");
    browser.navigate().refresh();
    waitForText("result", "customer 6");
    assertThat(browser.findElement(By.id("sql")).getDomProperty("value"))
        .isEqualTo(sql + " edited");
  }

  @Test
  void keepsInvalidSqlAfterReloadAndScrollsToItsError() {
    String sql = "SELECT ,," + "\n".repeat(60);
    runSql(sql);
    waitForText("run-status", "Line 1,");
    assertThat(Integer.parseInt(browser.findElement(By.id("sql")).getDomProperty("scrollTop")))
        .isLessThan(20);

    browser.navigate().refresh();
    waitForText("cluster-summary", "nodes up");
    assertThat(browser.findElement(By.id("sql")).getDomProperty("value")).isEqualTo(sql);
  }

  @Test
  void namesTheQueryOfRowsBelowOtherSqlAndLetsTheFocusLeaveARow() {
    runSql("SELECT name FROM customers WHERE id = 9");
    waitForText("result", "customer 9");
    waitForText("queries", "id = 9");
    By row = By.cssSelector("#queries tr[data-key='%s']".formatted(getSelectedId()));
    runSql("SELEC 1");
    waitForText("run-status", "(");

    browser.findElement(row).sendKeys(Keys.ENTER, Keys.TAB);
    waitForText("result", "customer 9");
    assertThat(browser.switchTo().activeElement()).isNotEqualTo(browser.findElement(row));
    assertThat(getText("editor-panel")).contains("WHERE id = 9");
  }

  @Test
  void submitsOnceForADoubleClickAndGoesBackToThePreviousQuery() {
    runSql("SELECT 'first run' FROM customers LIMIT 1");
    waitForText("result", "first run");
    browser.executeScript(
        "document.getElementById('run').dispatchEvent(new MouseEvent('click', { detail: 2 }))");
    runSql("SELECT 'second run' FROM customers LIMIT 1");
    waitForText("result", "second run");
    waitForText("queries", "second run");
    assertThat(getText("queries")).containsOnlyOnce("first run");

    browser.navigate().back();
    waitForText("result", "first run");
  }

  @Test
  void explainsAnUnreachableResultAndShowsItAfterALongOutage() {
    browser.executeScript(
        """
        const send = fetch;
        const error = { sqlstate: "57P03", message: "holders are unreachable" };
        window.isOutage = true;
        window.fetch = async (url, options) =>
          isOutage && url.pathname.endsWith("/results") ? Response.json({ error }, { status: 503 }) : send(url, options);
        let clockMs = 0;
        performance.now = () => (clockMs += 100000);
        """);
    runSql("SELECT 'recovered' FROM customers LIMIT 1");
    waitForText("result", "holders are unreachable");
    browser.executeScript("isOutage = false");
    waitForText("result", "recovered");

    browser.executeScript("isOutage = true");
    clickElement("download");
    waitForText("download-error", "holders are unreachable");
  }

  @Test
  void attributesTimeFromTheReportAloneAndNamesRelayAndReplacedServer() {
    Object verdict =
        browser.executeScript(
            """
            const stage = { id: 2, site: "db", node: "n1", relay: "n2", inputs: [], is_in_final_plan: true, dispatch_ms: 200, start_ms: 300, queue_ms: 0, source_ms: 0, network_ms: 700, actual_ms: 700 };
            const replaced = { ...stage, id: 1, site: "slow", is_in_final_plan: false, dispatch_ms: 10, start_ms: 100, source_ms: 900, network_ms: 0 };
            const query = { id: "q", node: "n0", state: "succeeded", elapsed_ms: 1000, stages: [replaced, stage], switches: [{ at_ms: 200 }] };
            const nodes = [{ id: "n0", region: "us" }, { id: "n1", region: "eu" }, { id: "n2", region: "ap" }];
            return import("/console/detail.js").then(({ renderDetail }) => {
              renderDetail(query, { nodes, servers: [{ name: "db", region: "eu" }], links: [{ from_region: "us", to_region: "eu", rtt_ms: 40 }] });
              return document.getElementById("verdict").textContent;
            });
            """);

    assertThat(verdict)
        .asString()
        .startsWith(
            "80% of the time: network, mostly between eu and us through ap, after 190 ms of replaced work at slow")
        .contains("planning 10 ms");
  }

  @Test
  void attributesTheTimeBeforeATakeoverToTheFailure() {
    Object verdict =
        browser.executeScript(
            """
            const stage = { id: 1, site: "db", node: "n1", inputs: [], is_in_final_plan: true, start_ms: 900, queue_ms: 0, source_ms: 100, network_ms: 0, actual_ms: 100 };
            const query = { id: "q", node: "n0", attempt: 2, earlier_nodes: ["n7"], state: "succeeded", elapsed_ms: 1000, stages: [stage], switches: [] };
            return import("/console/detail.js").then(({ renderDetail }) => {
              renderDetail(query, { nodes: [], servers: [], links: [] });
              return document.getElementById("verdict").textContent;
            });
            """);
    assertThat(verdict)
        .asString()
        .startsWith("90% of the time: earlier attempts, which a failure ended, mostly on n7");
  }

  @Test
  void attributesTheTimeBeforeAHedgeToTheReplacedLinkAndNamesTheFailedNode() {
    Object verdict =
        browser.executeScript(
            """
            const hedge = { id: 3, site: "n2", node: "n2", inputs: [], is_in_final_plan: true, dispatch_ms: 800, start_ms: 810, queue_ms: 0, source_ms: 190, network_ms: 0, actual_ms: 190 };
            const slow = { ...hedge, id: 1, site: "n1", node: "n1", is_in_final_plan: false, dispatch_ms: 100, start_ms: 110, source_ms: 10, network_ms: 880 };
            const reader = { ...slow, id: 2, site: "n2", node: "n2", inputs: [1], source_ms: 0, network_ms: 0 };
            const query = { id: "q", node: "n0", attempt: 2, earlier_nodes: ["n7"], state: "succeeded", elapsed_ms: 1000, stages: [slow, reader, hedge], switches: [{ at_ms: 1000 }] };
            const nodes = [{ id: "n0", region: "us" }, { id: "n1", region: "ap" }, { id: "n2", region: "eu" }];
            return import("/console/detail.js").then(({ renderDetail }) => {
              renderDetail(query, { nodes, servers: [], links: [] });
              return document.getElementById("verdict").textContent;
            });
            """);
    assertThat(verdict)
        .asString()
        .startsWith(
            "70% of the time: replaced plans, mostly between ap and eu, after 100 ms of failed attempts on n7");
  }

  @Test
  void namesDeadNodeAndUnreachableServer() {
    browser.executeScript(
        """
        const send = fetch;
        const servers = [{ name: "crm", region: "us", is_reachable: false }];
        window.fetch = async (url, options) =>
          url.pathname === "/v1/cluster" ? Response.json({ nodes: [{ id: "n7", region: "us", state: "dead" }], servers, links: [] }) : send(url, options);
        """);
    waitForText("cluster-summary", "(n7 is dead) · 0 of 1 source servers reachable (not crm)");
  }

  @Test
  void insertionCanBeUndoneAndDraftSurvivesThePlainAddress() {
    WebElement box = browser.findElement(By.id("sql"));
    box.clear();
    box.sendKeys("SELECT 1");
    waitForText("tables", "sales.orders");
    browser.findElement(By.cssSelector("#tables summary")).click();
    browser
        .findElement(By.xpath("//details[@open]//button[starts-with(text(), 'SELECT')]"))
        .click();
    assertThat(box.getDomProperty("value")).startsWith("SELECT * FROM");
    box.sendKeys(Keys.chord(Keys.CONTROL, "z"));
    assertThat(box.getDomProperty("value")).isEqualTo("SELECT 1");

    openPage("analyst", 0, "");
    assertThat(browser.findElement(By.id("sql")).getDomProperty("value")).isEqualTo("SELECT 1");
  }

  @Test
  void showsFewerRowsOfAWideResultAndReachesEachPaneByKeyboard() {
    runSql("SELECT %s id FROM orders WHERE id <= 400".formatted("1,".repeat(99)));
    waitForText("row-range", "Rows 1 to 150 of 400");
    assertThat(browser.switchTo().activeElement().getDomAttribute("id")).isEqualTo("run");
    waitForText("queries", "SELECT 1,1,");
    browser.findElement(By.xpath("//nav/button[text()='Recent']")).sendKeys(Keys.ENTER);
    assertThat(browser.switchTo().activeElement().getDomAttribute("id")).isEqualTo("queries-panel");
  }

  @Test
  void browsesGrantedTablesAndColumns() {
    waitForText("tables", "sales.orders");
    assertThat(getText("tables")).doesNotContain("salaries");
    browser.findElement(By.id("table-filter")).sendKeys("joined");
    TestPostgres.waitUntil(() -> !getText("tables").contains("orders"));
    browser.findElement(By.cssSelector("#tables summary")).click();
    browser.findElement(By.xpath("//button[text()='joined_on']")).click();
    assertThat(browser.findElement(By.id("sql")).getDomProperty("value")).isEqualTo("joined_on");
  }

  @Test
  void resumesAfterLostResponseWithoutSubmittingTwice() {
    browser.executeScript(
        """
        const send = fetch;
        let lostCount = 0;
        window.fetch = (url, options) => send(url, options).then((response) =>
          url.pathname.startsWith("/v1/queries") && url.search === "" && lostCount++ < 2 ? Promise.reject(new TypeError()) : response);
        """);
    runSql("SELECT 'submitted once' FROM customers LIMIT 1");
    waitForText("result", "submitted once");
    waitForText("queries", "submitted once");
    assertThat(getText("queries")).containsOnlyOnce("submitted once");
  }

  @Test
  void warnsWhileNodeDoesNotAnswerAndThenResumes() {
    runSql("TABLE sales.slow_rows");
    waitForText("run-status", "of about");
    setLatency(600_000);
    waitForText("connection-error", "No answer from");
    assertThat(getText("cluster-summary")).isEmpty();
    setLatency(0);
    waitForText("cluster-summary", "2 of 2 nodes up");
    clickElement("cancel");
    waitForText("detail-id", "cancelled");
    TestPostgres.waitUntil(() -> TestCluster.getSecured().countSlowStatements() == 0);
  }

  @ParameterizedTest
  @CsvSource({
    "30, 90, 1000, good, 90 Mbit/s",
    "600, 90, 1000, bad, 600 ms",
    "30, 2, 1000, bad, 2.0 Mbit/s",
    "30, 90, 300000, stale, 5 min ago",
    "30, 85, , stale, unmeasured"
  })
  void classifiesLinkByItsOwnMeasurements(
      int rttMs, int mbitS, Integer ageMs, String expectedClass, String expectedLabel) {
    Object link =
        browser.executeScript(
            """
            const [rtt_ms, mbit_s, bandwidth_age_ms] = arguments;
            return import("/console/map.js").then(({ renderMap }) => {
              renderMap({ nodes: [], servers: [], links: [{ from_region: "a", to_region: "b", rtt_ms, mbit_s, loss_rate: 0, bandwidth_age_ms }] });
              return document.querySelector("#map line").getAttribute("class") + " " + document.getElementById("links").textContent;
            });
            """,
            rttMs,
            mbitS,
            ageMs);
    assertThat(link).asString().startsWith("link " + expectedClass).contains(expectedLabel);
  }

  @Test
  void namesBothRegionsOfSlowTransfer() {
    Object verdict =
        browser.executeScript(
            """
            const stage = { id: 1, site: "db", node: "n1", inputs: [], is_in_final_plan: true, start_ms: 0, queue_ms: 0, source_ms: 410, backlog_ms: 400, network_ms: 500, actual_ms: 910 };
            const query = { id: "q", node: "n0", state: "succeeded", elapsed_ms: 1000, stages: [stage], switches: [] };
            const nodes = [{ id: "n0", region: "us" }, { id: "n1", region: "eu" }];
            return import("/console/detail.js").then(({ renderDetail }) => {
              renderDetail(query, { nodes, servers: [{ name: "db", region: "eu" }], links: [] });
              return document.getElementById("verdict").textContent;
            });
            """);
    assertThat(verdict).asString().startsWith("90% of the time: network, mostly between eu and us");
  }

  @ParameterizedTest
  @ValueSource(ints = {390, 920, 1400})
  void keepsSqlOfListedQueriesReadable(int width) throws IOException {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", 1700, "deviceScaleFactor", 1, "mobile", false));
    try {
      runSql(
          "SELECT c.name, sum(amount) FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY 1");
      waitForText("queries", "sum(amount)");
      waitForText("result", "customer");
      assertThat(browser.findElement(By.cssSelector("#queries td.code")).getSize().getWidth())
          .isGreaterThan(280);
      assertThat((Long) browser.executeScript("return document.documentElement.scrollWidth"))
          .isLessThanOrEqualTo(width);
      Files.write(
          Path.of("target", "console-%d.png".formatted(width)),
          browser.getScreenshotAs(OutputType.BYTES));
    } finally {
      browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  /** The browser keeps a user's credentials for each node. */
  private static void openPage(String user, int nodeIndex, String queryId) {
    browser.get("about:blank");
    browser.get(
        "https://%s:%s@127.0.0.1:%d/#%s"
            .formatted(
                user,
                URLEncoder.encode(TestCluster.PASSWORD, StandardCharsets.UTF_8),
                TestCluster.getSecured().getNode(nodeIndex).httpPort(),
                queryId));
    waitForText("cluster-summary", "nodes up");
  }

  private static void setLatency(int latencyMillis) {
    browser.executeCdpCommand("Network.enable", Map.of());
    browser.executeCdpCommand(
        "Network.emulateNetworkConditions",
        Map.of(
            "offline",
            false,
            "latency",
            latencyMillis,
            "downloadThroughput",
            -1,
            "uploadThroughput",
            -1));
  }

  private static String getSelectedId() {
    return URI.create(browser.getCurrentUrl()).getFragment();
  }

  private static void clickElement(String id) {
    browser.findElement(By.id(id)).click();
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
