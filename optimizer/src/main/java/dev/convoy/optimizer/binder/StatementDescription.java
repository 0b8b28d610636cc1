package dev.convoy.optimizer.binder;

import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.types.SqlType;
import java.util.List;
import java.util.Map;

/**
 * The types of a statement's parameters and result. {@code returnsRows} is false for a statement
 * without a result set. {@code inferredDomains} has, by index, each parameter whose type was
 * inferred to be a domain.
 */
public record StatementDescription(
    List<SqlType> parameterTypes,
    Map<Integer, ColumnDescriptor> inferredDomains,
    boolean returnsRows,
    List<String> columnNames,
    List<SqlType> columnTypes,
    Map<Integer, Integer> elementOids) {}
