package io.crosswind.planner.locality;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.crosswind.planner.algebra.Assignment;
import io.crosswind.planner.algebra.Determinism;
import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Relation.Aggregate;
import io.crosswind.planner.algebra.Relation.CommonTableScan;
import io.crosswind.planner.algebra.Relation.DistinctOn;
import io.crosswind.planner.algebra.Relation.Filter;
import io.crosswind.planner.algebra.Relation.Join;
import io.crosswind.planner.algebra.Relation.JoinKind;
import io.crosswind.planner.algebra.Relation.Limit;
import io.crosswind.planner.algebra.Relation.Project;
import io.crosswind.planner.algebra.Relation.Recursion;
import io.crosswind.planner.algebra.Relation.Scan;
import io.crosswind.planner.algebra.Relation.SetOperation;
import io.crosswind.planner.algebra.Relation.SetOperator;
import io.crosswind.planner.algebra.Relation.Sort;
import io.crosswind.planner.algebra.Relation.TableFunction;
import io.crosswind.planner.algebra.Relation.Values;
import io.crosswind.planner.algebra.Relation.Window;
import io.crosswind.planner.algebra.Relation.With;
import io.crosswind.planner.algebra.Relations;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Subquery;
import io.crosswind.planner.algebra.Scalar.SubqueryKind;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Scalars;
import io.crosswind.planner.dataflow.Orderings;
import io.crosswind.planner.dialect.Dialect;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.transfer.JoinGraph;
import io.crosswind.planner.transfer.KeyFilterPushdown;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Location} of the subtrees of one query. */
public final class Locator {
  /** A longer list travels as parameters instead of in the text of each source's statement. */
  private static final int MAX_PRINTED_ROW_COUNT = 100;

  /**
   * The same for a function's arguments, such as an uploaded table. A source would spool its rows.
   */
  private static final int MAX_PRINTED_CHARACTER_COUNT = 8192;

  private final Catalog catalog;
  private final Dialect dialect;
  private final Predicate<Relation> isAllowed;
  private final IdentityHashMap<Relation, Optional<Location>> locations = new IdentityHashMap<>();
  private final IdentityHashMap<Relation, Set<Integer>> freeTables = new IdentityHashMap<>();
  private final Set<Relation> partialOperators = Sets.newIdentityHashSet();

  /** Only operators that {@code isAllowed} accepts go to a source. */
  public Locator(Catalog catalog, Dialect dialect, Predicate<Relation> isAllowed) {
    this.catalog = catalog;
    this.dialect = dialect;
    this.isAllowed = isAllowed;
  }

  /** Returns the location of a subtree that reads source tables, and no table of an outer WITH. */
  public Optional<Location> findLocation(Relation relation) {
    return locateSubtree(relation)
        .filter(each -> !each.isAnywhere() && listFreeTables(relation).isEmpty());
  }

  public boolean isLocal(Relation relation) {
    return findLocation(relation).isPresent();
  }

  /** Declares that the consumer of {@code operator} accepts its results for any split of rows. */
  public void markPartial(Relation operator) {
    partialOperators.add(operator);
  }

  public boolean isPartial(Relation operator) {
    return partialOperators.contains(operator);
  }

  /** Returns whether each of {@code sources} evaluates this one operator exactly. */
  public boolean canEvaluate(Relation operator, List<String> sources) {
    return isAllowed.test(operator)
        && sources.stream().allMatch(source -> dialect.canEvaluateOperator(operator, source));
  }

  /**
   * Returns the conjuncts of a weaker {@code condition} that the sources of {@code input} evaluate.
   */
  public List<Scalar> listImpliedConditions(Relation input, Scalar condition) {
    return findLocation(input).stream()
        .flatMap(location -> location.sources().stream())
        .flatMap(source -> dialect.findImpliedCondition(condition, source).stream())
        .limit(1)
        .filter(implied -> isLocal(new Filter(input, implied)))
        .flatMap(implied -> Scalars.listConjuncts(implied).stream())
        .toList();
  }

  /** Returns the common tables that the subtree reads and does not define. */
  public Set<Integer> listFreeTables(Relation relation) {
    Set<Integer> tables = freeTables.get(relation);
    if (tables == null) {
      tables = new HashSet<>();
      for (Relation child : Relations.listChildren(relation)) {
        tables.addAll(listFreeTables(child));
      }
      switch (relation) {
        case CommonTableScan scan -> tables.add(scan.tableId());
        case With with -> tables.remove(with.tableId());
        case Recursion recursion -> tables.remove(recursion.tableId());
        default -> {}
      }
      freeTables.put(relation, tables);
    }
    return tables;
  }

