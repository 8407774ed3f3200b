package io.crosswind.testbed.experiment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An SVG image with one panel for each run, and in it each server's share of the queries. */
final class SharePlot {
  private static final int MARGIN = 48;
  private static final int PANEL_WIDTH = 720;
  private static final int PANEL_HEIGHT = 100;
  private static final int PANEL_SPACING = 160;
  private static final int TICK_SECONDS = 10;
  private static final List<String> COLORS = List.of("#d95f02", "#1f78b4", "#1b9e77");

  private final int seconds;
  private final int stepSecond;
  private final List<String> panels = new ArrayList<>();

  /** A dashed line marks {@code stepSecond}. */
  SharePlot(int seconds, int stepSecond) {
    this.seconds = seconds;
    this.stepSecond = stepSecond;
  }

  /** {@code percentsByServer} holds one value for each second. */
  void addPanel(String title, Map<String, List<Long>> percentsByServer) {
    var svg = new StringBuilder();
    svg.append(
        "<g transform='translate(%d %d)'><text y='-8' font-weight='bold'>%s</text>\n"
            .formatted(MARGIN, 30 + panels.size() * PANEL_SPACING, title));
    for (int percent = 0; percent <= 100; percent += 50) {
      svg.append(
          "<path d='M0 %1$d h%2$d' stroke='#ddd'/><text x='-6' y='%1$d' dy='4' text-anchor='end'>%3$d%%</text>\n"
              .formatted(computeY(percent), PANEL_WIDTH, percent));
    }
    for (int second = 0; second < seconds; second += TICK_SECONDS) {
      svg.append(
          "<text x='%d' y='%d' text-anchor='middle'>%d s</text>\n"
              .formatted(computeX(second), PANEL_HEIGHT + 16, second));
    }
    svg.append(
        "<path d='M%d 0 v%d' stroke='#555' stroke-dasharray='4'/>\n"
            .formatted(computeX(stepSecond), PANEL_HEIGHT));
    int serverIndex = 0;
    for (Map.Entry<String, List<Long>> server : percentsByServer.entrySet()) {
      String color = COLORS.get(serverIndex % COLORS.size());
      svg.append(
          "<text x='%d' y='-8' fill='%s' text-anchor='end'>%s</text>\n"
              .formatted(
                  PANEL_WIDTH - 70 * (percentsByServer.size() - ++serverIndex),
                  color,
                  server.getKey()));
      svg.append("<polyline fill='none' stroke='%s' stroke-width='2' points='".formatted(color));
      for (int second = 0; second < seconds; second++) {
        svg.append("%d,%d ".formatted(computeX(second), computeY(server.getValue().get(second))));
      }
      svg.append("'/>\n");
    }
    panels.add(svg.append("</g>\n").toString());
  }

  void writeFile(Path file) throws IOException {
    Files.writeString(
        file,
        """
        <svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' font-size='12'>
        <rect width='100%%' height='100%%' fill='white'/>
        %s</svg>
        """
            .formatted(
                PANEL_WIDTH + 2 * MARGIN, panels.size() * PANEL_SPACING, String.join("", panels)));
  }

  private int computeX(int second) {
    return second * PANEL_WIDTH / (seconds - 1);
  }

  private static long computeY(long percent) {
    return PANEL_HEIGHT - percent * PANEL_HEIGHT / 100;
  }
}
