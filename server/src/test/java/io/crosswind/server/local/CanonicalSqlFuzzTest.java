package io.crosswind.server.local;

import static io.crosswind.server.local.LocalFixtures.createTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.sql.AliasGenerator;
import io.crosswind.planner.sql.SqlParser;
import io.crosswind.planner.sql.SqlPrinter;
import io.crosswind.server.query.AnalyzedQuery;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Feeds the planner's parser with PostgreSQL's canonical text, intact and damaged. */
class CanonicalSqlFuzzTest {
  private static final int MUTATION_COUNT = Integer.getInteger("mutationCount", 20_000);
  private static final Pattern TOKEN = Pattern.compile("\\s*(\\w+|::|\\S)");
  private static final List<String> QUERIES =
      List.of(
          "select distinct on (a) a, b::int % 3, c[1:2], case when a > 0 then 'x''' end from t"
              + " where b like 'a%' and a in (1, 2) order by a, 2 desc offset 1 limit 3",
          "select a, sum(a) filter (where b is null), rank() over w, count(distinct b) from t"
              + " group by rollup (a), grouping sets (b, ()) having count(*) > 1"
              + " window w as (order by a rows between 1 preceding and current row)",
          "with recursive r(n) as (values (1) union all select n + 1 from r) cycle n set s using p"
              + " select n, s from r intersect (select a, true from t limit 1) order by 1",
          "select j.*, x from (t join \"U\" using (a)) j full join t x on x.a = j.a, lateral"
              + " unnest(x.c) with ordinality e(v, i), json_to_record('{}') as r(k int)",
          "select (select max(a) from t), exists (select from \"U\" u where u.a = t.a), (a, b) not in"
              + " (select a, b from t), a > all (c), array(table \"U\"), extract(year from now()),"
              + " percentile_cont(0.5) within group (order by a) from t tablesample system (1)"
              + " group by a order by a fetch first 2 rows with ties");

  @Test
  void parserAcceptsOrRefusesButNeverCrashes(@TempDir Path directory) {
    Catalog catalog =
        LocalFixtures.createCatalog(
            List.of(),
            createTable("public", "t", "a integer", "b text", "c integer[]"),
            createTable("public", "U", "a integer"));
    List<List<String>> corpus = new ArrayList<>();
    try (LocalDatabase database = LocalFixtures.startDatabase(directory)) {
      database.installCatalog(catalog, Map.of());
      for (String sql : QUERIES) {
        AnalyzedQuery query = database.analyzeQuery(sql, List.of(), LocalFixtures.SETTINGS, "ann");
        assertThat(
                SqlParser.parseQuery(
                        query.canonicalSql(), catalog, new AliasGenerator(), _ -> false)
                    .getColumnCount())
            .isEqualTo(query.columns().size());
        corpus.add(TOKEN.matcher(query.canonicalSql()).results().map(MatchResult::group).toList());
      }
    }
    var random = new Random(1);
    Map<String, String> crashes = new TreeMap<>();
    for (int index = 0; index < MUTATION_COUNT; index++) {
      String sql = mutateText(corpus, random);
      try {
        new SqlPrinter()
            .printQuery(SqlParser.parseQuery(sql, catalog, new AliasGenerator(), _ -> false));
      } catch (QueryException refusal) {
        assertThat(refusal.getError().sqlState()).as(sql).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
      } catch (RuntimeException crash) {
        Stream.of(crash.getStackTrace())
            .filter(frame -> frame.getClassName().startsWith("io.crosswind"))
            .findFirst()
            .ifPresent(frame -> crashes.putIfAbsent(frame.toString(), crash + " for " + sql));
      }
    }
    assertThat(crashes).isEmpty();
  }

  /** Replaces a short run of tokens with a run from any query. */
  private static String mutateText(List<List<String>> corpus, Random random) {
    List<String> tokens = new ArrayList<>(corpus.get(random.nextInt(corpus.size())));
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      List<String> replaced = pickRun(tokens, random);
      replaced.clear();
      replaced.addAll(pickRun(corpus.get(random.nextInt(corpus.size())), random));
    }
    return String.join("", tokens);
  }

  private static List<String> pickRun(List<String> tokens, Random random) {
    int start = random.nextInt(tokens.size());
    return tokens.subList(start, Math.min(tokens.size(), start + random.nextInt(4)));
  }
}
