package io.crosswind.server.analysis;

import io.crosswind.planner.algebra.Routine;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Template;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.schema.SqlText;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Builds a template from left to right. */
final class TemplateBuilder {
  private final List<String> texts = new ArrayList<>();
  private final List<Scalar> operands = new ArrayList<>();
  private final Set<Routine> routines = new LinkedHashSet<>();
  private final StringBuilder text;

  TemplateBuilder(String firstText) {
    text = new StringBuilder(firstText);
  }

  TemplateBuilder addText(String sql) {
    text.append(sql);
    return this;
  }

  TemplateBuilder addName(String name) {
    return addText(SqlText.quoteIdentifier(name));
  }

  /** Sources have other names for user-defined types, and may lack a collation. */
  TemplateBuilder addType(ValueType type) {
    if (Types.isUserDefined(type) || type.collation() != null) {
      addRoutine(TreeTranslator.PRIVATE_SYNTAX);
    }
    return addText(
        type.collation() == null ? type.name() : type.name() + " COLLATE " + type.collation());
  }

  TemplateBuilder addOperand(Scalar operand) {
    texts.add(text.toString());
    text.setLength(0);
    operands.add(operand);
    return this;
  }

  TemplateBuilder addList(List<? extends Scalar> elements) {
    for (int index = 0; index < elements.size(); index++) {
      addText(index == 0 ? "" : ", ").addOperand(elements.get(index));
    }
    return this;
  }

  TemplateBuilder addRoutine(Routine routine) {
    routines.add(routine);
    return this;
  }

  Template build(ValueType type) {
    texts.add(text.toString());
    return new Template(List.copyOf(texts), List.copyOf(operands), List.copyOf(routines), type);
  }
}
