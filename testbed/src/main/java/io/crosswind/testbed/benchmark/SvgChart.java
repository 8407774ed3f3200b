package io.crosswind.testbed.benchmark;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Draws a dot plot: one row for each category, and the values on a logarithmic axis. */
final class SvgChart {
  /** The Okabe-Ito palette, which stays distinct under color vision deficiencies. */
  private static final List<String> COLORS =
      List.of("#0072B2", "#009E73", "#D55E00", "#E69F00", "#000000", "#CC79A7", "#56B4E9");

  private static final int WIDTH = 820;
  private static final int PLOT_LEFT = 200;
  private static final int PLOT_RIGHT = 620;
  private static final int PLOT_TOP = 50;
  private static final int ROW_HEIGHT = 18;

  private final ChartTable table;
  private final List<String> categories;
  private final double minValue;
  private final double maxValue;
  private final StringBuilder svg = new StringBuilder();

  private SvgChart(ChartTable table) {
    this.table = table;
    categories = List.copyOf(table.values().columnKeySet());
    minValue = Collections.min(table.values().values()) / 1.2;
    maxValue = Collections.max(table.values().values()) * 1.2;
  }

  /** {@code table} must have at least one value. */
  static String drawChart(String title, ChartTable table) {
    return new SvgChart(table).drawAll(title);
  }

  private String drawAll(String title) {
    int rowCount = Math.max(categories.size(), table.values().rowKeySet().size());
    appendLine(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>",
        WIDTH, computeY(rowCount + 1));
    appendLine("<rect width='100%%' height='100%%' fill='white'/>");
    drawText(PLOT_LEFT, PLOT_TOP / 2, "start", title);
    drawGrid();
    int seriesIndex = 0;
    for (Map.Entry<String, Map<String, Double>> series : table.values().rowMap().entrySet()) {
      String color = COLORS.get(seriesIndex % COLORS.size());
      series
          .getValue()
          .forEach((category, value) ->
              drawDot(computeX(value), computeY(categories.indexOf(category)), color));
      drawDot(PLOT_RIGHT + 20, computeY(seriesIndex), color);
      drawText(PLOT_RIGHT + 30, computeY(seriesIndex++), "start", series.getKey());
    }
    return svg.append("</svg>\n").toString();
  }

  private void drawGrid() {
    for (int index = 0; index < categories.size(); index++) {
      drawLine(PLOT_LEFT, computeY(index), PLOT_RIGHT, computeY(index));
      drawText(PLOT_LEFT - 8, computeY(index), "end", categories.get(index));
    }
    int bottom = computeY(categories.size());
    for (int exponent = (int) Math.floor(Math.log10(minValue));
        exponent <= Math.log10(maxValue);
        exponent++) {
      for (int digit : List.of(1, 2, 5)) {
        double tick = digit * Math.pow(10, exponent);
        if (tick >= minValue && tick <= maxValue) {
          drawLine(
              computeX(tick), PLOT_TOP - ROW_HEIGHT / 2, computeX(tick), bottom - ROW_HEIGHT / 2);
          drawText(
              computeX(tick),
              bottom,
              "middle",
              String.format(Locale.ROOT, "%." + Math.max(0, -exponent) + "f", tick));
        }
      }
    }
  }

  private int computeX(double value) {
    return PLOT_LEFT
        + (int)
            Math.round(
                (PLOT_RIGHT - PLOT_LEFT)
                    * Math.log(value / minValue)
                    / Math.log(maxValue / minValue));
  }

  private static int computeY(int rowIndex) {
    return PLOT_TOP + rowIndex * ROW_HEIGHT;
  }

  private void drawDot(int x, int y, String color) {
    appendLine("<circle cx='%d' cy='%d' r='4' fill='%s' fill-opacity='0.8'/>", x, y, color);
  }

  private void drawLine(int fromX, int fromY, int toX, int toY) {
    appendLine("<path d='M%d %dL%d %d' stroke='#ddd'/>", fromX, fromY, toX, toY);
  }

  private void drawText(int x, int centerY, String anchor, String text) {
    appendLine(
        "<text x='%d' y='%d' text-anchor='%s'>%s</text>",
        x, centerY + 4, anchor, XmlEscapers.xmlContentEscaper().escape(text));
  }

  @FormatMethod
  private void appendLine(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
