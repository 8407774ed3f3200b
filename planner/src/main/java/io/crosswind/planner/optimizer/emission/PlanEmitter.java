package io.crosswind.planner.optimizer.emission;

import io.crosswind.planner.cost.WorkFormulas;
import io.crosswind.planner.optimizer.context.QueryContext;
import io.crosswind.planner.optimizer.context.Shippability;
import io.crosswind.planner.optimizer.emission.StagePrinter.InputUse;
import io.crosswind.planner.optimizer.fragment.Fragment;
import io.crosswind.planner.optimizer.rewrite.Blocks;
import io.crosswind.planner.optimizer.step.FragmentGraph;
import io.crosswind.planner.optimizer.step.Observations;
import io.crosswind.planner.optimizer.step.PartitionSelector;
import io.crosswind.planner.optimizer.step.PartitionSkew;
import io.crosswind.planner.optimizer.step.Step;
import io.crosswind.planner.optimizer.step.TableModel;
import io.crosswind.planner.plan.Input;
import io.crosswind.planner.plan.Operation;
import io.crosswind.planner.plan.Plan;
import io.crosswind.planner.plan.Projection;
import io.crosswind.planner.plan.Site;
import io.crosswind.planner.plan.Stage;
import io.crosswind.planner.plan.WorkEstimate;
import io.crosswind.planner.plan.WorkEstimate.Work;
import io.crosswind.planner.schema.SourceTable;
import io.crosswind.planner.schema.TableName;
import io.crosswind.planner.schema.ValueType;
import io.crosswind.planner.sql.Expression;
import io.crosswind.planner.sql.Expression.Column;
import io.crosswind.planner.sql.Expression.KeyFilter;
import io.crosswind.planner.sql.Expression.Sublink;
import io.crosswind.planner.sql.Expressions;
import io.crosswind.planner.sql.FromEntry.FragmentReference;
import io.crosswind.planner.sql.FromEntry.Relation;
import io.crosswind.planner.sql.FromEntry.Table;
import io.crosswind.planner.sql.Query;
import io.crosswind.planner.sql.Query.Select;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Turns the steps of a chosen plan into stages. */
public final class PlanEmitter {
  private final QueryContext context;
  private final Shippability shippability;
  private final Map<String, Site.Server> servers;
  private final Observations observations;
  private final StepParallelism parallelism;
  private final Map<Long, Optional<OperatorPipeline>> pipelines = new HashMap<>();
  private final Map<Long, Stage> stages = new LinkedHashMap<>();
  private final Map<Long, List<Long>> stageIdsByStep = new HashMap<>();
  private final Set<Long> inlinedKeys = new HashSet<>();

  public PlanEmitter(
      QueryContext context,
      Shippability shippability,
      Map<String, Site.Server> servers,
      Observations observations,
      StepParallelism parallelism) {
    this.parallelism = parallelism;
    this.observations = observations;
    this.context = context;
    this.shippability = shippability;
    this.servers = servers;
  }

  /** Returns whether {@code fragment} only selects columns of another fragment. */
  public static boolean isPassThrough(QueryContext context, Fragment fragment) {
    return !fragment.isAtSources()
        && context.hasPortableSettings()
        && fragment.body() instanceof Select select
        && select.from().size() == 1
        && select.from().getFirst().relation() instanceof FragmentReference
        && !select.targets().isEmpty()
        && select.equals(Select.of(select.targets(), select.from(), List.of()))
        && select.targets().stream().allMatch(Column.class::isInstance);
  }

  public Plan emitPlan(Step root, String coordinator) {
    findInlinedSteps(root);
    List<ValueType> types = context.request.resultTypes();
    Input result =
        createInput(
            new InputUse(root, Projection.ofAllColumns(types.size()), types), false, List.of());
    return new PartitionSelector()
        .addPartitionUnions(
            new Plan(List.copyOf(stages.values()), result),
            root,
            coordinator,
            keys -> createInput(InputUse.ofKeys(List.of(keys)), false, List.of()));
  }

  /** A node step that only one other reads, on the same node, is a subquery of that one. */
  private void findInlinedSteps(Step root) {
    Map<Long, Integer> useCounts = new HashMap<>();
    Collection<Step> steps = root.listSteps();
    for (Step step : steps) {
      step.keys().values().forEach(keys -> useCounts.merge(keys.step().key(), 2, Integer::sum));
      for (int inputId : step.getFragment().inputIds()) {
        Step input = Objects.requireNonNull(step.inputs().get(inputId));
        boolean isOnSameNode =
            !step.getFragment().isAtSources()
                && !input.getFragment().isAtSources()
                && getNode(step).equals(getNode(input))
                && findPipeline(step).isEmpty()
                && findPipeline(input).isEmpty();
        boolean canInline =
            isOnSameNode
                && !isInSublink(step, inputId)
                && !Blocks.hasGuardedReader(
                    step.getFragment().body(), new FragmentReference(inputId), context.types);
        useCounts.merge(input.key(), canInline ? 1 : 2, Integer::sum);
      }
    }
    useCounts.forEach((key, count) -> {
      if (count == 1) {
        inlinedKeys.add(key);
      }
    });
  }