  /** Returns the scans whose rows a local subtree processes one at a time, or partially. */
  public List<Scan> listDivisibleScans(Relation relation) {
    // Each part of a divided statement evaluates the subqueries again.
    if (!Relations.listScalars(relation).stream()
        .flatMap(scalar -> Scalars.listSubqueries(scalar).stream())
        .allMatch(subquery ->
            subquery.kind() != SubqueryKind.ARRAY
                && Determinism.isDeterministic(subquery.relation()))) {
      return List.of();
    }
    return switch (relation) {
      case Scan scan -> scan.isVolatile() || scan.sample() != null ? List.of() : List.of(scan);
      case Filter filter -> listDivisibleScans(filter.input());
      case Project project -> listDivisibleScans(project.input());
      case Limit limit when limit.isBarrier() && limit.order().isEmpty() ->
          listDivisibleScans(limit.input());
      case Aggregate aggregate when isPartial(aggregate) -> listDivisibleScans(aggregate.input());
      case Join join when join.kind() != JoinKind.FULL -> {
        List<Scan> scans = new ArrayList<>();
        if (Determinism.isDeterministic(join.right())) {
          scans.addAll(listDivisibleScans(join.left()));
        }
        if (JoinGraph.isReorderable(join) && Determinism.isDeterministic(join.left())) {
          scans.addAll(listDivisibleScans(join.right()));
        }
        yield scans;
      }
      default -> List.of();
    };
  }

  private Optional<Location> locateSubtree(Relation relation) {
    Optional<Location> location = locations.get(relation);
    if (location == null) {
      location =
          Optional.ofNullable(locateOperator(relation))
              .map(own -> addSubqueries(relation, own))
              .filter(own -> own.isAnywhere() || canEvaluateWithConstants(relation, own.sources()));
      locations.put(relation, location);
    }
    return location;
  }

  /** Also checks the children without tables, whose source was unknown until now. */
  private boolean canEvaluateWithConstants(Relation operator, List<String> sources) {
    return canEvaluate(operator, sources)
        && Relations.listChildren(operator).stream()
            .filter(child -> locateSubtree(child).filter(Location::isAnywhere).isPresent())
            .noneMatch(child -> Relations.contains(child, each -> !canEvaluate(each, sources)));
  }

  private @Nullable Location locateOperator(Relation relation) {
    return switch (relation) {
      case Scan scan -> ScanLocations.locateScan(scan, catalog);
      case Values values -> values.rows().size() > MAX_PRINTED_ROW_COUNT ? null : Location.ANYWHERE;
      case TableFunction function ->
          countConstantCharacters(function.item()) > MAX_PRINTED_CHARACTER_COUNT
              ? null
              : Location.ANYWHERE;
      case CommonTableScan _ -> Location.ANY_ONE_SOURCE;
      case Relation.Input _ -> null;
      case Join join -> locateJoin(join);
      case SetOperation _, With _, Recursion _ -> locateTogether(relation);
      case Filter _, Project _, Aggregate _, Window _, DistinctOn _, Sort _, Limit _ ->
          locateSubtree(Relations.listInputs(relation).getFirst())
              .map(input -> locateUnary(relation, input))
              .orElse(null);
    };
  }

  private static long countConstantCharacters(Scalar scalar) {
    return scalar instanceof Scalar.Constant(String text, var _) && text != null
        ? text.length()
        : Scalars.listOperands(scalar).stream().mapToLong(Locator::countConstantCharacters).sum();
  }

  private @Nullable Location locateUnary(Relation operator, Location input) {
    if (operator instanceof Project project) {
      return input.withKeys(
          project.assignments().stream()
              .filter(assignment -> input.isKey(assignment.value()))
              .map(Assignment::variable)
              .collect(Collectors.toSet()));
    }
    if (operator instanceof Filter
        || (operator instanceof Limit limit
            && limit.isBarrier()
            && limit.order().isEmpty()
            && !Orderings.isOrdered(limit.input()))) {
      return input;
    }
    if (input.isAnywhere()) {
      return Location.ANY_ONE_SOURCE;
    }
    List<Variable> keys = KeyFilterPushdown.listGroupKeys(operator);
    Set<Variable> keptKeys = Set.copyOf(Sets.intersection(input.partitionKeys(), Set.copyOf(keys)));
    if (input.isPartitioned() && keptKeys.isEmpty() && !isPartial(operator)) {
      return null;
    }
    return operator instanceof Aggregate ? input.withKeys(keptKeys) : input;
  }

