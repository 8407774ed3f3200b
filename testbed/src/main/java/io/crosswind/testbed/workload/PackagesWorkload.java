package io.crosswind.testbed.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static io.crosswind.testbed.workload.Distributions.createRowRandom;
import static io.crosswind.testbed.workload.Distributions.drawBoolean;
import static io.crosswind.testbed.workload.Distributions.drawSkewed;
import static io.crosswind.testbed.workload.Distributions.drawZipfRank;

import io.crosswind.testbed.workload.Table.Definition;
import io.crosswind.testbed.workload.Table.RowGenerator;
import io.crosswind.testbed.workload.Table.RowSink;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * An inventory of software packages, whose joins fan out: the keys are composite text, unique on
 * neither side, and Zipf-distributed. Scale 1 has 40,000 packages and 1.2 million installations.
 */
public final class PackagesWorkload {
  private static final LocalDate FIRST_DATE = LocalDate.of(2026, 1, 1);
  private static final int DAY_COUNT = 360;
  private static final int VERSION_COUNT = 4;
  private static final int SERVICES_PER_TEAM = 40;
  private static final int INSTALLATIONS_PER_SERVICE = 60;
  private static final int SINGLE_SOURCE_COUNT = 4;
  private static final List<String> ECOSYSTEMS = List.of("npm", "maven", "pypi", "cargo", "go");
  private static final List<String> SEVERITIES = List.of("low", "moderate", "high", "critical");
  private static final List<String> LICENSES = List.of("MIT", "Apache-2.0", "BSD", "MPL", "GPL");

  private final long seed;
  private final List<Workload.Source> sources;
  private final int packageCount;
  private final int serviceCount;
  private final int maintainerCount;

  private PackagesWorkload(long seed, List<Workload.Source> sources, int packageCount) {
    this.seed = seed;
    this.sources = sources;
    this.packageCount = packageCount;
    serviceCount = packageCount / 2;
    maintainerCount = packageCount / 4;
  }

  /** Returns the workload; installations and instances are in all but the first four sources. */
  public static Workload createWorkload(
      List<String> regions, int sourceCount, double scale, long seed) {
    checkArgument(
        sourceCount > SINGLE_SOURCE_COUNT,
        "the source count must be at least 5, got %s",
        sourceCount);
    checkArgument(scale >= 0.002, "the scale must be at least 0.002, got %s", scale);
    List<Workload.Source> sources =
        Workload.Source.listNumbered("inventory", regions.reversed(), sourceCount);
    var packages = new PackagesWorkload(seed, sources, (int) (scale * 40_000));
    return new Workload(
        "packages",
        sources,
        packages.createTables(),
        QueryTemplate.readTemplates("packages.sql", packages::drawParameters));
  }

  private List<Table> createTables() {
    return List.of(
        createTable(
            0,
            new Definition(
                "advisories",
                "advisory_id integer, ecosystem text, package text, severity text, published_on date",
                "advisory_id",
                List.of("ecosystem, package", "published_on")),
            packageCount / 2,
            this::addAdvisory),
        createTable(
            1,
            new Definition(
                "maintainers",
                "ecosystem text, package text, login text, role text",
                "",
                List.of("ecosystem, package", "login")),
            packageCount,
            this::addMaintainers),
        createTable(
            2,
            new Definition(
                "releases",
                "ecosystem text, package text, version text, license text, released_on date",
                "ecosystem, package, version",
                List.of("released_on")),
            packageCount,
            this::addReleases),
        createTable(
            2,
            new Definition(
                "dependencies",
                "ecosystem text, package text, version text, required_package text, scope text",
                "",
                List.of("ecosystem, package, version", "ecosystem, required_package")),
            packageCount,
            this::addDependencies),
        createTable(
            3,
            new Definition(
                "rotations",
                "team text, service text, engineer text, shift text",
                "",
                List.of("team, service", "engineer")),
            serviceCount,
            this::addRotations),
        createPartitionedTable(
            new Definition(
                "installations",
                "team text, service text, ecosystem text, package text, version text, installed_on date",
                "",
                List.of("team, service", "ecosystem, package, version")),
            serviceCount * INSTALLATIONS_PER_SERVICE,
            this::addInstallation),
        createPartitionedTable(
            new Definition(
                "instances",
                "host text, team text, service text, tier text",
                "",
                List.of("team, service", "host")),
            serviceCount * 10,
            this::addInstance));
  }

  private Table createTable(
      int sourceIndex, Definition definition, int idCount, RowGenerator generator) {
    return Table.createInSource(
        definition, sources.get(sourceIndex).name(), Table.Rows.generateForIds(idCount, generator));
  }

  private Table createPartitionedTable(Definition definition, int idCount, RowGenerator generator) {
    return Table.createInSources(
        definition,
        Workload.Source.selectNames(sources, SINGLE_SOURCE_COUNT, countPartitions()),
        Table.Rows.generateForIds(idCount, generator));
  }

