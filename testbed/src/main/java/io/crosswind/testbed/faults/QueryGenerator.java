package io.crosswind.testbed.faults;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.crosswind.testbed.faults.VersionedTable.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws queries over the partitioned table {@code accounts} and the single table {@code owners}.
 */
record QueryGenerator(List<VersionedTable> accounts, VersionedTable owners) {
  private static final int RANGE_SIZE = 40;
  private static final int TIER_COUNT = 5;
  private static final int RANKED_ID_COUNT = 5_000;
  private static final Splitter VALUE_SPLITTER = Splitter.on(CheckedQuery.VALUE_SEPARATOR);

  /** Computes a query's rows, given each table's version. */
  private interface Model {
    Stream<List<?>> computeRows(ToLongFunction<VersionedTable> versions);
  }

  CheckedQuery drawQuery(RandomGenerator random) {
    VersionedTable first = accounts.get(random.nextInt(accounts.size()));
    VersionedTable second = accounts.get(random.nextInt(accounts.size()));
    int firstId = random.nextInt(VersionedTable.OWNER_COUNT - RANGE_SIZE);
    int percentile = random.nextInt(100);
    if (percentile < 3) {
      return createExport(Stream.of(first, second).distinct().toList());
    } else if (percentile < 6) {
      return createSlowScan(first);
    } else if (percentile < 10) {
      return createAggregate();
    } else if (percentile < 13) {
      return createRanking();
    } else if (percentile < 35) {
      return createFanOut(firstId);
    }
    return createLookup(first, percentile < 70 ? owners : second, firstId);
  }

  List<CheckedQuery> createOneQueryPerKind() {
    VersionedTable table = accounts.getLast();
    return List.of(
        createExport(accounts),
        createSlowScan(table),
        createSlowJoin(table),
        createAggregate(),
        createRanking(),
        createFanOut(0),
        createLookup(table, owners, 0),
        createLookup(table, table, 0));
  }

  private static CheckedQuery createLookup(VersionedTable left, VersionedTable right, int firstId) {
    return createWithVersionColumns(
        "lookup",
        "a.id, a.amount, o.id, o.amount",
        "accounts a JOIN %s o ON o.id = a.owner_id WHERE a.branch = '%s' AND o.branch = '%s' AND %s"
            .formatted(right.name(), left.source(), right.source(), formatRange("a.id", firstId)),
        Stream.of(left, right).distinct().toList(),
        versions ->
            IntStream.range(firstId, firstId + RANGE_SIZE)
                .mapToObj(id -> {
                  Row row = left.getRow(id, versions.applyAsLong(left));
                  Row owner = right.getRow(row.getOwnerId(), versions.applyAsLong(right));
                  return List.of(id, row.getAmount(), owner.id(), owner.getAmount());
                }));
  }

  private CheckedQuery createFanOut(int firstId) {
    return createWithVersionColumns(
        "fan_out",
        "a.branch, a.id, a.amount, o.amount",
        "owners o JOIN accounts a ON a.owner_id = o.id WHERE " + formatRange("o.id", firstId),
        listAllTables(),
        versions ->
            streamJoinedRows(accounts.stream(), versions)
                .filter(row -> row.owner.id() >= firstId && row.owner.id() < firstId + RANGE_SIZE)
                .map(row ->
                    List.of(
                        row.branch,
                        row.account.id(),
                        row.account.getAmount(),
                        row.owner.getAmount())));
  }

  private CheckedQuery createAggregate() {
    return createWithVersionColumns(
        "aggregate",
        "a.branch, o.amount % " + TIER_COUNT + ", count(*), sum(a.amount)",
        "accounts a JOIN owners o ON o.id = a.owner_id GROUP BY 1, 2",
        listAllTables(),
        versions ->
            streamJoinedRows(accounts.stream(), versions)
                .collect(
                    Collectors.groupingBy(
                        row -> Map.entry(row.branch, row.owner.getAmount() % TIER_COUNT),
                        Collectors.summarizingLong(row -> row.account.getAmount())))
                .entrySet()
                .stream()
                .map(group ->
                    List.of(
                        group.getKey().getKey(),
                        group.getKey().getValue(),
                        group.getValue().getCount(),
                        group.getValue().getSum())));
  }

  /** Its window may be divided into ranges, whose boundaries all stages must agree on. */
  private CheckedQuery createRanking() {
    return createWithVersionColumns(
        "ranking",
        "count(*), sum(position * id)",
        "(SELECT id, rank() OVER (ORDER BY amount) AS position FROM accounts WHERE id < %d) ranked"
            .formatted(RANKED_ID_COUNT),
        accounts,
        versions -> {
          List<Row> rows =
              accounts.stream()
                  .flatMap(table ->
                      table
                          .streamRows(versions.applyAsLong(table))
                          .filter(row -> row.id() < RANKED_ID_COUNT))
                  .sorted(Comparator.comparingLong(Row::getAmount))
                  .toList();
          long sum = 0;
          long rank = 1;
          for (int index = 0; index < rows.size(); index++) {
            rank =
                index > 0 && rows.get(index).getAmount() != rows.get(index - 1).getAmount()
                    ? index + 1
                    : rank;
            sum += rank * rows.get(index).id();
          }
          return Stream.of(List.of(rows.size(), sum));
        });
  }

