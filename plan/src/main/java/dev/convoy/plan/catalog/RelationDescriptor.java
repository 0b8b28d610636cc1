package dev.convoy.plan.catalog;

import dev.convoy.types.IdentityKind;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.Tag;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named object with its identity. Its owner, privileges, comments, locks and dependencies are
 * keyed by its relation id. A relation id is never reused, and survives a rename, a rewrite,
 * TRUNCATE and CREATE OR REPLACE VIEW. So does a column id, which counts the columns of one
 * relation from 1 in the order of their creation.
 */
@Tag("RelationDescriptor")
public sealed interface RelationDescriptor {
  long relationId();

  String schema();

  String name();

  /** Returns the id of each current column, by ordinal. */
  List<Integer> columnIds();

  List<String> columnNames();

  /** Returns the edges to the objects that the definition of this one names. */
  default List<Dependency> dependencies() {
    return List.of();
  }

  default List<Long> listDependencyIds() {
    return dependencies().stream().map(Dependency::relationId).toList();
  }

  ObjectKind getKind();

  RelationDescriptor withName(String newSchema, String newName);

  /** Returns the query of a view or materialized view. */
  default Optional<ViewDescriptor> findQuery() {
    return Optional.empty();
  }

  /** A schema. Its members name it, so renaming it changes each of them. */
  @Tag("UserSchema")
  record Schema(long relationId, String name) implements RelationDescriptor {
    /** The schema that a catalog has until it is renamed or dropped. */
    public static final Schema INITIAL = new Schema(0, SchemaNames.PUBLIC);

    @Override
    public String schema() {
      return ObjectKind.NO_SCHEMA;
    }

    @Override
    public List<Integer> columnIds() {
      return List.of();
    }

    @Override
    public List<String> columnNames() {
      return List.of();
    }

    @Override
    public ObjectKind getKind() {
      return ObjectKind.SCHEMA;
    }

    @Override
    public Schema withName(String newSchema, String newName) {
      return new Schema(relationId, newName);
    }
  }

  /**
   * A sequence. Its counter is not in the catalog.
   *
   * @param ownerColumn the column with which it is dropped
   */
  @Tag("Sequence")
  record Sequence(
      long relationId,
      String schema,
      String name,
      SequenceOptions options,
      @Nullable Dependency ownerColumn,
      IdentityKind identity)
      implements RelationDescriptor {
    @Override
    public List<Integer> columnIds() {
      return List.of(1, 2, 3);
    }

    @Override
    public List<String> columnNames() {
      return List.of("last_value", "log_cnt", "is_called");
    }

    @Override
    public ObjectKind getKind() {
      return ObjectKind.SEQUENCE;
    }

    @Override
    public Sequence withName(String newSchema, String newName) {
      return new Sequence(relationId, newSchema, newName, options, ownerColumn, identity);
    }

    public Sequence withOptions(SequenceOptions newOptions, IdentityKind newIdentity) {
      return new Sequence(relationId, schema, name, newOptions, ownerColumn, newIdentity);
    }

    public Sequence withIds(long newRelationId, @Nullable Dependency newOwnerColumn) {
      return new Sequence(newRelationId, schema, name, options, newOwnerColumn, identity);
    }

    public int getOwnerColumnId() {
      return Objects.requireNonNull(ownerColumn).columnIds().getFirst();
    }
  }

  /** An object without columns, to which other definitions have {@link ObjectReferences}. */
  @Tag("TypeOrFunction")
  sealed interface TypeOrFunction extends RelationDescriptor
      permits EnumDescriptor, DomainDescriptor, FunctionDescriptor {
    @Override
    default List<Integer> columnIds() {
      return List.of();
    }

    @Override
    default List<String> columnNames() {
      return List.of();
    }

    TypeOrFunction withId(long relationId);
  }

  /** What makes a table a materialized view. {@code query} has the names of the table. */
  @Tag("Materialization")
  record Materialization(
      ViewDescriptor query, List<Dependency> dependencies, boolean isPopulated) {}

  /** {@code droppedColumnIds} ascends. The current columns have the other ids. */
  @Tag("Table")
  record Table(
      long relationId,
      TableDescriptor descriptor,
      List<Integer> droppedColumnIds,
      @Nullable Materialization materialization,
      List<TableConstraint> constraints)
      implements RelationDescriptor {
    public Table(long relationId, TableDescriptor descriptor, List<Integer> droppedColumnIds) {
      this(relationId, descriptor, droppedColumnIds, null, List.of());
    }

    public Table withConstraints(List<TableConstraint> newConstraints) {
      return new Table(relationId, descriptor, droppedColumnIds, materialization, newConstraints);
    }

    public <T extends TableConstraint> List<T> listConstraints(Class<T> type) {
      return constraints.isEmpty()
          ? List.of()
          : constraints.stream().filter(type::isInstance).map(type::cast).toList();
    }

    @Override
    public ObjectKind getKind() {
      return materialization == null ? ObjectKind.TABLE : ObjectKind.MATERIALIZED_VIEW;
    }

    @Override
    public List<Dependency> dependencies() {
      return materialization == null ? List.of() : materialization.dependencies();
    }

    @Override
    public Optional<ViewDescriptor> findQuery() {
      return Optional.ofNullable(materialization).map(Materialization::query);
    }

    public boolean isPopulated() {
      return materialization == null || materialization.isPopulated();
    }

    @Override
    public Table withName(String newSchema, String newName) {
      return withDescriptor(descriptor.withName(newSchema, newName), List.of());
    }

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
              .toList(),
          materialization == null
              ? null
              : new Materialization(
                  materialization
                      .query()
                      .withNames(
                          newDescriptor.schema(),
                          newDescriptor.name(),
                          newDescriptor.columns().stream().map(ColumnDescriptor::name).toList()),
                  materialization.dependencies(),
                  materialization.isPopulated()),
          constraints);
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
    public ObjectKind getKind() {
      return ObjectKind.VIEW;
    }

    @Override
    public Optional<ViewDescriptor> findQuery() {
      return Optional.of(descriptor);
    }

    @Override
    public View withName(String newSchema, String newName) {
      return new View(
          relationId, descriptor.withNames(newSchema, newName, columnNames()), dependencies);
    }
  }

  /** An edge to a relation, and to the columns of it that are used. */
  @Tag("Dependency")
  record Dependency(long relationId, List<Integer> columnIds) {}
}
