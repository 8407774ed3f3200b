package io.crosswind.testbed.analyst;

import static com.google.common.base.Preconditions.checkArgument;

import io.crosswind.testbed.workload.Query;
import io.crosswind.testbed.workload.QueryTemplate;
import io.crosswind.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Builds a workload with one template for each class and form, such as {@code day.lateral_top_n}.
 * Half of a template's queries have its recurring shape, and the others a newly drawn one.
 */
public final class AnalystWorkload {
  private static final int MIN_BRANCH_COUNT = 30;
  private static final int WEIGHT_PER_PERCENT = 1_000;

  /** A way to write a query, and its relative frequency within each class. */
  private record Form(
      String name,
      Function<QueryDraft, String> generator,
      int lookupWeight,
      int dayWeight,
      int monthWeight,
      int wholeTableWeight) {
    int getWeight(QueryClass queryClass) {
      return switch (queryClass) {
        case LOOKUP -> lookupWeight;
        case DAY -> dayWeight;
        case MONTH -> monthWeight;
        case WHOLE_TABLE -> wholeTableWeight;
      };
    }
  }

  private static final List<Form> FORMS =
      List.of(
          new Form("inner_join", JoinForms::createInnerJoin, 8, 6, 4, 0),
          new Form("comma_join", JoinForms::createCommaJoin, 2, 1, 0, 0),
          new Form("using_join", JoinForms::createUsingJoin, 2, 2, 1, 0),
          new Form("outer_join", JoinForms::createOuterJoin, 4, 3, 1, 0),
          new Form("full_join_key", JoinForms::createFullJoinLookup, 1, 0, 0, 0),
          new Form("full_join", JoinForms::createFullJoin, 1, 1, 0, 0),
          new Form("disjunction", JoinForms::createDisjunction, 1, 0, 0, 0),
          new Form("range_join", JoinForms::createRangeJoin, 1, 0, 0, 0),
          new Form("series_join", JoinForms::createSeriesJoin, 1, 1, 0, 0),
          new Form("function_join", JoinForms::createFunctionJoin, 1, 0, 0, 0),
          new Form("array_join", JoinForms::createArrayJoin, 1, 1, 0, 0),
          new Form("in_subquery", SubqueryForms::createInSubquery, 3, 2, 1, 0),
          new Form("exists", SubqueryForms::createExists, 2, 2, 1, 0),
          new Form("quantified", SubqueryForms::createQuantifiedComparison, 1, 1, 0, 0),
          new Form("scalar_subquery", SubqueryForms::createScalarSubquery, 2, 1, 0, 0),
          new Form("lateral_top_n", SubqueryForms::createLateralTopN, 2, 1, 1, 0),
          new Form("lateral_aggregate", SubqueryForms::createLateralAggregate, 1, 1, 0, 0),
          new Form("chained_cte", SubqueryForms::createChainedCte, 2, 2, 1, 0),
          new Form("shared_cte", SubqueryForms::createSharedCte, 1, 1, 0, 0),
          new Form("recursion", SubqueryForms::createRecursion, 1, 0, 0, 0),
          new Form("volatile_subquery", SubqueryForms::createVolatileSubquery, 1, 0, 0, 0),
          new Form("view_join", SubqueryForms::createViewJoin, 1, 1, 0, 0),
          new Form("set_operation", SubqueryForms::createSetOperation, 2, 1, 0, 0),
          new Form("union_join", SubqueryForms::createUnionJoin, 1, 1, 0, 0),
          new Form("top_n", RowGoalForms::createTopN, 2, 0, 0, 0),
          new Form("keyset_page", RowGoalForms::createKeysetPage, 2, 0, 0, 0),
          new Form("limit", RowGoalForms::createLimit, 1, 0, 0, 0),
          new Form("existence_test", RowGoalForms::createExistenceTest, 1, 0, 0, 0),
          new Form("latest_rows", RowGoalForms::createLatestRows, 1, 0, 0, 0),
          new Form("totals", ReportForms::createTotals, 2, 3, 3, 1),
          new Form("distinct_counts", ReportForms::createDistinctCounts, 0, 1, 1, 1),
          new Form("percentile", ReportForms::createPercentile, 0, 1, 1, 1),
          new Form("durations", ReportForms::createDurations, 0, 1, 1, 1),
          new Form("window", ReportForms::createWindow, 2, 2, 1, 1),
          new Form("partition_window", ReportForms::createPartitionWindow, 0, 0, 1, 1),
          new Form("reconciliation", ReportForms::createReconciliation, 0, 0, 0, 1),
          new Form("partitioned_join", ReportForms::createPartitionedJoin, 0, 0, 1, 1));

  private AnalystWorkload() {}

  /**
   * Returns the workload.
   *
   * @param sourceCount at least 5; from 15 on, the two partitionings share no source
   * @param scale millions of root events, such as orders; scale 1 has about 6 million rows in total
   */
  public static Workload createWorkload(
      AnalystSchema schema, List<String> regions, int sourceCount, double scale, long seed) {
    checkArgument(sourceCount >= 5, "the source count must be at least 5, got %s", sourceCount);
    checkArgument(
        scale >= 0.001 && scale <= 500, "the scale must be from 0.001 to 500, got %s", scale);
    var model = new RowModel(schema, scale, Math.max(MIN_BRANCH_COUNT, sourceCount), seed);
    List<Workload.Source> sources = Workload.Source.listNumbered(schema.name, regions, sourceCount);
    var tableFactory = new TableFactory(model, sources, regions);
    return new Workload(
        schema.name,
        sources,
        schema.entities.stream().map(tableFactory::createTable).toList(),
        createTemplates(model));
  }

  private static List<QueryTemplate> createTemplates(RowModel model) {
    List<JoinPath> paths = JoinPath.listPaths(model.schema());
    var templates = new ArrayList<QueryTemplate>();
    for (QueryClass queryClass : QueryClass.values()) {
      List<Form> forms = FORMS.stream().filter(form -> form.getWeight(queryClass) > 0).toList();
      int weightSum = forms.stream().mapToInt(form -> form.getWeight(queryClass)).sum();
      for (Form form : forms) {
        String name = queryClass.name().toLowerCase(Locale.ROOT) + "." + form.name();
        templates.add(
            new QueryTemplate(
                name,
                WEIGHT_PER_PERCENT
                    * queryClass.getPercent()
                    * form.getWeight(queryClass)
                    / weightSum,
                random -> {
                  long shapeSeed = random.nextBoolean() ? name.hashCode() : random.nextLong();
                  var draft =
                      new QueryDraft(
                          model,
                          paths,
                          queryClass,
                          new SplittableRandom(shapeSeed),
                          new SplittableRandom(random.nextLong()));
                  return new Query(name, form.generator().apply(draft));
                }));
      }
    }
    return List.copyOf(templates);
  }
}
