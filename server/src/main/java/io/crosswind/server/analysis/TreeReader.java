package io.crosswind.server.analysis;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the text of a {@code pg_node_tree}, following {@code read.c} of PostgreSQL 15 to 18. */
final class TreeReader {
  /** The field of a {@code CONST} that holds the node's own text, in place of its bytes. */
  static final String CONSTANT_TEXT_FIELD = "text";

  private static final Pattern LOCATION = Pattern.compile(":location \\d+");

  /** These fields differ between nodes that mean the same. */
  private static final Set<String> IGNORED_FIELDS =
      Set.of(
          "location",
          "list_start",
          "list_end",
          "stmt_location",
          "stmt_len",
          "varnosyn",
          "varattnosyn",
          "varnullingrels");

  private final String text;
  private final Set<String> constantTexts = new LinkedHashSet<>();

  /** A long list repeats the same few names and values. */
  private final Map<String, String> sharedTokens = new HashMap<>();

  private int offset;
  private boolean hasWholeRow;

  /** An unfinished node or list. {@code fieldName} is its field in the enclosing node. */
  private record Frame(
      @Nullable TreeNode node, List<@Nullable Object> elements, String fieldName, int start) {}

  TreeReader(String text) {
    this.text = text;
  }

  /**
   * Returns the outermost node or list. It does not recurse, because a UNION nests its branches.
   */
  Object readTree() {
    Deque<Frame> frames = new ArrayDeque<>();
    while (true) {
      Frame frame = frames.peek();
      String name = "";
      Object value;
      if (frame != null && skipCharacter(frame.node() == null ? ')' : '}')) {
        frames.pop();
        name = frame.fieldName();
        value = frame.node() == null ? frame.elements() : finishNode(frame.node(), frame.start());
      } else {
        name = frame == null || frame.node() == null ? name : readToken().substring(1);
        int start = offset + (text.charAt(offset) == ' ' ? 1 : 0);
        if (name.equals("constvalue")) {
          offset = text.indexOf('}', offset);
          continue;
        } else if (skipCharacter('{')) {
          frames.push(
              new Frame(
                  new TreeNode(shareToken(readToken()), new HashMap<>()), List.of(), name, start));
          continue;
        } else if (skipCharacter('(')) {
          // A list of integers, OIDs or bits starts with a letter.
          offset += Character.isLetter(text.charAt(offset)) ? 1 : 0;
          frames.push(new Frame(null, new ArrayList<>(), name, start));
          continue;
        } else if (frame != null && frame.node() == null && isDelimiter(text.charAt(offset))) {
          throw new IllegalArgumentException("unterminated list at offset " + offset);
        }
        value = readScalar();
      }
      Frame parent = frames.peek();
      if (parent == null) {
        return requireNonNull(value);
      } else if (parent.node() == null) {
        parent.elements().add(value);
      } else if (value != null && !IGNORED_FIELDS.contains(name)) {
        parent
            .node()
            .fields()
            .put(shareToken(name), value instanceof String token ? shareToken(token) : value);
      }
    }
  }

  /** Returns the text of each distinct non-null {@code CONST} that has been read. */
  Set<String> getConstantTexts() {
    return constantTexts;
  }

  boolean hasWholeRowReference() {
    return hasWholeRow;
  }

  private TreeNode finishNode(TreeNode node, int start) {
    if (node.hasTag("CONST") && !node.isTrue("constisnull")) {
      String constantText =
          LOCATION.matcher(text.substring(start, offset)).replaceFirst(":location -1");
      constantTexts.add(constantText);
      node.fields().put(CONSTANT_TEXT_FIELD, constantText);
    } else if (node.hasTag("VAR")) {
      hasWholeRow |= node.getString("varattno").equals("0");
    }
    // An immutable map takes a third of the memory.
    return new TreeNode(node.tag(), Map.copyOf(node.fields()));
  }

  private String shareToken(String token) {
    return sharedTokens.computeIfAbsent(token, Function.identity());
  }

  /** A name's leading quote or angle bracket is escaped, so these two tests cannot match one. */
  private @Nullable String readScalar() {
    boolean isNull = text.startsWith("<>", offset);
    boolean isQuoted = text.charAt(offset) == '"';
    String token = readToken();
    if (isNull) {
      return null;
    }
    return isQuoted ? token.substring(1, token.length() - 1) : token;
  }

  private String readToken() {
    int start = offset;
    StringBuilder unescaped = null;
    for (; !isDelimiter(text.charAt(offset)); offset++) {
      if (text.charAt(offset) == '\\') {
        unescaped = unescaped == null ? new StringBuilder() : unescaped;
        unescaped.append(text, start, offset);
        start = ++offset;
      }
    }
    return unescaped == null
        ? text.substring(start, offset)
        : unescaped.append(text, start, offset).toString();
  }

  private static boolean isDelimiter(char character) {
    return switch (character) {
      case ' ', '\n', '\t', '(', ')', '{', '}' -> true;
      default -> false;
    };
  }

  private boolean skipCharacter(char expected) {
    skipSpaces();
    boolean isFound = text.charAt(offset) == expected;
    offset += isFound ? 1 : 0;
    return isFound;
  }

  private void skipSpaces() {
    while (text.charAt(offset) == ' ') {
      offset++;
    }
  }
}
