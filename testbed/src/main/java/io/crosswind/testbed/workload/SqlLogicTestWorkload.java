package io.crosswind.testbed.workload;

import com.google.common.base.Splitter;
import io.crosswind.testbed.workload.Table.Definition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tables and queries of sqllogictest scripts, spread over sources. The reference database, not
 * the script, supplies the expected results.
 *
 * <p>Tables rotate between one, two and three sources, and have no primary key. Each script's table
 * names get a prefix, so that all scripts share one fleet.
 */
public final class SqlLogicTestWorkload {
  private static final List<String> SCRIPTS =
      List.of(
          "select1",
          "select2",
          "select3",
          "select4",
          "select5",
          "random/aggregates/slt_good_0",
          "random/groupby/slt_good_0",
          "random/select/slt_good_0",
          "index/between/10/slt_good_0",
          "index/commute/10/slt_good_0",
          "index/in/10/slt_good_0",
          "index/orderby/10/slt_good_0",
          "index/random/10/slt_good_0");
  private static final Pattern RECORD =
      Pattern.compile("^(statement ok|query .*)\\n((?s).*?)(?:\\n----|\\z)", Pattern.MULTILINE);
  private static final Pattern SKIP_CONDITION =
      Pattern.compile("^(skipif postgresql|onlyif (?!postgresql))", Pattern.MULTILINE);
  private static final Pattern CREATE_TABLE =
      Pattern.compile("CREATE TABLE (\\w+)\\((.*)\\)", Pattern.DOTALL);
  private static final Pattern INSERT_VALUES =
      Pattern.compile("INSERT INTO (\\w+)(?:\\((.*?)\\))? VALUES\\((.*)\\)");
  private static final Pattern INSERT_SELECT =
      Pattern.compile("INSERT INTO (\\w+) SELECT \\* FROM (\\w+)");
  private static final Splitter COMMA_SPLITTER = Splitter.on(',').trimResults();

  private record ScriptTable(String columns, List<@Nullable Object[]> rows) {}

  private final Map<String, ScriptTable> tablesByName = new LinkedHashMap<>();
  private final List<QueryTemplate> templates = new ArrayList<>();

  private SqlLogicTestWorkload() {}

  /** Returns the workload with an evenly spaced {@code queryFraction} of the scripts' queries. */
  public static Workload createWorkload(
      List<String> regions, int sourceCount, double queryFraction) {
    var parser = new SqlLogicTestWorkload();
    for (int index = 0; index < SCRIPTS.size(); index++) {
      parser.parseScript(
          SCRIPTS.get(index), "s" + index, Math.max(1, Math.round(1 / queryFraction)));
    }
    List<Workload.Source> sources = Workload.Source.listNumbered("slt", regions, sourceCount);
    var tables = new ArrayList<Table>();
    parser.tablesByName.forEach((name, table) -> {
      List<String> sourceNames =
          Workload.Source.selectNames(sources, tables.size(), (tables.size() + 1) % 3 + 1);
      tables.add(
          Table.createInSources(
              new Definition(name, table.columns(), "", List.of()),
              sourceNames,
              Table.Rows.generateForIds(
                  table.rows().size(),
                  (id, sink) -> sink.addRow(id % sourceNames.size(), table.rows().get(id - 1)))));
    });
    return new Workload("sqllogictest", sources, tables, parser.templates);
  }

  private void parseScript(String scriptName, String tablePrefix, long queryInterval) {
    String script =
        SqlResources.readSuiteText("test/" + scriptName + ".test")
            .replace("\r", "")
            .replaceAll("\\b(t\\d+|tab\\d)\\b", tablePrefix + "_$1");
    int queryCount = 0;
    for (String recordText : Splitter.on("\n\n").split(script)) {
      Matcher matcher = RECORD.matcher(recordText);
      if (!matcher.find() || SKIP_CONDITION.matcher(recordText).find()) {
        continue;
      }
      String sql = matcher.group(2).strip();
      if (matcher.group(1).startsWith("statement")) {
        applyStatement(sql);
      } else if (queryCount++ % queryInterval == 0) {
        String name = scriptName.replace("/slt_good_0", "").replace('/', '_') + "_" + queryCount;
        templates.add(new QueryTemplate(name, 1, sql, _ -> Map.of()));
      }
    }
  }

  /** Applies CREATE TABLE and INSERT. The scripts' only other statement is CREATE INDEX. */
  private void applyStatement(String sql) {
    Matcher create = CREATE_TABLE.matcher(sql);
    Matcher insert = INSERT_VALUES.matcher(sql);
    Matcher copy = INSERT_SELECT.matcher(sql);
    if (create.matches()) {
      tablesByName.put(
          create.group(1),
          new ScriptTable(create.group(2).replace(" PRIMARY KEY", ""), new ArrayList<>()));
    } else if (insert.matches()) {
      insertRow(insert);
    } else if (copy.matches()) {
      getTable(copy.group(1)).rows().addAll(getTable(copy.group(2)).rows());
    }
  }

  private void insertRow(MatchResult insert) {
    ScriptTable table = getTable(insert.group(1));
    List<String> tableColumns =
        COMMA_SPLITTER
            .splitToStream(table.columns())
            .map(text -> text.replaceAll(" .*", ""))
            .toList();
    List<String> insertColumns =
        insert.group(2) == null ? tableColumns : COMMA_SPLITTER.splitToList(insert.group(2));
    List<String> literals = COMMA_SPLITTER.splitToList(insert.group(3));
    var row = new @Nullable Object[tableColumns.size()];
    for (int index = 0; index < literals.size(); index++) {
      String literal = literals.get(index);
      row[tableColumns.indexOf(insertColumns.get(index))] =
          literal.equals("NULL") ? null : literal.replace("'", "");
    }
    table.rows().add(row);
  }

  private ScriptTable getTable(String name) {
    return Objects.requireNonNull(tablesByName.get(name), name);
  }
}
