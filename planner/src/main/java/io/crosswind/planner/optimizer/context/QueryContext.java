package io.crosswind.planner.optimizer.context;

import io.crosswind.planner.schema.LogicalTable;
import io.crosswind.planner.schema.LogicalTable.Partition;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.sql.AliasGenerator;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Call;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry;
import io.crosswind.planner.sql.FromEntry.Derived;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import io.crosswind.planner.sql.Trees;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** What all planning steps of one query share. Confined to one thread at a time. */
public final class QueryContext {
  public final PlanningRequest request;
  public final AliasGenerator aliases = new AliasGenerator();
  public final FunctionTraits functions;
  public final TypeResolver types;

  /**
   * The largest value of each rank whose rows can pass the filters on it, by the alias of an entry
   * of the rank's block and the call. Calls without columns are equal in every block.
   */
  public final Map<Map.Entry<String, Call>, Long> rankLimits = new HashMap<>();

  private final EnumSet<Rewrite> enabledRewrites = EnumSet.allOf(Rewrite.class);
  private final List<KeySource> keySources = new ArrayList<>();
  private final Map<String, List<String>> sourcesByAlias = new HashMap<>();
  private final Map<TableName, Map<String, SourceTable>> partitionsByTable = new HashMap<>();
  private final Map<Map.Entry<String, Expression>, Column> exposedColumns = new HashMap<>();

  private boolean dependsOnNode;
  private boolean hasPortableSettings = true;

  public QueryContext(PlanningRequest request) {
    this.request = request;
    this.functions = new FunctionTraits(request.resolver());
    this.types = new TypeResolver(request.catalog(), request.resolver());
    Set<String> disabledNames = request.options().disabledRewrites();
    enabledRewrites.removeIf(rewrite ->
        disabledNames.contains("all") || disabledNames.contains(rewrite.getOptionName()));
    if (!request.settings().equals(request.settings().toPortable())) {
      markSettingsNotPortable();
    }
  }

  /** Returns whether every source prints values as the private PostgreSQL does for the client. */
  public boolean hasPortableSettings() {
    return hasPortableSettings;
  }

  public void markSettingsNotPortable() {
    hasPortableSettings = false;
    keepOnlyFilterPushdown();
  }

  public void keepOnlyFilterPushdown() {
    enabledRewrites.retainAll(EnumSet.of(Rewrite.FILTER_PUSHDOWN, Rewrite.PARTITION_PRUNING));
  }

  /** Returns the result of {@code action} under {@link #keepOnlyFilterPushdown}. */
  public <T> T runWithOnlyFilterPushdown(Supplier<T> action) {
    Set<Rewrite> enabledBefore = EnumSet.copyOf(enabledRewrites);
    keepOnlyFilterPushdown();
    T result = action.get();
    enabledRewrites.addAll(enabledBefore);
    return result;
  }

  public boolean isEnabled(Rewrite rewrite) {
    return enabledRewrites.contains(rewrite);
  }

  /** Returns whether the query reads the private PostgreSQL's catalog or describes its session. */
  public boolean dependsOnNode() {
    return dependsOnNode;
  }

  public void setDependsOnNode(boolean value) {
    dependsOnNode = value;
  }

  public boolean isRandom() {
    return request.options().randomPlanSeed() != 0;
  }

  public LogicalTable getTable(TableName name) {
    return Objects.requireNonNull(request.catalog().tables().get(name));
  }

  /** Returns the partitions of a logical table by source, in the configured order. */
  public Map<String, SourceTable> getPartitions(TableName name) {
    return partitionsByTable.computeIfAbsent(
        name,
        _ -> {
          Map<String, SourceTable> partitions = new LinkedHashMap<>();
          for (Partition partition : getTable(name).partitions()) {
            partitions.put(partition.table().source(), partition.table());
          }
          return partitions;
        });
  }

  public SourceTable getPartition(TableName name, String source) {
    return Objects.requireNonNull(getPartitions(name).get(source));
  }

  /** Returns the sources that the table entry {@code alias} must read: at least one. */
  public List<String> listSources(String alias, TableName name) {
    return sourcesByAlias.computeIfAbsent(alias, _ -> List.copyOf(getPartitions(name).keySet()));
  }

  public void setSources(String alias, List<String> sources) {
    sourcesByAlias.put(alias, sources);
  }

  /** Returns the ID of {@code keySource}, which is the same for equal key sources. */
  public int registerKeySource(KeySource keySource) {
    if (!keySources.contains(keySource)) {
      keySources.add(keySource);
    }
    return keySources.indexOf(keySource);
  }

  public List<KeySource> listKeySources() {
    return keySources;
  }

  /** Returns the column under which the entry {@code alias} outputs {@code expression}. */
  public Column exposeExpression(String alias, Expression expression) {
    if (expression instanceof Column column && column.relation().equals(alias)) {
      return column;
    }
    return exposedColumns.computeIfAbsent(
        Map.entry(alias, expression),
        _ -> {
          String prefix =
              switch (expression) {
                case Column column -> column.name();
                case Call call -> call.name().toLowerCase(Locale.ROOT).replace("\"", "");
                default -> "value";
              };
          Column column;
          do {
            column = new Column(alias, aliases.createAlias(prefix));
          } while (types.isDefined(column));
          types.defineColumn(column, expression);
          return column;
        });
  }

  /** Returns an inner-joined derived table with a new alias. */
  public FromEntry createDerivedEntry(Query query) {
    List<String> names = IntStream.range(0, query.getColumnCount()).mapToObj(i -> "c" + i).toList();
    FromEntry entry = FromEntry.of(aliases.createAlias("derived"), new Derived(query), names);
    types.defineEntry(entry);
    return entry;
  }

  /** Returns a copy of {@code query} whose entries have new aliases. */
  public Query renameEntries(Query query) {
    Map<String, String> newAliases = new HashMap<>();
    Expressions.listEntries(query)
        .forEach(entry -> newAliases.put(entry.alias(), aliases.createAlias(entry.alias())));
    UnaryOperator<FromEntry> renamer =
        entry ->
            new FromEntry(
                newAliases.getOrDefault(entry.alias(), entry.alias()),
                entry.relation(),
                entry.columnNames(),
                entry.joinType(),
                entry.on());
    Query renamed =
        Trees.rewriteBlocks(
            Trees.rewrite(
                query,
                node ->
                    node instanceof Column(var alias, var name)
                        ? new Column(newAliases.getOrDefault(alias, alias), name)
                        : node),
            select -> select.withFrom(Trees.mapList(select.from(), renamer)));
    types.defineEntries(renamed);
    return renamed;
  }

  /** Returns {@code SELECT * FROM (query)}. */
  public Select wrapQuery(Query query) {
    FromEntry entry = createDerivedEntry(query);
    return Select.of(entry.listColumns(), List.of(entry), List.of());
  }
}
