package io.crosswind.server.local.schema;

import io.crosswind.planner.error.QueryError;
import io.crosswind.planner.error.QueryException;
import io.crosswind.planner.error.SqlState;
import io.crosswind.planner.schema.TableName;
import io.crosswind.server.query.NamedRelation;
import java.util.List;
import java.util.function.Predicate;

/** A query names a configured relation that cannot be used. Only its readers may learn why. */
public final class UnavailableRelationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient TableName relation;
  private final transient QueryError cause;

  UnavailableRelationException(TableName relation, QueryError cause) {
    super(cause.message());
    this.relation = relation;
    this.cause = cause;
  }

  /**
   * Returns the error for a user who may read the relations that {@code isReadable} accepts. Only a
   * denial has this exception as its cause.
   */
  public QueryException toQueryException(Predicate<NamedRelation> isReadable) {
    return isReadable.test(new NamedRelation(relation, null, List.of()))
        ? new QueryException(cause.withKind(QueryError.Kind.PERMANENT))
        : new QueryException(
            QueryError.of(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "permission denied for table %s.%s".formatted(relation.schema(), relation.name())),
            this);
  }

  public TableName getRelation() {
    return relation;
  }
}