  private @Nullable Location locateJoin(Join join) {
    Location left = locateSubtree(join.left()).orElse(null);
    if (left == null) {
      return null;
    }
    if (left.isPartitioned() && isBoundToSource(join.right(), left)) {
      return left;
    }
    Location right = locateSubtree(join.right()).orElse(null);
    if (right == null) {
      return null;
    }
    JoinKind kind = join.kind();
    if (!left.isPartitioned() && !right.isPartitioned()) {
      return mergeLocations(left, right);
    }
    if (right.isAnywhere()) {
      return kind == JoinKind.FULL || right.needsOneSource() ? null : left;
    }
    if (left.isAnywhere()) {
      return kind != JoinKind.INNER || left.needsOneSource() ? null : right;
    }
    List<String> sources =
        left.sources().stream().filter(Set.copyOf(right.sources())::contains).toList();
    boolean keepsPreservedSources =
        switch (kind) {
          case INNER, SEMI -> !sources.isEmpty();
          case LEFT, ANTI -> sources.size() == left.sources().size();
          case FULL -> left.sources().equals(right.sources());
        };
    if (!keepsPreservedSources || !left.isColocated(right, join.condition())) {
      return null;
    }
    Set<Variable> keys =
        switch (kind) {
          case INNER -> Set.copyOf(Sets.union(left.partitionKeys(), right.partitionKeys()));
          case LEFT, SEMI, ANTI -> left.partitionKeys();
          case FULL -> Set.of();
        };
    return new Location(sources, keys, left.layout(), false);
  }

  /** Returns the one source of both locations, or null if they have none. */
  private static @Nullable Location mergeLocations(Location first, Location second) {
    if (first.isPartitioned() || second.isPartitioned()) {
      return null;
    }
    if (first.isAnywhere() || second.isAnywhere()) {
      return !first.isAnywhere() || (second.isAnywhere() && first.needsOneSource())
          ? first
          : second;
    }
    return first.sources().equals(second.sources()) ? first : null;
  }

  private @Nullable Location locateTogether(Relation operator) {
    boolean isUnion =
        operator instanceof SetOperation set && set.operator() == SetOperator.UNION_ALL;
    Location merged = null;
    for (Relation input : Relations.listInputs(operator)) {
      Location own = locateSubtree(input).orElse(null);
      if (own == null) {
        return null;
      }
      merged =
          merged == null
                  || (isUnion && own.isPartitioned() && own.sources().equals(merged.sources()))
              ? own
              : mergeLocations(merged, own);
      if (merged == null) {
        return null;
      }
    }
    return requireNonNull(merged).withKeys(Set.of());
  }

  private @Nullable Location addSubqueries(Relation operator, Location own) {
    Location location = own;
    for (Scalar scalar : Relations.listScalars(operator)) {
      for (Subquery subquery : Scalars.listSubqueries(scalar)) {
        Location inner = locateSubtree(subquery.relation()).orElse(null);
        if (location.isPartitioned()) {
          Location outer =
              Relations.listInputs(operator).size() == 1
                  ? locateSubtree(Relations.listInputs(operator).getFirst()).orElse(location)
                  : location;
          if (!Location.ANYWHERE.equals(inner) && !isBoundToSource(subquery.relation(), outer)) {
            return null;
          }
        } else {
          location = inner == null ? null : mergeLocations(location, inner);
          if (location == null) {
            return null;
          }
        }
      }
    }
    return location;
  }

  /** Returns whether a correlated subtree reads only the source that its outer row is from. */
  private boolean isBoundToSource(Relation relation, Location outer) {
    if (relation instanceof Filter filter
        && findLocation(filter)
            .filter(inner ->
                inner.isColocated(outer, filter.condition())
                    && inner.sources().containsAll(outer.sources()))
            .isPresent()) {
      return true;
    }
    List<Relation> inputs = Relations.listInputs(relation);
    return inputs.size() == 1
        && isBoundToSource(inputs.getFirst(), outer)
        && !Relations.hasSubquery(relation)
        && canEvaluate(relation, outer.sources());
  }
}
