package io.crosswind.testbed.analyst;

/** How many rows a query starts from, and the share of such queries in a trace. */
enum QueryClass {
  LOOKUP(70),
  DAY(22),
  MONTH(7),
  WHOLE_TABLE(1);

  private final int percent;

  QueryClass(int percent) {
    this.percent = percent;
  }

  int getPercent() {
    return percent;
  }
}
