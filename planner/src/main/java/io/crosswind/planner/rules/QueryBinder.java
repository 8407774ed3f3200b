package io.crosswind.planner.rules;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Call;
import io.crosswind.planner.algebra.Scalar.Constant;
import io.crosswind.planner.algebra.Scalar.Parameter;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.VariableAllocator;
import io.crosswind.planner.algebra.Volatility;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.schema.PartitionSummary;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.TableTraits;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replaces the parameters and the clock with constants, and gives each scan its partitions. */
public final class QueryBinder {
  /** A parameter whose copies would be longer in total is read from a common table. */
  private static final int MAX_REPEATED_CHARACTER_COUNT = 4 << 20;

  private final PlanningRequest request;
  private final VariableAllocator allocator;
  private final ClockBinder clock;
  private final Map<Parameter, Integer> sharedTableIds = new LinkedHashMap<>();

  /** The subqueries that read a shared parameter. */
  private final Set<Scalar> sharedValues = Sets.newIdentityHashSet();

  /** One element for each scan of a table that reads the clock of its statement at a source. */
  private final List<TableName> sourceClockTables = new ArrayList<>();

  private boolean readsClockView;

  private QueryBinder(PlanningRequest request, VariableAllocator allocator) {
    this.request = request;
    this.allocator = allocator;
    clock = new ClockBinder(request.clock());
  }

  public static Relation bindQuery(PlanningRequest request, VariableAllocator allocator) {
    var binder = new QueryBinder(request, allocator);
    binder.findSharedParameters();
    Relation relation =
        Relations.rewrite(
            Relations.rewriteScalars(
                VolatileWindowKeys.resolveReferences(request.relation()), binder::bindNode),
            binder::bindScan);
    relation =
        RelativeTimeLiterals.rewriteCasts(
            relation, allocator, binder.clock::readClock, binder.sourceClockTables.isEmpty());
    binder.checkClocks();
    for (Map.Entry<Parameter, Integer> shared : binder.sharedTableIds.entrySet()) {
      Scalar value = binder.bindParameter(shared.getKey());
      var row =
          new Values(List.of(allocator.createVariable(value.type())), List.of(List.of(value)));
      relation = new With(shared.getValue(), row, relation);
    }
    return relation;
  }

  /** Returns whether a parameter's text stands for the query's {@code now()}. */
  public static boolean isClockParameter(String text, ValueType type) {
    return ClockBinder.isClockType(type) && text.strip().equalsIgnoreCase("now");
  }

  /** Refuses a query that would see two values of {@code now()}. */
  private void checkClocks() {
    for (TableName table : sourceClockTables) {
      if (clock.hasReadClock()
          || readsClockView
          || (sourceClockTables.size() > 1 && hasCopies(table))) {
        throw new QueryException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "%s reads its source's now() in a function, or in a view that has security_barrier or whose tables the source role cannot read, so the query would see two times; read it once, in a WITH query, and write the query's own time as a constant"
                .formatted(table.name()));
      }
    }
  }

  /** The scans of one source share its clock, but those of a table with copies may read several. */
  private boolean hasCopies(TableName name) {
    return !requireNonNull(request.catalog().tables().get(name)).copies().isEmpty();
  }

  private void findSharedParameters() {
    if (request.parameters().isEmpty()) {
      return;
    }
    Map<Parameter, Long> characterCounts = new HashMap<>();
    Relations.rewriteScalars(
        request.relation(),
        node -> {
          if (node instanceof Parameter parameter) {
            long length = Objects.requireNonNullElse(findText(parameter), "").length();
            if (characterCounts.merge(parameter, length, Long::sum)
                > Math.max(length, MAX_REPEATED_CHARACTER_COUNT)) {
              sharedTableIds.computeIfAbsent(parameter, _ -> allocator.createTableId());
            }
          }
          return node;
        });
  }

  private @Nullable String findText(Parameter parameter) {
    return request.parameters().get(parameter.number() - 1).text();
  }

  private Scalar bindNode(Scalar node) {
    return switch (node) {
      case Parameter parameter when sharedTableIds.containsKey(parameter) -> {
        int tableId = requireNonNull(sharedTableIds.get(parameter));
        yield shareValue(
            new CommonTableScan(tableId, List.of(allocator.createVariable(parameter.type()))));
      }
      case Call call when isFunctionOfSharedValue(call) -> evaluateOnce(call);
      case Parameter parameter -> bindParameter(parameter);
      default -> clock.bindCall(node);
    };
  }

  private Scalar shareValue(Relation row) {
    var value = new Subquery(SubqueryKind.SCALAR, row, null, row.columns().getFirst().type());
    sharedValues.add(value);
    return value;
  }

  private boolean isFunctionOfSharedValue(Call call) {
    return !sharedValues.isEmpty()
        && call.routine().volatility() != Volatility.VOLATILE
        && !call.routine().returnsSet()
        && call.arguments().stream().anyMatch(sharedValues::contains)
        && call.arguments().stream()
            .allMatch(each -> each instanceof Constant || sharedValues.contains(each));
  }

  /** PostgreSQL would fold the call of a constant, but repeats that of a subquery for each row. */
  private Scalar evaluateOnce(Call call) {
    Scalar argument =
        call.arguments().stream().filter(sharedValues::contains).findFirst().orElseThrow();
    Relation row = ((Subquery) argument).relation();
    List<Scalar> arguments =
        call.arguments().stream()
            .map(each -> each.equals(argument) ? row.columns().getFirst() : each)
            .toList();
    var value =
        new Assignment(
            allocator.createVariable(call.type()),
            new Call(call.routine(), arguments, call.type()));
    return shareValue(new Relation.Project(row, List.of(value), false));
  }

  private Scalar bindParameter(Parameter parameter) {
    String text = findText(parameter);
    return text != null && isClockParameter(text, parameter.type())
        ? ClockBinder.castTime(clock.readClock(), parameter.type())
        : new Constant(text, parameter.type());
  }

  private Relation bindScan(Relation operator) {
    if (!(operator instanceof Scan scan)) {
      return operator;
    }
    var summary = PartitionSummary.of(requireNonNull(request.catalog().tables().get(scan.table())));
    List<TableTraits> partitions = summary.traits();
    boolean readsSourceClock = partitions.stream().anyMatch(TableTraits::readsClock);
    if (readsSourceClock) {
      sourceClockTables.add(scan.table());
    } else if (partitions.stream().anyMatch(each -> each.clockDefinition() != null)) {
      readsClockView = true;
    }
    return new Scan(
        scan.table(),
        scan.columnNames(),
        scan.columns(),
        summary.indexes(),
        scan.isOnly(),
        scan.sample(),
        readsSourceClock || !partitions.stream().allMatch(TableTraits::isDeterministic));
  }
}
