package dev.convoy.plan.catalog;

import dev.convoy.types.DefaultCollation;
import java.util.List;
import java.util.Optional;

/** A catalog that answers as another one does, except where it overrides a method. */
public interface ForwardingCatalog extends Catalog {
  Catalog catalog();

  @Override
  default Optional<TableDescriptor> findTable(String schema, String name) {
    return catalog().findTable(schema, name);
  }

  @Override
  default Optional<ViewDescriptor> findView(String schema, String name) {
    return catalog().findView(schema, name);
  }

  @Override
  default Optional<RelationDescriptor> findRelation(String schema, String name) {
    return catalog().findRelation(schema, name);
  }

  @Override
  default Optional<RelationDescriptor> findRelation(long relationId) {
    return catalog().findRelation(relationId);
  }

  @Override
  default List<Long> listDependentIds(long relationId) {
    return catalog().listDependentIds(relationId);
  }

  @Override
  default boolean isConverted(long relationId) {
    return catalog().isConverted(relationId);
  }

  @Override
  default List<TableDescriptor> getTables() {
    return catalog().getTables();
  }

  @Override
  default List<ViewDescriptor> getViews() {
    return catalog().getViews();
  }

  @Override
  default List<IndexDescriptor> getIndexes(long tableId) {
    return catalog().getIndexes(tableId);
  }

  @Override
  default TableStatistics getStatistics(long tableId) {
    return catalog().getStatistics(tableId);
  }

  @Override
  default List<RelationDescriptor> listMembers(String schema) {
    return catalog().listMembers(schema);
  }

  @Override
  default List<RelationDescriptor.Sequence> listOwnedSequences(long relationId) {
    return catalog().listOwnedSequences(relationId);
  }

  @Override
  default List<RelationDescriptor.Table> listTablesWithDefault(RelationDescriptor sequence) {
    return catalog().listTablesWithDefault(sequence);
  }

  @Override
  default List<FunctionDescriptor> listFunctions(String name) {
    return catalog().listFunctions(name);
  }

  @Override
  default List<FunctionDescriptor> listFunctions(String schema, String name) {
    return catalog().listFunctions(schema, name);
  }

  @Override
  default List<Long> listReferencingIds(long relationId) {
    return catalog().listReferencingIds(relationId);
  }

  @Override
  default DefaultCollation getDefaultCollation() {
    return catalog().getDefaultCollation();
  }
}