  /** Its always-true predicate keeps the source busy, so that faults hit running stages. */
  private static CheckedQuery createSlowScan(VersionedTable table) {
    return createWithVersionColumns(
        "slow_scan",
        "count(*), sum(amount)",
        "accounts WHERE branch = '%s' AND md5(repeat(note, 12)) <> ''".formatted(table.source()),
        List.of(table),
        versions ->
            Stream.of(
                List.of(
                    table.rowCount(),
                    table
                        .streamRows(versions.applyAsLong(table))
                        .mapToLong(Row::getAmount)
                        .sum())));
  }

  /** Has finished, running and waiting stages at once, at two sources. */
  CheckedQuery createSlowJoin(VersionedTable table) {
    return createJoinTotals(
        "slow_join",
        table,
        "accounts a JOIN owners o ON o.id = a.owner_id WHERE a.branch = '%s' AND md5(repeat(a.note, 12)) <> ''"
            .formatted(table.source()));
  }

  /** Runs for long enough that its nodes are waited for, and that it meets several faults. */
  CheckedQuery createLongJoin(VersionedTable table) {
    return createJoinTotals(
        "long_join",
        table,
        "%s.paced_accounts a JOIN owners o ON o.id = a.owner_id".formatted(table.source()));
  }

  private CheckedQuery createJoinTotals(String kind, VersionedTable table, String fromClause) {
    return createWithVersionColumns(
        kind,
        "count(*), sum(a.amount), sum(o.amount)",
        fromClause,
        List.of(table, owners),
        versions -> {
          List<JoinedRow> rows = streamJoinedRows(Stream.of(table), versions).toList();
          return Stream.of(
              List.of(
                  rows.size(),
                  rows.stream().mapToLong(row -> row.account.getAmount()).sum(),
                  rows.stream().mapToLong(row -> row.owner.getAmount()).sum()));
        });
  }

  /** A plain scan, which can stream. Its rows carry their own versions. */
  private static CheckedQuery createExport(List<VersionedTable> tables) {
    String branches =
        tables.stream().map(table -> "'" + table.source() + "'").collect(Collectors.joining(", "));
    return new CheckedQuery(
        "export",
        "SELECT branch, version, id, amount FROM accounts WHERE branch IN (" + branches + ")",
        tables,
        rows ->
            mapToVersions(
                tables,
                table ->
                    rows.stream()
                        .filter(row -> row.startsWith(table.source()))
                        .mapToLong(row -> Long.parseLong(VALUE_SPLITTER.splitToList(row).get(1)))
                        .max()
                        .orElse(0)),
        versions ->
            tables.stream()
                .flatMap(table ->
                    table
                        .streamRows(requireNonNull(versions.get(table)))
                        .map(row ->
                            List.of(table.source(), row.version(), row.id(), row.getAmount())))
                .map(CheckedQuery::formatRow));
  }

  /** Appends one scalar subquery per table to the select list; each yields the table's version. */
  private static CheckedQuery createWithVersionColumns(
      String kind, String columns, String fromClause, List<VersionedTable> tables, Model model) {
    String versionColumns =
        tables.stream()
            .map(table -> "(" + table.buildVersionSql() + ")")
            .collect(Collectors.joining(", "));
    return new CheckedQuery(
        kind,
        "SELECT %s, %s FROM %s".formatted(columns, versionColumns, fromClause),
        tables,
        rows -> {
          List<String> values = VALUE_SPLITTER.splitToList(rows.getFirst());
          int firstIndex = values.size() - tables.size();
          return mapToVersions(
              tables, table -> Long.valueOf(values.get(firstIndex + tables.indexOf(table))));
        },
        versions ->
            model
                .computeRows(table -> requireNonNull(versions.get(table)))
                .map(row -> {
                  var values = new ArrayList<Object>(row);
                  tables.forEach(table -> values.add(versions.get(table)));
                  return CheckedQuery.formatRow(values);
                }));
  }

  private static Map<VersionedTable, Long> mapToVersions(
      List<VersionedTable> tables, Function<VersionedTable, Long> readVersion) {
    var versions = new LinkedHashMap<VersionedTable, Long>();
    tables.forEach(table -> versions.put(table, readVersion.apply(table)));
    return versions;
  }

  private record JoinedRow(String branch, Row account, Row owner) {}

  private Stream<JoinedRow> streamJoinedRows(
      Stream<VersionedTable> tables, ToLongFunction<VersionedTable> versions) {
    long ownersVersion = versions.applyAsLong(owners);
    return tables.flatMap(table ->
        table
            .streamRows(versions.applyAsLong(table))
            .map(row ->
                new JoinedRow(
                    table.source(), row, owners.getRow(row.getOwnerId(), ownersVersion))));
  }

  List<VersionedTable> listAllTables() {
    return Stream.concat(accounts.stream(), Stream.of(owners)).toList();
  }

  private static String formatRange(String column, int firstId) {
    return "%s BETWEEN %d AND %d".formatted(column, firstId, firstId + RANGE_SIZE - 1);
  }
}
