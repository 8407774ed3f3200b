package io.crosswind.testbed.analyst;

/** The expressions that a query lists or aggregates. */
record Output(String key, String category, String amount, String time) {
  /** The columns of {@link #formatColumns}, as a subquery named {@code t} exposes them. */
  static final Output OF_SUBQUERY = new Output("t.id", "t.category", "t.amount", "t.event_time");

  /** Takes the key from table {@code firstIndex}, and at least one column from the last table. */
  static Output chooseColumns(QueryDraft draft, JoinPath path, int firstIndex) {
    int lastIndex = path.getLastIndex();
    return new Output(
        path.formatKey(firstIndex),
        path.formatCategory(lastIndex),
        path.formatAmount(draft.chooseIndex(firstIndex, lastIndex)),
        path.formatTime(draft.chooseIndex(firstIndex, lastIndex)));
  }

  static Output ofTable(JoinPath path, int index) {
    return new Output(
        path.formatKey(index),
        path.formatCategory(index),
        path.formatAmount(index),
        path.formatTime(index));
  }

  Output withKey(String value) {
    return new Output(value, category, amount, time);
  }

  Output withAmount(String value) {
    return new Output(key, category, value, time);
  }

  String formatColumns() {
    return "%s AS id, %s AS category, %s AS amount, %s AS event_time"
        .formatted(key, category, amount, time);
  }

  /** Completes {@code body}, the FROM and WHERE clauses. Larger classes aggregate more often. */
  String chooseSelect(QueryDraft draft, String body) {
    double detailProbability =
        switch (draft.queryClass()) {
          case LOOKUP -> 0.7;
          case DAY -> 0.25;
          case MONTH, WHOLE_TABLE -> 0;
        };
    if (draft.chooseBoolean(detailProbability)) {
      return "SELECT %s %s%s"
          .formatted(formatColumns(), body, draft.chooseText("", " ORDER BY 4 DESC, 1"));
    }
    return draft.chooseText(
        "SELECT %s AS category, count(*) AS row_count, sum(%s) AS total, max(%s) AS latest %s GROUP BY 1 ORDER BY 1"
            .formatted(category, amount, time, body),
        "SELECT CAST(%s AS date) AS event_day, count(DISTINCT %s) AS key_count, min(%s) AS category, round(avg(%s), 2) AS mean %s GROUP BY 1 ORDER BY 1"
            .formatted(time, key, category, amount, body),
        "SELECT %s AS id, sum(%s) AS total, min(%s) AS category %s GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20"
            .formatted(key, amount, category, body),
        "SELECT count(*) AS row_count, sum(%s) FILTER (WHERE %s = %s) AS total, min(%s) AS earliest %s"
            .formatted(amount, category, draft.drawCategory(), time, body));
  }
}
