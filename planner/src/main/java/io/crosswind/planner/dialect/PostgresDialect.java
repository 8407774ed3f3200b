package io.crosswind.planner.dialect;

import io.crosswind.planner.algebra.Relation;
import io.crosswind.planner.algebra.Scalar;
import io.crosswind.planner.algebra.Scalar.Variable;
import io.crosswind.planner.algebra.Types;
import io.crosswind.planner.dialect.Requirement.Collation;
import io.crosswind.planner.dialect.Requirement.Extension;
import io.crosswind.planner.dialect.Requirement.Feature;
import io.crosswind.planner.dialect.Requirement.NamedType;
import io.crosswind.planner.dialect.Requirement.TimeZone;
import io.crosswind.planner.plan.KeyedScan;
import io.crosswind.planner.request.PlanningRequest;
import io.crosswind.planner.schema.Catalog;
import io.crosswind.planner.schema.SessionSettings;
import io.crosswind.planner.schema.SourceProfile;
import io.crosswind.planner.schema.TimeZoneAgreement;
import io.crosswind.planner.schema.UserType;
import io.crosswind.planner.schema.ValueType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** PostgreSQL 14 and later. */
public final class PostgresDialect implements Dialect {
  /** Half of what a gateway accepts as the parameters of one statement. */
  private static final double MAX_PARAMETER_BYTES = 64e6;

  private final Catalog catalog;
  private final SessionSettings settings;
  private final TimeZoneAgreement timeZones;

  /** By expression or operator, so that each further source costs only a look at its profile. */
  private final Map<Object, Set<Requirement>> requirements =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /** The partitions of a table mostly get one text, and are printed one after another. */
  private volatile @Nullable Statement lastStatement;

  private record Statement(
      Relation relation, List<Integer> inputColumnCounts, SourceTarget target, String sql) {
    @SuppressWarnings("ReferenceEquality")
    boolean isTextOf(Relation other, String source, List<Integer> otherCounts) {
      return relation == other
          && inputColumnCounts.equals(otherCounts)
          && target.printsAlike(source);
    }
  }

  public PostgresDialect(PlanningRequest request) {
    this(request.catalog(), request.settings(), request.timeZones());
  }

  public PostgresDialect(Catalog catalog, SessionSettings settings, TimeZoneAgreement timeZones) {
    this.catalog = catalog;
    this.settings = settings;
    this.timeZones = timeZones;
  }

  /** Returns the text of an {@link io.crosswind.planner.plan.Operation.LocalSql}. */
  public static String printLocalSql(Relation relation, Catalog catalog) {
    return ExactText.createLocal(catalog)
        .wrapStatement(printLocalSql(relation), listColumnTypes(relation));
  }

  /** Returns a statement for the private PostgreSQL that returns the values themselves. */
  public static String printLocalSql(Relation relation) {
    return new RelationPrinter(new LocalTarget()).printStatement(relation);
  }

  /** Returns a statement without inputs for the private PostgreSQL. It has no dummy column. */
  public static String printDirectSql(Relation relation) {
    return new RelationPrinter(new LocalTarget()).printSelect(relation);
  }

  @Override
  public String printSourceSql(Relation relation, String source, List<Integer> inputColumnCounts) {
    Statement last = lastStatement;
    if (last != null && last.isTextOf(relation, source, inputColumnCounts)) {
      return wrapSourceSql(last.sql(), relation, source);
    }
    var target = new SourceTarget(catalog, source, inputColumnCounts, number -> "$" + number);
    String sql = new RelationPrinter(target).printStatement(relation);
    if (target.hasUnknownSearchPath()) {
      // The second pass qualifies the names that were printed before the view was reached.
      sql = new RelationPrinter(target).printStatement(relation);
      if (!settings.equals(settings.toPortable())) {
        sql = OutputSettings.wrapStatement(sql, settings);
      }
    }
    lastStatement = new Statement(relation, inputColumnCounts, target, sql);
    return wrapSourceSql(sql, relation, source);
  }

  @Override
  public String printWithPlaceholders(
      Relation relation, String source, List<Integer> inputColumnCounts) {
    return wrapSourceSql(
        new RelationPrinter(
                new SourceTarget(catalog, source, inputColumnCounts, KeyedScan::formatPlaceholder))
            .printStatement(relation),
        relation,
        source);
  }

