package dev.convoy.optimizer.binder;

import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;

/**
 * The types of a statement's parameters and result. {@code returnsRows} is false for a statement
 * without a result set. {@code inferredOids} holds, by index, the type OID of each untyped
 * parameter that is cast to oid or oid[].
 */
public record StatementDescription(
    List<SqlType> parameterTypes,
    Map<Integer, Integer> inferredOids,
    boolean returnsRows,
    List<String> columnNames,
    List<SqlType> columnTypes) {}