  /** A correlated subquery would compute an inlined input again for each outer row. */
  private static boolean isInSublink(Step step, int inputId) {
    Relation reference = new FragmentReference(inputId);
    return Expressions.contains(
        step.getFragment().body(),
        node ->
            node instanceof Sublink link
                && !Expressions.findFreeColumns(link.query()).isEmpty()
                && Expressions.listEntries(link.query()).stream()
                    .anyMatch(entry -> entry.relation().equals(reference)));
  }

  private static String getNode(Step step) {
    return step.locations().getFirst().node();
  }

  private Input createInput(InputUse use, boolean isRequired, List<List<Integer>> lookupColumns) {
    Step step = use.step();
    if (isPassThrough(context, step.getFragment())
        && step.getFragment().body() instanceof Select select) {
      List<Expression> available = select.from().getFirst().listColumns();
      List<Integer> columns =
          use.projection().columns().stream()
              .map(index -> available.indexOf(select.targets().get(index)))
              .toList();
      Step producer = step.inputs().values().iterator().next();
      return createInput(
          new InputUse(producer, new Projection(columns, use.projection().isKeySet()), use.types()),
          isRequired,
          lookupColumns);
    }
    List<Long> producerIds = stageIdsByStep.get(step.key());
    if (producerIds == null) {
      producerIds = emitStages(step);
      stageIdsByStep.put(step.key(), producerIds);
    }
    return new Input(producerIds, use.projection(), use.types(), isRequired, lookupColumns);
  }

  private List<Long> emitStages(Step step) {
    Step.Filtering filtering = step.filtering();
    if (filtering == null) {
      return step.getFragment().isAtSources()
          ? emitSourceStages(step)
          : List.of(emitNodeStage(step));
    }
    return new GatewayFilterEmitter(stages, step, filtering)
        .emitFilters(
            createInput(InputUse.ofAllColumns(filtering.scan()), false, List.of()),
            createInput(InputUse.ofKeys(filtering.filter().listKeys(step)), false, List.of()));
  }

  private List<Long> emitSourceStages(Step step) {
    Fragment fragment = step.getFragment();
    List<TableName> logicalTables =
        Expressions.listEntries(fragment.body()).stream()
            .flatMap(entry ->
                entry.relation() instanceof Table table ? Stream.of(table.name()) : Stream.empty())
            .toList();
    Map<Object, Operation> operations = new HashMap<>();
    List<Input> inputs = null;
    List<Long> stageIds = new ArrayList<>();
    for (String source : fragment.sources()) {
      List<SourceTable> partitions =
          logicalTables.stream().map(name -> context.getPartition(name, source)).toList();
      // Sources share the SQL if they have the same names for the tables and no types of their own.
      Object names =
          context.request.catalog().userTypes().isEmpty()
              ? partitions.stream().map(SourceTable::name).toList()
              : source;
      Operation operation = operations.get(names);
      if (operation == null || inputs == null) {
        SourceStagePrinter printer = new SourceStagePrinter(context, shippability, step, source);
        operation =
            new Operation.SourceSql(
                printer.printQuery(fragment.body()),
                List.copyOf(printer.tables),
                printer.findSplittableInput());
        operations.put(names, operation);
        inputs =
            printer.inputUses.stream()
                .map(use -> createInput(use, isRequired(step, use), List.of()))
                .toList();
      }
      double size = computeRelativeSize(step, partitions);
      Site.Server server = Objects.requireNonNull(servers.get(source));
      List<Long> chunkIds = emitChunks(step, server, inputs, size);
      stageIds.addAll(chunkIds);
      if (chunkIds.isEmpty()) {
        List<Operation> parts = parallelism.splitByKeys(step, server, operation);
        for (Operation part : parts) {
          stageIds.add(addStage(server, part, inputs, step, size / parts.size()));
        }
      }
    }
    List<Stage> producers =
        stageIds.stream().map(id -> Objects.requireNonNull(stages.get(id))).toList();
    return RegionalCombiner.combineProducers(context, step, producers).stream()
        .map(this::addStage)
        .toList();
  }

  /** Returns the stage of a long scan; empty if one statement does all of it. */
  private List<Long> emitChunks(Step step, Site.Server server, List<Input> inputs, double size) {
    ScanChunks.Scan scan =
        parallelism.usesPageRanges(step, server)
            ? ScanChunks.findScan(context, step, server.source())
            : null;
    if (scan == null) {
      return List.of();
    }
    var printer = new SourceStagePrinter(context, shippability, step, server.source());
    String sql =
        printer.printQuery(
            scan.restrictBody(
                step.getFragment(), inputs.stream().mapToInt(input -> input.types().size()).sum()));
    Step chunked =
        step.withWork(
            step.rows(),
            scan.markChunked(step.prior(), size),
            scan.markChunked(step.expected(), size));
    return List.of(
        addStage(
            server,
            new Operation.SourceSql(sql, List.copyOf(printer.tables)).withChunking(scan.chunking()),
            inputs,
            chunked,
            size));
  }

