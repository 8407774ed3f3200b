package io.crosswind.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.crosswind.server.config.CertificateAuthority;
import io.crosswind.server.config.ClusterConfig;
import io.crosswind.server.config.ConfigFile;
import io.crosswind.server.config.ConfigLoader;
import io.crosswind.server.config.TableConfig;
import io.crosswind.server.config.TestConfigs;
import io.crosswind.server.node.TestCluster;
import io.crosswind.server.postgres.TestPostgres;
import io.crosswind.server.security.Account;
import io.crosswind.server.security.Grant;
import io.crosswind.server.security.ScramVerifier;
import io.crosswind.server.security.User;
import io.crosswind.server.security.UsersFile;
import io.crosswind.server.source.postgresql.PostgresDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@code crosswind init} and {@code crosswind check} on two databases that have grown apart.
 */
class InitAndCheckTest {
  private static TestPostgres server;

  @TempDir Path directory;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) {
    server = new TestPostgres(serverDirectory);
    String common =
        """
        CREATE TABLE carriers AS SELECT generate_series(1, 4) AS id;
        CREATE TABLE empty (id int);
        CREATE TABLE zips (id int PRIMARY KEY); INSERT INTO zips SELECT generate_series(1, 110000);
        CREATE TABLE events (id int, branch text) PARTITION BY RANGE (id);
        CREATE TABLE events_rest PARTITION OF events DEFAULT;
        INSERT INTO events SELECT i, current_database() FROM generate_series(1, 100) i;
        """;
    server.executeScript("postgres", "CREATE DATABASE eu");
    server.executeScript("postgres", "CREATE DATABASE us");
    server.executeScript(
        "eu",
        common
            + """
            CREATE SCHEMA sales; CREATE SCHEMA archive;
            CREATE TABLE sales.orders (id int, region varchar(5) NOT NULL CHECK (region IN ('de', 'no')), zip int, vat numeric);
            INSERT INTO sales.orders VALUES (1, 'de', 10115, 0.19);
            CREATE TABLE archive.carriers (id int);
            CREATE TABLE secrets AS SELECT 1 AS id; ALTER TABLE secrets ENABLE ROW LEVEL SECURITY; ANALYZE\
            """);
    server.executeScript(
        "us",
        common
            + """
            CREATE TABLE orders (id bigint, region text NOT NULL CHECK (region = 'us'), zip text);
            INSERT INTO orders VALUES (2, 'us', '02134'); ANALYZE\
            """);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  void initWritesAFileThatWorks() throws IOException {
    String url = "postgresql://reader@127.0.0.1:%d/".formatted(server.getPort());
    String output = runCommand(directory, "init", url + "eu", url + "us");
    assertThat(output)
        .contains(
            "ALTER TABLE \"public\".\"events\" ADD CHECK (\"branch\" IS NOT NULL AND (\"branch\" IN ('eu')));  -- at eu");
    ClusterConfig config = ConfigLoader.loadConfig(directory.resolve("crosswind.yaml"));
    Map<String, TableConfig> tables = Maps.uniqueIndex(config.tables(), TableConfig::name);
    assertThat(tables.keySet())
        .containsExactly(
            "archive_carriers", "carriers", "empty", "events", "orders", "secrets", "zips");
    assertThat(Maps.filterValues(tables, TableConfig::isCopied).keySet())
        .containsExactly("carriers", "zips");
    assertThat(tables.get("orders").partitions())
        .extracting(TableConfig.Partition::values)
        .containsExactly(List.of("de", "no"), List.of("us"));
    assertThat(runCommand(directory, "check"))
        .contains(
            "warning: source \"eu\": row-level security may hide rows",
            "ok: table \"orders\": 4 columns in 2 sources")
        .doesNotContain("no constraint proves")
        .endsWith(": valid\n");
    String text = Files.readString(directory.resolve("crosswind.yaml"));
    TestNode.openDirectory(directory);
    try (var node =
        new TestNode(
            directory, server, List.of("eu", "us"), text.substring(text.indexOf("tables:")))) {
      node.awaitTable("eu.orders");
      node.awaitTable("us.orders");
      assertThat(node.query("SELECT *, (SELECT count(*) FROM carriers) FROM orders ORDER BY id"))
          .isEqualTo("1|de|10115|0.19|4; 2|us|02134|null|4");
    }
  }

  @Test
  void initListsOnlyTablesWithEqualColumnsAndAllRowsEqualAsCopies() throws IOException {
    for (String name : List.of("east", "west")) {
      server.executeScript("postgres", "CREATE DATABASE " + name);
      server.executeScript(
          name,
          """
          CREATE TABLE revenue AS SELECT 1 AS day, random() AS %1$s_amount;
          CREATE TABLE stock (id int PRIMARY KEY, note text);
          INSERT INTO stock SELECT id, CASE id WHEN 5000 THEN '%1$s' END FROM generate_series(1, 110000) id; ANALYZE
          """
              .formatted(name));
    }
    String url = "postgresql://reader@127.0.0.1:%d/".formatted(server.getPort());
    runCommand(directory, "init", url + "east", url + "west");
    Path file = directory.resolve("crosswind.yaml");
    assertThat(Files.readAllLines(file)).filteredOn("  copies: undecided"::equals).hasSize(2);
    Files.writeString(file, Files.readString(file).replace("  copies: undecided\n", ""));
    assertThat(ConfigLoader.loadConfig(file).tables())
        .extracting(TableConfig::isCopied)
        .containsExactly(false, false);
  }

  @Test
  void initRecognizesEveryKindOfCopyAndDeclaresNoValuesOfMappedColumns() {
    for (int scale : new int[] {2, 4}) {
      server.executeScript(
          "postgres",
          "CREATE DATABASE scale%d TEMPLATE template0 LOCALE 'C' %s"
              .formatted(scale, scale == 2 ? "" : "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"));
      server.executeScript(
          "scale" + scale,
          """
          CREATE TABLE keyless AS SELECT generate_series(1, 110000) AS id;
          CREATE TABLE named AS SELECT (ARRAY['a', 'Z'])[1 + id %% 2] || id AS name FROM keyless; ALTER TABLE named ADD PRIMARY KEY (name);
          CREATE TABLE rates AS SELECT 1.5::numeric(8, %d) AS rate; CREATE VIEW rate_view AS TABLE rates;
          CREATE TABLE zones (zone %s NOT NULL CHECK (zone = %1$d)); INSERT INTO zones VALUES (%1$d);
          CREATE MATERIALIZED VIEW unpopulated AS TABLE rates WITH NO DATA; ANALYZE
          """
              .formatted(scale, scale == 2 ? "real" : "numeric(2, 1)"));
    }
    String url = "postgresql://reader@127.0.0.1:%d/".formatted(server.getPort());
    assertThat(runCommand(directory, "init", url + "scale2", url + "scale4")).startsWith("Wrote");
    assertThat(ConfigLoader.loadConfig(directory.resolve("crosswind.yaml")).postgres().locale())
        .isEqualTo("C");
    assertThat(ConfigLoader.loadConfig(directory.resolve("crosswind.yaml")).tables())
        .allMatch(table -> table.partitionColumn() == null)
        .filteredOn(TableConfig::isCopied)
        .extracting(TableConfig::name)
        .containsExactly("keyless", "named", "rate_view", "rates");
  }

  @Test
  void initComparesValuesAsTheLogicalTableHasThem() {
    for (String type : List.of("float4", "float8")) {
      server.executeScript("postgres", "CREATE DATABASE " + type);
      server.executeScript(
          type,
          """
          CREATE DOMAIN rate AS %1$s;
          CREATE TABLE exact AS SELECT 0.5::%1$s AS rate;
          CREATE TABLE rounded AS SELECT 0.1::%1$s AS rate;
          CREATE TABLE rounded_array AS SELECT ARRAY[0.1::%1$s] AS rate;
          CREATE TABLE rounded_domain AS SELECT 0.1::rate AS rate;
          CREATE TABLE texts AS SELECT 1.50::%2$s AS rate; ANALYZE
          """
              .formatted(type, type.equals("float4") ? "real" : "numeric"));
    }
    String url = "postgresql://reader@127.0.0.1:%d/".formatted(server.getPort());
    runCommand(directory, "init", url + "float4", url + "float8");
    assertThat(ConfigLoader.loadConfig(directory.resolve("crosswind.yaml")).tables())
        .hasSize(5)
        .filteredOn(TableConfig::isCopied)
        .extracting(TableConfig::name)
        .containsExactly("exact");
  }

  @Test
  void initKeepsAMemberWithoutTablesAndNamesATableWithRepeatedRows() {
    assertThat(initializeDepots("depot"))
        .contains(
            "Source \"depot_a\" has no table that its role may read",
            "\"carriers\" is missing at the members [depot_a]",
            "\"carriers\" is listed as partitions, although some of its sources appear to hold the same rows");
    assertThat(directory.resolve("crosswind.yaml"))
        .content()
        .contains("name: depot_a, group: depots");
  }

  @Test
  void initOmitsNoMatchAndTakesNoOtherSchemaForLackOfAGrant() {
    server.executeScript("postgres", "CREATE ROLE clerk LOGIN");
    for (int index = 0; index < 3; index++) {
      server.executeScript("postgres", "CREATE DATABASE kiosk_" + index);
      server.executeScript(
          "kiosk_" + index,
          "CREATE TABLE sales AS SELECT %d AS id; GRANT SELECT ON sales TO clerk".formatted(index));
    }
    server.executeScript(
        "kiosk_2",
        """
        REVOKE CONNECT ON DATABASE kiosk_2 FROM PUBLIC; REVOKE SELECT ON sales FROM clerk;
        CREATE SCHEMA staging; CREATE TABLE staging.sales AS SELECT 9 AS id;
        GRANT USAGE ON SCHEMA staging TO clerk; GRANT SELECT ON staging.sales TO clerk
        """);
    String pattern = "kiosks=postgresql://clerk@127.0.0.1:%d/kiosk_*".formatted(server.getPort());

    assertThat(runCommand(directory, "init", pattern))
        .contains("the databases [kiosk_2] match \"kiosk_*\", but the role lacks CONNECT");

    server.executeScript("postgres", "GRANT CONNECT ON DATABASE kiosk_2 TO PUBLIC");
    assertThat(runCommand(directory, "init", pattern))
        .contains("\"sales\" is missing at the members [kiosk_2]");
    assertThat(directory.resolve("crosswind.yaml"))
        .content()
        .contains("schema: public")
        .doesNotContain("staging");
  }

  @Test
  void initPrefersTheSchemaThatEveryMatchCanRead() {
    server.executeScript("postgres", "CREATE ROLE reporter LOGIN");
    for (int index = 0; index < 2; index++) {
      server.executeScript("postgres", "CREATE DATABASE stall_" + index);
      server.executeScript(
          "stall_" + index,
          """
          CREATE TABLE sales AS SELECT %d AS id; CREATE SCHEMA reporting;
          CREATE VIEW reporting.sales AS TABLE public.sales;
          GRANT USAGE ON SCHEMA reporting TO reporter; GRANT SELECT ON reporting.sales TO reporter
          """
              .formatted(index));
    }
    server.executeScript("stall_0", "GRANT SELECT ON public.sales TO reporter");

    runCommand(
        directory,
        "init",
        "stalls=postgresql://reporter@127.0.0.1:%d/stall_*".formatted(server.getPort()));

    assertThat(directory.resolve("crosswind.yaml"))
        .content()
        .contains("public_sales")
        .doesNotContain("reporting_sales");
  }

  @Test
  void initRecognizesTwoCopiesOfWhichEachHasDrifted() {
    for (int index = 0; index < 2; index++) {
      server.executeScript("postgres", "CREATE DATABASE pair_" + index);
      server.executeScript(
          "pair_" + index,
          "CREATE TABLE rates AS SELECT generate_series(1, 50) AS id UNION ALL SELECT 100 + "
              + index);
    }
    assertThat(
            runCommand(
                directory,
                "init",
                "pairs=postgresql://reader@127.0.0.1:%d/pair_*".formatted(server.getPort())))
        .contains("appear to hold the same rows", "copies: undecided");
  }

  @Test
  void initWritesNoFileThatTakesDriftedCopiesForPartitions() throws IOException {
    initializeDepots("drifted");
    Path file = directory.resolve("crosswind.yaml");
    assertThat(!Files.exists(file) || Files.readString(file).contains("copies")).isTrue();
    assertThatThrownBy(() -> ConfigLoader.loadConfig(file))
        .hasMessageContaining("the sources of table \"carriers\" have rows in common");
    Files.writeString(file, Files.readString(file).replace("undecided", "true"));
    assertThat(ConfigLoader.loadConfig(file).tables().getFirst().isCopied()).isTrue();
  }

  /** Database a has no table, and d has one more row than b and c. */
  private String initializeDepots(String prefix) {
    for (String suffix : List.of("a", "b", "c", "d")) {
      String name = prefix + "_" + suffix;
      server.executeScript("postgres", "CREATE DATABASE " + name);
      if (!suffix.equals("a")) {
        server.executeScript(
            name,
            "CREATE TABLE carriers AS SELECT generate_series(1, %d) AS id"
                .formatted(suffix.equals("d") ? 21 : 20));
      }
    }
    return runCommand(
        directory,
        "init",
        "depots=postgresql://reader@127.0.0.1:%d/%s_*".formatted(server.getPort(), prefix));
  }

  @Test
  void initKeepsControlCharacters() {
    server.executeScript("postgres", "CREATE DATABASE control");
    server.executeScript("control", "CREATE TABLE U&\"a\\0081b\" (id int)");
    runCommand(
        directory, "init", "postgresql://reader@127.0.0.1:%d/control".formatted(server.getPort()));
    assertThat(ConfigLoader.loadConfig(directory.resolve("crosswind.yaml")).tables())
        .extracting(TableConfig::name)
        .containsExactly("a\u0081b");
  }

  @Test
  void checkRejectsANodeCertificateThatIsTruncatedOrHasAnotherKey() throws IOException {
    writeConfiguration("security: {certificate_dir: certificates}\n");
    runCommand(directory, "create-certificates");
    Path keyFile = directory.resolve("certificates/n0.key");
    Files.writeString(keyFile, Files.readString(directory.resolve("certificates/ca.key")));
    assertThat(runCommand(directory, "check"))
        .contains("n0.key is not the key of")
        .endsWith("exit code 1");

    Path file = directory.resolve("certificates/n0.crt");
    Files.writeString(file, Files.readString(file).substring(0, 300));
    assertThat(runCommand(directory, "check"))
        .contains("error: node \"n0\"")
        .endsWith("exit code 1");

    Files.delete(keyFile);
    assertThat(runCommand(directory, "check")).endsWith(": valid\n");
  }

  @Test
  void checkRejectsAnAuthorityFileWithoutTheIssuerOfTheNodeCertificate() throws IOException {
    writeConfiguration("security: {certificate_dir: certificates}\n");
    runCommand(directory, "create-certificates");
    Path authorityFile = directory.resolve("certificates/ca.crt");
    String issuerPem = Files.readString(authorityFile);
    var _ = CertificateAuthority.openDirectory(directory.resolve("other"));
    String otherPem = Files.readString(directory.resolve("other/ca.crt"));

    Files.writeString(authorityFile, otherPem);
    assertThat(runCommand(directory, "check"))
        .contains("n0.crt is not valid under")
        .endsWith("exit code 1");

    Files.writeString(authorityFile, otherPem + issuerPem);
    assertThat(runCommand(directory, "check")).endsWith(": valid\n");
  }

  @Test
  void checkRejectsTheCertificateOfAnotherNode() throws IOException {
    writeConfiguration("security: {certificate_dir: certificates}\n");
    runCommand(directory, "create-certificates");
    Path configFile = directory.resolve("crosswind.yaml");
    Files.writeString(configFile, Files.readString(configFile).replace("id: n0", "id: n1"));
    for (String suffix : List.of(".crt", ".key")) {
      Files.move(
          directory.resolve("certificates/n0" + suffix),
          directory.resolve("certificates/n1" + suffix));
    }

    assertThat(runCommand(directory, "check")).contains("expected CN=n1").endsWith("exit code 1");
  }

  @Test
  void checkRejectsACertificateWithoutClientAuthentication() throws Exception {
    writeConfiguration("security: {certificate_dir: certificates}\n");
    runCommand(directory, "create-certificates");
    Path file = directory.resolve("certificates/n0.crt");
    var builder =
        new X509v3CertificateBuilder((X509CertificateHolder) readPem(file))
            .replaceExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth));
    var key =
        new JcaPEMKeyConverter()
            .getPrivateKey((PrivateKeyInfo) readPem(file.resolveSibling("ca.key")));
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      writer.writeObject(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    }

    assertThat(runCommand(directory, "check"))
        .contains("TLS client authentication")
        .endsWith("exit code 1");
  }

  private static Object readPem(Path file) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }

  @Test
  void checkRejectsExactlyTheViewsThatANodeCannotRead() throws IOException {
    writeConfiguration(
        """
        views:
          - {name: servers, sql: 'SELECT name, id FROM crosswind.sources, eu.zips'}
          - {name: sizes, sql: "SELECT pg_total_relation_size('eu.zips')"}
          - {name: listing, sql: 'SELECT table_name::text, id FROM information_schema.tables, eu.zips'}
        """);
    assertThat(runCommand(directory, "check").lines().filter(line -> line.startsWith("error: ")))
        .satisfiesExactly(
            line -> assertThat(line).contains("sizes", "pg_total_relation_size is not supported"),
            line -> assertThat(line).contains("listing", "cannot read both"));
  }

  @Test
  void checkReportsWhatAGrantOrAReloadRequires() throws IOException {
    writeConfiguration(
        """
        views:
          - {name: others, sql: SELECT 1 AS other}
          - {name: joined, sql: 'SELECT id FROM eu.zips, others'}
        security: {users_file: users.yaml}
        """);
    Path file = directory.resolve("users.yaml");
    var user = new User("a", false, List.of(Grant.parse("others")));
    var account = new Account(user, ScramVerifier.fromPassword("secret"));
    UsersFile.updateAccounts(file, accounts -> accounts.users().put("a", account));
    String users = Files.readString(file);
    Files.writeString(file, users.replaceAll("#.*\n", ""));
    assertThat(runCommand(directory, "check"))
        .contains(
            "users.yaml: a node with a users file starts only if",
            "crosswind.yaml: a node with a users file starts only if")
        .endsWith("exit code 1");
    Path configFile = directory.resolve("crosswind.yaml");
    Files.writeString(configFile, ConfigFile.addMarkers(Files.readString(configFile)));
    Files.writeString(file, users);
    assertThat(runCommand(directory, "check")).endsWith(": valid\n");

    Files.writeString(file, users.replace("others", "joined"));

    assertThat(runCommand(directory, "check"))
        .contains("public.joined is unavailable", "must qualify it, as in zips.id")
        .endsWith("exit code 1");
  }

  @Test
  void commandsPrintAsciiDigitsUnderAnyLocale() throws IOException {
    writeConfiguration("tables: [{name: zips, source: eu}]\n");
    assertThat(runCommand(directory, List.of("-Duser.language=ar", "-Duser.country=SA"), "check"))
        .contains("1 column");
  }

  @Test
  void checkReportsANativeLibraryThatCannotBeLoaded() throws IOException {
    writeConfiguration("");
    assertThat(runCommand(directory, List.of("-Dio.netty.transport.noNative=true"), "check"))
        .contains("error: cannot load a native library")
        .endsWith("exit code 1");
  }

  @Test
  void initWritesNoLocaleThatDiffersFromTheMostCommonOne() {
    server.executeScript(
        "postgres", "CREATE DATABASE mixed TEMPLATE template0 LC_COLLATE 'C' LC_CTYPE 'C.UTF-8'");
    server.executeScript("postgres", "CREATE DATABASE plain TEMPLATE template0 LOCALE 'C'");
    String url = "postgresql://reader@127.0.0.1:%d/".formatted(server.getPort());
    runCommand(directory, "init", url + "mixed", url + "plain");
    assertThat(ConfigLoader.loadConfig(directory.resolve("crosswind.yaml")).postgres().locale())
        .isNull();
  }

  @Test
  void neitherCommandWaitsForASlowView() {
    for (String name : List.of("north", "south")) {
      server.executeScript("postgres", "CREATE DATABASE " + name);
      server.executeScript(
          name,
          "CREATE FUNCTION sleep_long() RETURNS int LANGUAGE sql STABLE AS 'SELECT 1 FROM pg_sleep(20)'; CREATE VIEW slow AS SELECT sleep_long()");
    }
    String url = "postgresql://reader@127.0.0.1:%d/".formatted(server.getPort());
    assertThat(runCommand(directory, "init", url + "north", url + "south"))
        .contains("its rows were not compared");
    assertThat(runCommand(directory, "check"))
        .doesNotContain("appears 2 times")
        .endsWith(": valid\n");
  }

  @Test
  void checkRejectsATruncatedAuthority() throws IOException {
    writeConfiguration("security: {certificate_dir: certificates}\n");
    runCommand(directory, "create-certificates");
    Path file = directory.resolve("certificates/ca.crt");
    Files.writeString(file, Files.readString(file).substring(0, 300));
    assertThat(runCommand(directory, "check"))
        .contains("ca.crt is not a PEM certificate")
        .endsWith("exit code 1");
  }

  @Test
  void checkLeadsWithWhatWouldStopANodeOrATable() throws IOException {
    server.executeScript("us", "REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC");
    try {
      writeConfiguration(
          """
          views: [{name: broken, sql: SELEC nope FROM nothing}]
          security: {users_file: missing.yaml}
          """);
      List<String> lines = runCommand(directory, "check").lines().toList();
      assertThat(lines.subList(0, 3))
          .satisfiesExactly(
              line -> assertThat(line).startsWith("error: ").endsWith("missing.yaml: no such file"),
              line ->
                  assertThat(line)
                      .startsWith(
                          "error: source \"us\": the role needs: GRANT EXECUTE ON FUNCTION pg_terminate_backend"),
              line ->
                  assertThat(line)
                      .startsWith("error: relation public.broken is unavailable: syntax error"));
      assertThat(lines.getLast()).isEqualTo("exit code 1");
    } finally {
      server.executeScript("us", "GRANT EXECUTE ON FUNCTION pg_terminate_backend TO PUBLIC");
    }
  }

  @Test
  void checkWarnsOfRepeatedRowsAndAmbiguousNames() throws IOException {
    ClusterConfig config =
        writeConfiguration(
            """
            tables:
              - {name: carriers, partitions: [{source: eu}, {source: us}]}
              - {name: events, copies: [{source: eu}, {source: us}]}
            """);
    var report = new CheckReport();
    new SourceChecker(new PostgresDriver(_ -> null), config, report).checkSources();
    assertThat(report.formatReport())
        .contains(
            "each row appears 2 times",
            "its copies have different rows",
            "the schemas [archive, public] all have it");
  }

  /** Returns the output of {@code crosswind}, followed by a non-zero exit code. */
  static String runCommand(Path directory, String... arguments) {
    return runCommand(directory, List.of(), arguments);
  }

  static String runCommand(Path directory, List<String> jvmOptions, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(jvmOptions);
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), "io.crosswind.server.cli.Main"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--config", directory.resolve("crosswind.yaml").toString()));
    return TestCluster.runProcess(new ProcessBuilder(command), "");
  }

  private ClusterConfig writeConfiguration(String sections) throws IOException {
    return TestConfigs.createConfig(
        directory, 1, TestNode.formatSources(server, List.of("eu", "us")) + sections);
  }
}
