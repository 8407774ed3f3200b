package io.crosswind.planner.sql;

import io.crosswind.planner.sql.Expression.*;
import io.crosswind.planner.sql.TokenStream.Kind;
import io.crosswind.planner.sql.TokenStream.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Operands separated by words. Recognizes the forms that the optimizer interprets. */
final class ExpressionSequence {
  private static final Pattern COMPARISON =
      Pattern.compile("(?!=>)([-+*/<>=~!@#%^&|`?]+)(?: (ANY|ALL))?");

  private final List<String> texts = new ArrayList<>();
  private final List<Expression> operands = new ArrayList<>();
  private final List<Boolean> parenthesizedFlags = new ArrayList<>();
  private final StringBuilder currentText = new StringBuilder();

  void addWord(Token token) {
    appendSpace(token);
    currentText.append(token.text());
  }

  void addOperand(Expression operand, Token firstToken) {
    appendSpace(firstToken);
    texts.add(currentText.toString());
    currentText.setLength(0);
    operands.add(operand);
    parenthesizedFlags.add(firstToken.kind() == Kind.PUNCTUATION);
  }

  private void appendSpace(Token token) {
    if (token.hasLeadingSpace() && !isEmpty()) {
      currentText.append(' ');
    }
  }

  boolean isEmpty() {
    return operands.isEmpty() && currentText.isEmpty();
  }

  private boolean isSingleOperand() {
    return operands.size() == 1 && texts.getFirst().isEmpty() && currentText.isEmpty();
  }

  Expression toExpression() {
    return isSingleOperand() ? operands.getFirst() : createTemplate("", "");
  }

  /** Returns the expression that this sequence is when parentheses enclose it. */
  Expression toParenthesizedExpression() {
    if (isSingleOperand()) {
      return operands.getFirst();
    }
    Expression recognized = recognizeOperation();
    return recognized != null ? recognized : createTemplate("(", ")");
  }

  /** Restores the parentheses of operands, which syntax such as {@code ANY (x)} requires. */
  private Template createTemplate(String prefix, String suffix) {
    List<String> allTexts = new ArrayList<>(texts);
    allTexts.add(currentText + suffix);
    allTexts.set(0, prefix + allTexts.getFirst());
    for (int i = 0; i < operands.size(); i++) {
      Expression operand = operands.get(i);
      boolean isFollowedByKeyword = allTexts.get(i).endsWith("SETS ");
      boolean printsParentheses =
          operand instanceof Sublink
              || operand instanceof Operator
              || (operand instanceof Template template
                  && (isRow(template) || !isFollowedByKeyword)
                  && template.texts().getFirst().startsWith("(")
                  && template.texts().getLast().endsWith(")"));
      boolean isArgument = allTexts.get(i).endsWith("COLLATION FOR ");
      if (parenthesizedFlags.get(i) && (isArgument || !printsParentheses)) {
        allTexts.set(i, allTexts.get(i) + "(");
        allTexts.set(i + 1, ")" + allTexts.get(i + 1));
      }
    }
    return new Template(allTexts, operands);
  }

  private @Nullable Expression recognizeOperation() {
    if (operands.isEmpty()) {
      return null;
    }
    String prefix = texts.getFirst();
    String suffix = currentText.toString();
    if (operands.size() == 1) {
      Expression operand = operands.getFirst();
      return switch (prefix + "?" + suffix) {
        case "NOT ?" -> new Not(operand);
        case "? IS NULL" -> new NullTest(operand, true);
        case "? IS NOT NULL" -> new NullTest(operand, false);
        default -> null;
      };
    }
    List<String> separators = texts.subList(1, texts.size());
    String separator = separators.getFirst();
    if (!prefix.isEmpty()
        || !suffix.isEmpty()
        || !separators.stream().allMatch(separator::equals)) {
      return null;
    }
    return switch (separator) {
      case " AND " -> new And(operands);
      case " OR " -> new Or(operands);
      default -> operands.size() == 2 ? recognizeComparison(separator.strip()) : null;
    };
  }

  private @Nullable Expression recognizeComparison(String separator) {
    Matcher matcher = COMPARISON.matcher(separator.equals("IN") ? "= ANY" : separator);
    if (!matcher.matches()) {
      return null;
    }
    String symbol = matcher.group(1);
    String quantifier = matcher.group(2);
    Expression left = operands.get(0);
    Expression right = operands.get(1);
    boolean isRow = left instanceof Template template && isRow(template);
    if (right instanceof Sublink link
        && link.kind() == SublinkKind.SCALAR
        && (quantifier != null || isRow)) {
      return new Sublink(
          quantifier == null ? SublinkKind.ROW : SublinkKind.valueOf(quantifier),
          symbol,
          isRow ? ((Template) left).operands() : List.of(left),
          link.query());
    }
    return quantifier == null
        ? new Operator(symbol, left, right)
        : new ArrayComparison(symbol, quantifier.equals("ANY"), left, right);
  }

  /** Returns whether {@code template} is a parenthesized list. */
  private static boolean isRow(Template template) {
    List<String> parts = template.texts();
    return parts.size() > 2
        && parts.getFirst().startsWith("(")
        && parts.subList(1, parts.size() - 1).stream().allMatch(part -> part.contains(","));
  }
}