  /** Returns the size of a source's partitions, relative to those that the estimate is for. */
  private static double computeRelativeSize(Step step, List<SourceTable> partitions) {
    TableModel largest = step.vertex().largestTable();
    if (largest == null || step.getFragment().sources().size() == 1) {
      return 1;
    }
    if (largest.skew != null) {
      return largest.skew.getShare(partitions.getFirst().source());
    }
    double rowCount = partitions.stream().mapToDouble(SourceTable::rowCount).max().orElse(0);
    return Math.clamp(rowCount / largest.rowCount, 0.01, 1);
  }

  private long emitNodeStage(Step step) {
    Query body = step.getFragment().body();
    List<Input> inputs = new ArrayList<>();
    OperatorPipeline pipeline = findPipeline(step).orElse(null);
    if (pipeline != null) {
      for (OperatorPipeline.Chain chain : pipeline.chains()) {
        inputs.add(emitOperators(step, chain, inputs.size()));
      }
      if (pipeline.residual() == null) {
        return inputs.getFirst().producerIds().getFirst();
      }
      body = pipeline.residual();
    }
    NodeStagePrinter printer =
        new NodeStagePrinter(step, input -> inlinedKeys.contains(input.key()), inputs.size());
    Operation operation =
        new Operation.LocalSql(
            printer.printQuery(new CorrelatedAggregates(context, step).replaceWithLookups(body)));
    for (InputUse use : printer.inputUses) {
      inputs.add(createInput(use, isRequired(step, use), printer.listLookupColumns(inputs.size())));
    }
    return addStage(new Site.Node(getNode(step), 0), operation, inputs, step, 1);
  }

  private Optional<OperatorPipeline> findPipeline(Step step) {
    return pipelines.computeIfAbsent(step.key(), _ -> OperatorPipeline.findPipeline(context, step));
  }

  /** Returns the output of the last operator. */
  private Input emitOperators(Step step, OperatorPipeline.Chain chain, int chainIndex) {
    Input output = createInput(InputUse.ofAllColumns(chain.probe()), false, List.of());
    long shape = step.shape();
    for (OperatorPipeline.OperatorStage operator : chain.stages()) {
      List<Input> inputs =
          operator.build() == null
              ? List.of(output)
              : List.of(
                  output, createInput(InputUse.ofAllColumns(operator.build()), false, List.of()));
      shape = FragmentGraph.mixHashes(shape, 1L + chainIndex);
      WorkEstimate work =
          observations.estimateOperatorWork(
              shape,
              FragmentGraph.mixHashes(step.key(), shape),
              operator.operation(),
              operator.work());
      int columnCount = operator.types().size();
      long stageId =
          addStage(
              Stage.create(
                  new Site.Node(getNode(step), 0),
                  operator.operation(),
                  inputs,
                  columnCount,
                  work));
      output =
          new Input(
              List.of(stageId),
              Projection.ofAllColumns(columnCount),
              operator.types(),
              false,
              List.of());
    }
    return output;
  }

  /** Returns whether {@code step} has no rows if the input has none. */
  private boolean isRequired(Step step, InputUse use) {
    if (!(step.getFragment().body() instanceof Select select)
        || !Blocks.isEmptyOnEmptyJoin(select)
        || select.hasFullJoin()) {
      return false;
    }
    Stream<Step> joined =
        select.from().stream()
            .flatMap(entry ->
                entry.isInner() && entry.relation() instanceof FragmentReference(var id)
                    ? Stream.ofNullable(step.inputs().get(id))
                    : Stream.empty());
    Stream<Step> filtering =
        select.where().stream()
            .flatMap(conjunct ->
                conjunct instanceof KeyFilter(var id, var _)
                        && !context.listKeySources().get(id).keepsNulls()
                    ? Stream.ofNullable(step.keys().get(id)).map(Step.Keys::step)
                    : Stream.empty());
    return Stream.concat(joined, filtering).anyMatch(each -> each.key() == use.step().key());
  }

  private long addStage(
      Site site, Operation operation, List<Input> inputs, Step step, double size) {
    // The partitions in which a value is rare must not correct the estimate for the busiest one.
    PartitionSkew skew = step.vertex().findSkew();
    boolean isMinorPartition =
        skew != null
            && site instanceof Site.Server server
            && !server.source().equals(skew.busiest().source());
    WorkEstimate work =
        new WorkEstimate(
            isMinorPartition ? PartitionSkew.deriveShape(step.shape()) : step.shape(),
            step.key(),
            scaleWork(step.prior(), size),
            scaleWork(step.expected(), size));
    return addStage(
        Stage.create(site, operation, inputs, step.getFragment().body().getColumnCount(), work));
  }

  private long addStage(Stage stage) {
    stages.putIfAbsent(stage.id(), stage);
    return stage.id();
  }

  static Work scaleWork(Work work, double factor) {
    return factor == 1
        ? work
        : new Work(
            work.rowCount() * factor,
            work.byteCount() * factor,
            Math.min(
                work.idleSeconds(), WorkFormulas.STATEMENT_SECONDS + work.idleSeconds() * factor),
            work.pageReads().stream().map(reads -> reads.scalePages(factor)).toList());
  }
}
