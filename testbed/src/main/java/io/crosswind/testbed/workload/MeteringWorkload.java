package io.crosswind.testbed.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static io.crosswind.testbed.workload.Distributions.createRowRandom;
import static io.crosswind.testbed.workload.Distributions.drawBoolean;
import static io.crosswind.testbed.workload.Distributions.drawSkewed;
import static io.crosswind.testbed.workload.Distributions.drawZipfRank;

import io.crosswind.testbed.workload.Table.Definition;
import io.crosswind.testbed.workload.Table.RowGenerator;
import io.crosswind.testbed.workload.Table.RowSink;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * An electricity utility, as a counterpart to the freight workload: uuid, text, {@code char(n)},
 * composite and expression keys, no index on any join column of a large table, and no declared
 * partition column. Scale 1 has 100,000 meters and 6 million readings.
 */
public final class MeteringWorkload {
  private static final LocalDate FIRST_DATE = LocalDate.of(2026, 1, 1);
  private static final int DAY_COUNT = 60;
  private static final int SUBSTATION_COUNT = 500;
  private static final int TARIFF_COUNT = 40;
  private static final int SINGLE_SOURCE_COUNT = 4;

  private final long seed;
  private final List<Workload.Source> sources;
  private final int meterCount;
  private final int accountCount;

  private MeteringWorkload(long seed, List<Workload.Source> sources, int meterCount) {
    this.seed = seed;
    this.sources = sources;
    this.meterCount = meterCount;
    accountCount = meterCount / 2;
  }

  /** Returns the workload; the readings are partitioned over all but the first four sources. */
  public static Workload createWorkload(
      List<String> regions, int sourceCount, double scale, long seed) {
    checkArgument(
        sourceCount > SINGLE_SOURCE_COUNT,
        "the source count must be at least 5, got %s",
        sourceCount);
    checkArgument(scale >= 0.001, "the scale must be at least 0.001, got %s", scale);
    List<Workload.Source> sources =
        Workload.Source.listNumbered("utility", regions.reversed(), sourceCount);
    var metering = new MeteringWorkload(seed, sources, (int) (scale * 100_000));
    return new Workload(
        "metering",
        sources,
        metering.createTables(),
        QueryTemplate.readTemplates("metering.sql", metering::drawParameters));
  }

  private List<Table> createTables() {
    return List.of(
        createTable(
            2,
            "accounts",
            "account_id uuid, email text, plan text",
            "account_id",
            accountCount,
            this::addAccount),
        createTable(
            3,
            "meters",
            "serial text, account_id uuid, grid_code char(6), tariff varchar(8), phase_count smallint",
            "serial",
            meterCount,
            this::addMeter),
        createTable(
            1,
            "substations",
            "grid_code char(6), district text",
            "grid_code",
            SUBSTATION_COUNT,
            (id, sink) -> sink.addRow(0, "G" + id, "district " + id % 25)),
        createTable(
            1,
            "tariffs",
            "tariff varchar(8), phase_count smallint, price numeric(6,4)",
            "tariff, phase_count",
            TARIFF_COUNT * 2,
            (id, sink) ->
                sink.addRow(
                    0,
                    "T" + (id - 1) / 2,
                    id % 2 * 2 + 1,
                    BigDecimal.valueOf(1_500L + id * 13L, 4))),
        createTable(
            0,
            "bills",
            "account_id uuid, period date, amount numeric(10,2), is_paid boolean",
            "",
            accountCount,
            this::addBills),
        createTable(
            1,
            "tickets",
            "ticket_id integer, sender text, opened_on date, topic text",
            "ticket_id",
            meterCount,
            this::addTicket),
        Table.createInSources(
            new Definition(
                "readings", "serial text, read_on date, kwh numeric(8,3)", "", List.of()),
            Workload.Source.selectNames(
                sources, SINGLE_SOURCE_COUNT, sources.size() - SINGLE_SOURCE_COUNT),
            Table.Rows.generateForIds(meterCount * DAY_COUNT, this::addReading)));
  }

  private Table createTable(
      int sourceIndex,
      String name,
      String columns,
      String primaryKey,
      int idCount,
      RowGenerator generator) {
    return Table.createInSource(
        new Definition(name, columns, primaryKey, List.of()),
        sources.get(sourceIndex).name(),
        Table.Rows.generateForIds(idCount, generator));
  }

  private void addAccount(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "account", id);
    sink.addRow(
        0,
        getAccountId(id),
        formatEmail(id),
        drawSkewed(random, List.of("home", "business", "industrial")));
  }

  private void addMeter(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "meter", id);
    sink.addRow(
        0,
        formatSerial(id),
        drawBoolean(random, 0.02) ? null : getAccountId(drawAccountNumber(random)),
        "G" + (drawZipfRank(random, SUBSTATION_COUNT, 0.5) + 1),
        "T" + drawZipfRank(random, TARIFF_COUNT, 0.9),
        drawBoolean(random, 0.8) ? 1 : 3);
  }

  private void addBills(int accountNumber, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "bill", accountNumber);
    for (int month = 0; month < 12; month++) {
      sink.addRow(
          0,
          getAccountId(accountNumber),
          FIRST_DATE.minusMonths(month),
          BigDecimal.valueOf(random.nextInt(2_000, 90_000), 2),
          drawBoolean(random, 0.95));
    }
  }

  private void addTicket(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "ticket", id);
    String email = formatEmail(drawAccountNumber(random));
    sink.addRow(
        0,
        id,
        drawBoolean(random, 0.3) ? email.toUpperCase(Locale.ROOT) : email,
        FIRST_DATE.plusDays(random.nextInt(DAY_COUNT)),
        drawSkewed(random, List.of("billing", "outage", "move", "meter")));
  }

  private void addReading(int id, RowSink sink) {
    RandomGenerator random = createRowRandom(seed, "reading", id);
    int meterId = (id - 1) % meterCount + 1;
    if (drawBoolean(random, 0.99)) {
      sink.addRow(
          meterId % (sources.size() - SINGLE_SOURCE_COUNT),
          formatSerial(meterId),
          FIRST_DATE.plusDays((id - 1) / meterCount),
          drawBoolean(random, 0.005) ? null : BigDecimal.valueOf(random.nextInt(500, 60_000), 3));
    }
  }

  private Map<String, Object> drawParameters(RandomGenerator random) {
    int accountNumber = drawAccountNumber(random);
    return Map.of(
        "account_id", getAccountId(accountNumber),
        "email", formatEmail(accountNumber),
        "serial", formatSerial(random.nextInt(meterCount) + 1),
        "grid_code", "G" + (drawZipfRank(random, SUBSTATION_COUNT, 0.5) + 1),
        "district", "district " + random.nextInt(25),
        "day", FIRST_DATE.plusDays(random.nextInt(7, DAY_COUNT)));
  }

  private int drawAccountNumber(RandomGenerator random) {
    return drawZipfRank(random, accountCount, 0.6) + 1;
  }

  private UUID getAccountId(int accountNumber) {
    RandomGenerator random = createRowRandom(seed, "account_id", accountNumber);
    return new UUID(random.nextLong(), random.nextLong());
  }

  private static String formatEmail(int accountNumber) {
    return "user" + accountNumber + "@example.com";
  }

  private static String formatSerial(int meterId) {
    return "MTR-" + Integer.toHexString(meterId * 0x9E3779B1);
  }
}