  private void addAdvisory(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "advisory", id);
    int packageIndex = drawZipfRank(random, packageCount, 0.55);
    sink.addRow(
        0,
        id,
        getEcosystem(packageIndex),
        formatPackage(packageIndex),
        drawSkewed(random, SEVERITIES),
        drawDate(random));
  }

  private void addMaintainers(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "maintainer", id);
    for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
      sink.addRow(
          0,
          getEcosystem(id - 1),
          formatPackage(id - 1),
          drawLogin(random),
          remainingCount == 1 ? "owner" : "publisher");
    }
  }

  private void addReleases(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "release", id);
    for (int version = 0; version < VERSION_COUNT; version++) {
      sink.addRow(
          0,
          getEcosystem(id - 1),
          formatPackage(id - 1),
          formatVersion(version),
          drawSkewed(random, LICENSES),
          drawDate(random));
    }
  }

  /** Each version requires most of the same packages, all of the package's own ecosystem. */
  private void addDependencies(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "dependency", id);
    for (int remainingCount = random.nextInt(7); remainingCount > 0; remainingCount--) {
      String requiredPackage = formatPackage(drawPackageIndex(random));
      for (int version = random.nextInt(2); version < VERSION_COUNT; version++) {
        sink.addRow(
            0,
            getEcosystem(id - 1),
            formatPackage(id - 1),
            formatVersion(version),
            requiredPackage,
            drawBoolean(random, 0.7) ? "runtime" : "test");
      }
    }
  }

  private void addRotations(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "rotation", id);
    for (String shift : List.of("day", "evening", "night", "weekend")) {
      sink.addRow(
          0, formatTeam(id - 1), formatService(id - 1), drawEngineer(random, id - 1), shift);
    }
  }

  private void addInstallation(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "installation", id);
    int serviceIndex = drawServiceIndex(random);
    int packageIndex = drawPackageIndex(random);
    sink.addRow(
        drawPartitionIndex(random, serviceIndex),
        formatTeam(serviceIndex),
        formatService(serviceIndex),
        getEcosystem(packageIndex),
        formatPackage(packageIndex),
        drawBoolean(random, 0.01) ? null : formatVersion(random.nextInt(VERSION_COUNT)),
        drawDate(random));
  }

  private void addInstance(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "instance", id);
    int serviceIndex = drawServiceIndex(random);
    sink.addRow(
        drawPartitionIndex(random, serviceIndex),
        formatHost(random.nextInt(serviceCount * 2)),
        formatTeam(serviceIndex),
        formatService(serviceIndex),
        drawSkewed(random, List.of("production", "staging", "development")));
  }

  private Map<String, Object> drawParameters(RandomGenerator random) {
    int packageIndex = drawZipfRank(random, packageCount, 0.7);
    int serviceIndex = drawServiceIndex(random);
    return Map.of(
        "ecosystem", getEcosystem(packageIndex),
        "package", formatPackage(packageIndex),
        "team", formatTeam(serviceIndex),
        "service", formatService(serviceIndex),
        "engineer", drawEngineer(random, serviceIndex),
        "login", drawLogin(random),
        "host", formatHost(random.nextInt(serviceCount * 2)),
        "day", FIRST_DATE.plusDays(random.nextInt(DAY_COUNT - 30)));
  }

  private int countPartitions() {
    return sources.size() - SINGLE_SOURCE_COUNT;
  }

  /** Most rows of a service are in one partition, which no constraint declares. */
  private int drawPartitionIndex(RandomGenerator random, int serviceIndex) {
    return (drawBoolean(random, 0.7) ? serviceIndex : random.nextInt(serviceCount))
        % countPartitions();
  }

  private int drawPackageIndex(RandomGenerator random) {
    return drawZipfRank(random, packageCount, 0.8);
  }

  private int drawServiceIndex(RandomGenerator random) {
    return drawZipfRank(random, serviceCount, 0.5);
  }

  private String drawLogin(RandomGenerator random) {
    return "maintainer-" + formatHash(drawZipfRank(random, maintainerCount, 0.7));
  }

  private static String drawEngineer(RandomGenerator random, int serviceIndex) {
    return "engineer-%s@example.com"
        .formatted(formatHash(serviceIndex / SERVICES_PER_TEAM * 10 + random.nextInt(12)));
  }

  private static LocalDate drawDate(RandomGenerator random) {
    return FIRST_DATE.plusDays(random.nextInt(DAY_COUNT));
  }

  private static String getEcosystem(int packageIndex) {
    return ECOSYSTEMS.get(packageIndex % ECOSYSTEMS.size());
  }

  /** Each name occurs in every ecosystem. */
  private static String formatPackage(int packageIndex) {
    return "library-" + formatHash(packageIndex / ECOSYSTEMS.size());
  }

  private static String formatVersion(int version) {
    return (version + 1) + ".0.2";
  }

  private static String formatTeam(int serviceIndex) {
    return "team-" + formatHash(serviceIndex / SERVICES_PER_TEAM);
  }

  /** A name occurs in about ten teams, so the two columns of the key are correlated. */
  private String formatService(int serviceIndex) {
    return "service-" + formatHash(serviceIndex % Math.max(SERVICES_PER_TEAM, serviceCount / 10));
  }

  private static String formatHost(int hostIndex) {
    return formatHash(hostIndex) + ".hosts.example.com";
  }

  private static String formatHash(int index) {
    return Integer.toHexString((index + 1) * 0x9E3779B1);
  }
}
