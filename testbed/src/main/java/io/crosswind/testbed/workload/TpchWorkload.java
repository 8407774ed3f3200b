package io.crosswind.testbed.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.crosswind.testbed.workload.Table.Definition;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * TPC-H spread over sources, with its 22 queries.
 *
 * <p>{@code orders} and {@code lineitem} are partitioned over all sources by different hashes of
 * the order key, with no declared partition column, so they are not co-located. Each other table
 * resides in one source.
 */
public final class TpchWorkload {
  private static final Splitter FIELD_SPLITTER = Splitter.on('|');
  private static final int CHUNKS_PER_SCALE_UNIT = 60;

  private final List<String> sourceNames;
  private final double scale;

  private TpchWorkload(List<String> sourceNames, double scale) {
    this.sourceNames = sourceNames;
    this.scale = scale;
  }

  /** Returns the workload on {@code sourceCount} sources, assigned round-robin to the regions. */
  public static Workload createWorkload(List<String> regions, int sourceCount, double scale) {
    List<Workload.Source> sources = Workload.Source.listNumbered("tpch", regions, sourceCount);
    checkArgument(scale >= 0.001, "the scale must be at least 0.001, got %s", scale);
    var tpch = new TpchWorkload(sources.stream().map(Workload.Source::name).toList(), scale);
    return new Workload(
        "tpch",
        sources,
        tpch.createTables(),
        IntStream.rangeClosed(1, 22).mapToObj(TpchWorkload::readTemplate).toList());
  }

  /** Converts the generator library's Trino dialect: query 15's view becomes a CTE. */
  private static QueryTemplate readTemplate(int queryNumber) {
    String sql =
        SqlResources.readText(TpchTable.class, "queries/q%d.sql".formatted(queryNumber))
            .replaceAll("(?m)^--.*$", "")
            .replaceFirst("CREATE OR REPLACE VIEW revenue AS([^;]+);", "WITH revenue AS ($1)")
            .replace(";", "")
            .replaceAll("\\s+", " ")
            .strip();
    return new QueryTemplate("q%02d".formatted(queryNumber), 1, sql, _ -> Map.of());
  }

  private List<Table> createTables() {
    return List.of(
        createInSource(
            0,
            "customer",
            "c_custkey integer, c_name varchar(25), c_address varchar(40), c_nationkey integer,"
                + " c_phone char(15), c_acctbal numeric(15,2), c_mktsegment char(10),"
                + " c_comment varchar(117)",
            "c_custkey"),
        createInSource(
            1,
            "part",
            "p_partkey integer, p_name varchar(55), p_mfgr char(25), p_brand char(10),"
                + " p_type varchar(25), p_size integer, p_container char(10),"
                + " p_retailprice numeric(15,2), p_comment varchar(23)",
            "p_partkey"),
        createInSource(
            2,
            "supplier",
            "s_suppkey integer, s_name char(25), s_address varchar(40), s_nationkey integer,"
                + " s_phone char(15), s_acctbal numeric(15,2), s_comment varchar(101)",
            "s_suppkey"),
        // Below scale 0.01 the generator repeats (ps_partkey, ps_suppkey), so it is no primary key.
        createInSource(
            3,
            new Definition(
                "partsupp",
                "ps_partkey integer, ps_suppkey integer, ps_availqty integer,"
                    + " ps_supplycost numeric(15,2), ps_comment varchar(199)",
                "",
                List.of("ps_partkey, ps_suppkey"))),
        createInSource(
            4,
            "nation",
            "n_nationkey integer, n_name char(25), n_regionkey integer, n_comment varchar(152)",
            "n_nationkey"),
        createInSource(
            4,
            "region",
            "r_regionkey integer, r_name char(25), r_comment varchar(152)",
            "r_regionkey"),
        createPartitioned(
            1,
            new Definition(
                "orders",
                "o_orderkey bigint, o_custkey integer, o_orderstatus char(1),"
                    + " o_totalprice numeric(15,2), o_orderdate date, o_orderpriority char(15),"
                    + " o_clerk char(15), o_shippriority integer, o_comment varchar(79)",
                "o_orderkey",
                List.of("o_custkey"))),
        createPartitioned(
            32,
            new Definition(
                "lineitem",
                "l_orderkey bigint, l_partkey integer, l_suppkey integer, l_linenumber integer,"
                    + " l_quantity numeric(15,2), l_extendedprice numeric(15,2),"
                    + " l_discount numeric(15,2), l_tax numeric(15,2), l_returnflag char(1),"
                    + " l_linestatus char(1), l_shipdate date, l_commitdate date,"
                    + " l_receiptdate date, l_shipinstruct char(25), l_shipmode char(10),"
                    + " l_comment varchar(44)",
                "l_orderkey, l_linenumber",
                List.of("l_partkey, l_suppkey"))));
  }

  private Table createInSource(int sourceIndex, String name, String columns, String primaryKey) {
    return createInSource(sourceIndex, new Definition(name, columns, primaryKey, List.of()));
  }

  private Table createInSource(int sourceIndex, Definition definition) {
    return Table.createInSource(
        definition,
        sourceNames.get(sourceIndex % sourceNames.size()),
        createRows(definition.name(), 1, 1, 1));
  }

  private Table createPartitioned(int keysPerRange, Definition definition) {
    int chunkCount = (int) Math.ceil(scale * CHUNKS_PER_SCALE_UNIT);
    return Table.createInSources(
        definition,
        sourceNames,
        createRows(definition.name(), chunkCount, keysPerRange, sourceNames.size()));
  }

  /** Assigns ranges of {@code keysPerRange} values of the first column round-robin. */
  private Table.Rows createRows(
      String tableName, int chunkCount, int keysPerRange, int partitionCount) {
    TpchTable<?> table = TpchTable.getTable(tableName);
    return new Table.Rows(
        chunkCount,
        (chunkIndex, sink) -> {
          for (TpchEntity entity : table.createGenerator(scale, chunkIndex + 1, chunkCount)) {
            // Each line ends with a separator, which yields an empty last field.
            List<String> fields = FIELD_SPLITTER.splitToList(entity.toLine());
            sink.addRow(
                (int) (Long.parseLong(fields.getFirst()) / keysPerRange % partitionCount),
                fields.subList(0, fields.size() - 1).toArray());
          }
        });
  }
}
