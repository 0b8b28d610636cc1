package dev.convoy.plan.catalog;

import dev.convoy.types.Tag;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table or view with its identity. A relation id is never reused, and survives a rename, a
 * rewrite, TRUNCATE and CREATE OR REPLACE VIEW. So does a column id, which counts the columns of
 * one relation from 1 in the order of their creation.
 */
@Tag("RelationDescriptor")
public sealed interface RelationDescriptor {
  long relationId();

  String schema();

  String name();

  /** Returns the id of each current column, by ordinal. */
  List<Integer> columnIds();

  List<String> columnNames();

  /** Returns the ids of the relations that the definition of this one names. */
  default List<Long> listDependencyIds() {
    return List.of();
  }

  /** {@code droppedColumnIds} ascends. The current columns have the other ids. */
  @Tag("Table")
  record Table(long relationId, TableDescriptor descriptor, List<Integer> droppedColumnIds)
      implements RelationDescriptor {
    @Override
    public String schema() {
      return descriptor.schema();
    }

    @Override
    public String name() {
      return descriptor.name();
    }

    @Override
    public List<Integer> columnIds() {
      return IntStream.rangeClosed(1, descriptor.columns().size() + droppedColumnIds.size())
          .filter(id -> Collections.binarySearch(droppedColumnIds, id) < 0)
          .boxed()
          .toList();
    }

    @Override
    public List<String> columnNames() {
      return descriptor.columns().stream().map(ColumnDescriptor::name).toList();
    }

    /**
     * {@code newDescriptor} starts with the columns that are not at {@code droppedOrdinals}, in
     * order.
     */
    public Table withDescriptor(TableDescriptor newDescriptor, List<Integer> droppedOrdinals) {
      return new Table(
          relationId,
          newDescriptor,
          Stream.concat(droppedColumnIds.stream(), droppedOrdinals.stream().map(columnIds()::get))
              .sorted()
              .toList());
    }
  }

  /** {@code dependencies} are the user's relations that the view's own text names. */
  @Tag("View")
  record View(long relationId, ViewDescriptor descriptor, List<Dependency> dependencies)
      implements RelationDescriptor {
    @Override
    public String schema() {
      return descriptor.schema();
    }

    @Override
    public String name() {
      return descriptor.name();
    }

    @Override
    public List<Integer> columnIds() {
      return IntStream.rangeClosed(1, columnNames().size()).boxed().toList();
    }

    @Override
    public List<String> columnNames() {
      return descriptor.columnNames();
    }

    @Override
    public List<Long> listDependencyIds() {
      return dependencies.stream().map(Dependency::relationId).toList();
    }
  }

  /** An edge to a relation, and to the columns of it that are used. */
  @Tag("Dependency")
  record Dependency(long relationId, List<Integer> columnIds) {}
}
