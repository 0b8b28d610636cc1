package dev.convoy.types.aggregate;

import dev.convoy.types.SqlType;
import java.util.List;

/**
 * One resolved overload of an aggregate. The caller casts the arguments to {@code argumentTypes}
 * and the ORDER BY or WITHIN GROUP keys to {@code orderTypes}.
 */
public record AggregateSignature(
    String name, List<SqlType> argumentTypes, List<SqlType> orderTypes, SqlType resultType) {}
