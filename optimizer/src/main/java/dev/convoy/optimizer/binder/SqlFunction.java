package dev.convoy.optimizer.binder;

import dev.convoy.types.SqlType;
import java.util.List;

/**
 * A function that is defined by a SQL expression over {@code $1}, {@code $2} and so on, and is
 * expanded where it is called. The expression may contain subqueries.
 */
public record SqlFunction(List<SqlType> parameterTypes, String bodySql) {}