  /**
   * Returns {@code scalar}, which has no subquery, with the SQL of its variables from {@code
   * names}.
   */
  public String printExpression(Scalar scalar, Map<Variable, String> names, String source) {
    var bindings = new Bindings();
    names.forEach((variable, name) -> bindings.bindColumn(variable, name, name));
    return new ScalarPrinter(
            SourceTarget.createForFragment(catalog, source),
            bindings::getBinding,
            (_, _) -> {
              throw new IllegalArgumentException("the expression has a subquery: " + scalar);
            })
        .printScalar(scalar);
  }

  private String wrapSourceSql(String sql, Relation relation, String source) {
    return ExactText.createForSource(catalog, source).wrapStatement(sql, listColumnTypes(relation));
  }

  private static List<ValueType> listColumnTypes(Relation relation) {
    return relation.columns().stream().map(Scalar::type).toList();
  }

  @Override
  public boolean canEvaluate(Scalar scalar, String source) {
    return meetsAll(
        requirements.computeIfAbsent(scalar, _ -> new Portability(settings).addScalar(scalar)),
        source);
  }

  @Override
  public boolean canEvaluateOperator(Relation operator, String source) {
    return meetsAll(
        requirements.computeIfAbsent(
            operator, _ -> new Portability(settings).addOperator(operator)),
        source);
  }

  @Override
  public boolean canSendValues(ValueType type, ParameterUse use, String source) {
    return meetsAll(new Portability(settings).addParameter(type), source);
  }

  @Override
  public boolean canCorrelate(String source) {
    return true;
  }

  @Override
  public boolean printsSessionText(String source) {
    return true;
  }

  @Override
  public String describeObstacle(Scalar scalar, String source) {
    Set<String> obstacles = new TreeSet<>();
    for (Requirement requirement : new Portability(settings).addScalar(scalar)) {
      if (!meetsAll(Set.of(requirement), source)) {
        obstacles.add(requirement.describeViolation());
      }
    }
    return String.join("; ", obstacles);
  }

  @Override
  public boolean hasTimeZoneRules(String source) {
    return true;
  }

  @Override
  public Optional<Scalar> findImpliedCondition(Scalar condition, String source) {
    return Optional.empty();
  }

  @Override
  public double getMaxParameterBytes(String source) {
    return MAX_PARAMETER_BYTES;
  }

  /** A source checks a domain's constraints, which the NULL of an outer join need not satisfy. */
  private boolean isDomain(ValueType type) {
    return SourceTarget.findUserType(catalog, type)
        .filter(each -> each.definition().startsWith("CREATE DOMAIN"))
        .isPresent();
  }

  private boolean meetsAll(Set<Requirement> required, String source) {
    SourceProfile profile = catalog.sources().get(source);
    if (profile == null || required.contains(Feature.PRIVATE_SERVER)) {
      return required.isEmpty();
    }
    for (Requirement requirement : required) {
      if (!meetsRequirement(requirement, source, profile)) {
        return false;
      }
    }
    return true;
  }

  private boolean meetsRequirement(Requirement requirement, String source, SourceProfile profile) {
    return switch (requirement) {
      case Feature.PRIVATE_SERVER -> false;
      case Feature.UTF8 -> profile.encoding().equals("UTF8");
      case Feature.UNAMBIGUOUS_ENCODING -> !profile.hasAmbiguousEncoding();
      case Feature.SAME_VERSION -> catalog.hasSameMajorVersion(source);
      case Feature.SESSION_SETTINGS ->
          settings.equals(settings.toPortable()) && profile.environment().hasDefaultSettings();
      case Collation(var name) -> catalog.hasSameCollation(source, name);
      case TimeZone(var name) -> timeZones.agreeOn(List.of(source), name);
      case Requirement.ParameterType(var type) -> !isDomain(type) && !hasOmittedConstraint(type);
      case Requirement.CastTarget(var type) -> !hasOmittedConstraint(type);
      case NamedType(var type) -> SourceTarget.findTypeName(catalog, source, type).isPresent();
      case Extension(var name) -> profile.environment().extensionSchemas().containsKey(name);
    };
  }

  /** Returns whether {@code type} contains a domain whose source checks more than a node does. */
  private boolean hasOmittedConstraint(ValueType type) {
    List<String> names = new ArrayList<>();
    for (UserType each : catalog.userTypes()) {
      if (each.hasOmittedConstraint() || names.stream().anyMatch(each.definition()::contains)) {
        names.add(each.name());
      }
    }
    return names.contains(Types.getElementType(type).name());
  }
}
