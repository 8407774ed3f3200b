package io.crosswind.server.http;

import com.google.common.io.Resources;
import io.javalin.config.RoutesConfig;
import java.util.List;
import java.util.Map;

/** Serves the web console's files from the class path. */
final class ConsoleAssets {
  private static final Map<String, List<String>> FILES_BY_CONTENT_TYPE =
      Map.of(
          "text/html", List.of("index.html"),
          "text/css", List.of("console.css"),
          "image/svg+xml", List.of("icon.svg"),
          "text/javascript",
              List.of(
                  "main.js",
                  "accuracy.js",
                  "api.js",
                  "detail.js",
                  "dom.js",
                  "editor.js",
                  "map.js",
                  "result.js",
                  "sharing.js",
                  "tables.js"));

  private ConsoleAssets() {}

  static void addRoutes(RoutesConfig routes) {
    FILES_BY_CONTENT_TYPE.forEach((contentType, files) -> {
      for (String file : files) {
        routes.get(
            file.equals("index.html") ? "/" : "/console/" + file,
            context ->
                context
                    .contentType(contentType + "; charset=utf-8")
                    .result(
                        Resources.toByteArray(
                            Resources.getResource(ConsoleAssets.class, "/console/" + file))));
      }
    });
  }
}
