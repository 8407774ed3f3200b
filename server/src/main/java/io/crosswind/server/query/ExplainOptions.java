package io.crosswind.server.query;

/**
 * How to explain a query.
 *
 * @param isVerbose whether equal stages are listed separately
 * @param showsViewPlans whether the user may see how a source evaluates its views
 */
public record ExplainOptions(boolean isAnalyze, boolean isVerbose, boolean showsViewPlans) {}
