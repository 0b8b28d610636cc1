package dev.convoy.optimizer.binder;

import dev.convoy.types.SqlType;
import java.util.List;

/**
 * The types of a statement's parameters and result. {@code returnsRows} is false for a statement
 * without a result set.
 */
public record StatementDescription(
    List<SqlType> parameterTypes,
    boolean returnsRows,
    List<String> columnNames,
    List<SqlType> columnTypes) {}
