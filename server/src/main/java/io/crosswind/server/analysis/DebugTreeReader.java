package io.crosswind.server.analysis;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import io.crosswind.planner.error.QueryException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the output of {@code debug_print_parse}. */
final class DebugTreeReader {
  private static final int DEBUG_LINE_BYTES = 78;

  /** Matches a line break before a field with its value, or between two strings of a list. */
  private static final Pattern TOKEN_BOUNDARY =
      Pattern.compile("\n:\\w+\\s[^:]|(?<=\")\n\"[^\\s)]");

  private DebugTreeReader() {}

  /**
   * PostgreSQL wraps {@code nodeText} by replacing a space, or inside a token that fills a line.
   * Throws 42P17 if the unwrapped text is no tree.
   */
  static TreeNode readDebugTree(String nodeText) {
    var text = new StringBuilder();
    Matcher tokenBoundary = TOKEN_BOUNDARY.matcher(nodeText).useTransparentBounds(true);
    int lineEnd = -1;
    for (String line : Splitter.on('\n').split(nodeText)) {
      lineEnd += line.length() + 1;
      boolean endsInsideToken =
          line.lastIndexOf(' ') <= 0
              && Utf8.encodedLength(line) >= DEBUG_LINE_BYTES
              && !tokenBoundary.region(lineEnd, nodeText.length()).lookingAt();
      text.append(line).append(endsInsideToken ? "" : " ");
    }
    try {
      // TreeReader omits the field "location".
      return (TreeNode)
          new TreeReader(text.toString().replace(" :location ", " :offset ")).readTree();
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw new QueryException(
          ColumnBindingCheck.INVALID_OBJECT_DEFINITION,
          "its parse tree is unreadable; a configured view must shorten names that contain line breaks");
    }
  }
}
