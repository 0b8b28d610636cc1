package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.plan.expression.Column;
import dev.convoy.plan.expression.Expression;
import dev.convoy.types.ErrorDetail;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The names that are visible at one point of a statement, searched from this scope outward.
 *
 * @param arguments the values of {@code $n} inside the body of a SqlFunction; null in the statement
 *     itself
 */
record Scope(
    BindingContext context,
    @Nullable Scope parent,
    Block block,
    Namespace namespace,
    Map<String, CommonTables.Entry> commonTables,
    @Nullable List<Expression> arguments) {
  static Scope createRoot(BindingContext context) {
    return new Scope(context, null, new Block(context), Namespace.EMPTY, Map.of(), null);
  }

  static Scope createFunctionBody(BindingContext context, List<Expression> arguments) {
    return new Scope(context, null, new Block(context), Namespace.EMPTY, Map.of(), arguments);
  }

  /** Returns the scope of a new block inside this one. */
  Scope createBlock() {
    return new Scope(context, this, new Block(context), Namespace.EMPTY, commonTables, arguments);
  }

  Scope withNamespace(Namespace newNamespace) {
    return new Scope(context, parent, block, newNamespace, commonTables, arguments);
  }

  /** Returns this scope with {@code newArguments} as the values of {@code $n}. */
  Scope withArguments(List<Expression> newArguments) {
    return new Scope(context, parent, block, namespace, commonTables, newArguments);
  }

  Scope addCommonTable(String name, CommonTables.Entry entry) {
    Map<String, CommonTables.Entry> entries = new HashMap<>(commonTables);
    entries.put(name, entry);
    return new Scope(context, parent, block, namespace, entries, arguments);
  }

  /** Returns whether this block has no input rows, and no outer row or function repeats it. */
  boolean isEvaluatedOnce() {
    return block.lacksFromClause && arguments == null && (parent == null || parent.lacksColumns());
  }

  private boolean lacksColumns() {
    return namespace.equals(Namespace.EMPTY) && (parent == null || parent.lacksColumns());
  }

  /** Returns whether this block or an enclosing one has an outer join. */
  boolean hasOuterJoin() {
    return block.hasOuterJoin || (parent != null && parent.hasOuterJoin());
  }

  /** Starts binding {@code clause} of this scope's block. */
  ExpressionBinder enterClause(Clause clause) {
    block.clause = clause;
    return new ExpressionBinder(this);
  }

  Column resolveColumn(List<String> parts) {
    String name = parts.getLast();
    if (parts.size() > 1) {
      Column column = Namespace.findColumn(getFields(parts.subList(0, parts.size() - 1)), name);
      if (column == null) {
        throw new ErrorDetail.UndefinedName(
                ErrorDetail.ObjectKind.COLUMN, String.join(".", parts), null)
            .createError("column " + String.join(".", parts) + " does not exist");
      }
      context.usedColumns.add(column);
      return column;
    }
    Column column = findColumn(name);
    if (column != null) {
      return column;
    }
    throw findTable(name) != null
        ? SqlException.createUnsupported("a whole-row reference (\"" + name + "\") as a value")
        : ErrorDetail.UndefinedName.createError(ErrorDetail.ObjectKind.COLUMN, name);
  }

  /** Returns the column {@code name}, else the value of the scalar function with that alias. */
  @Nullable Column findColumn(String name) {
    Column column = findField(name);
    Namespace.Field field = column == null ? findScalarField(name) : null;
    return field != null ? field.column() : column;
  }

  /** Returns the result of the scalar function in FROM that has {@code alias}, or null. */
  Namespace.@Nullable Field findScalarField(String alias) {
    List<Namespace.Field> fields = findTable(alias);
    return fields != null && fields.size() == 1 && context.scalarFields.contains(fields.getFirst())
        ? fields.getFirst()
        : null;
  }

  private @Nullable Column findField(String name) {
    Column column = Namespace.findColumn(namespace.fields(), name);
    if (column != null) {
      context.recordReference(column, block);
      context.usedColumns.add(column);
      return column;
    }
    return parent == null ? null : parent.findField(name);
  }

  /** Returns the fields of {@code qualifier.*}, or of {@code *} for an empty qualifier. */
  List<Namespace.Field> resolveTable(List<String> qualifier) {
    List<Namespace.Field> fields = getFields(qualifier);
    fields.forEach(field -> context.usedColumns.add(field.column()));
    List<Column> systemColumns =
        fields.stream()
            .filter(context.systemFields::contains)
            .map(Namespace.Field::column)
            .toList();
    if (!systemColumns.isEmpty()) {
      context.systemStars.add(systemColumns);
    }
    return fields;
  }

  /**
   * Returns the values of a whole-row reference. Unlike an expanded {@code *} in a view, it has the
   * columns added later.
   */
  List<Expression> resolveRowValues(List<String> qualifier) {
    List<Namespace.Field> fields = resolveTable(qualifier);
    List<Expression> values = new ArrayList<>();
    fields.forEach(field -> values.add(field.column()));
    for (Scope scope = this; scope != null; scope = scope.parent) {
      for (Column column : scope.block.addedColumns.getOrDefault(fields, List.of())) {
        context.recordReference(column, scope.block);
        context.columnReads.reportRead(column);
        values.add(column);
      }
    }
    return values;
  }

  /**
   * Returns the names of {@link #resolveRowValues}. Those of a table or view ignore column aliases.
   */
  List<String> resolveRowNames(List<String> qualifier) {
    List<Namespace.Field> fields = getFields(qualifier);
    for (Scope scope = this; scope != null; scope = scope.parent) {
      List<String> names = scope.block.currentNames.get(fields);
      if (names != null) {
        return names;
      }
    }
    return fields.stream().map(Namespace.Field::name).toList();
  }

  private List<Namespace.Field> getFields(List<String> qualifier) {
    List<Namespace.Field> fields =
        qualifier.isEmpty() ? recordOwner(namespace.fields()) : findQualifiedTable(qualifier);
    if (fields == null) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "missing FROM-clause entry for table \"" + qualifier.getLast() + "\"");
    }
    return fields;
  }

  /** A name with a schema passes over inner aliases, WITH queries and tables of other schemas. */
  private @Nullable List<Namespace.Field> findQualifiedTable(List<String> qualifier) {
    for (Scope scope = this; scope != null; scope = scope.parent) {
      List<Namespace.Field> fields = scope.findOwnTable(qualifier);
      if (fields != null) {
        return scope.recordOwner(fields);
      }
    }
    // Stored text may have any schema here.
    boolean isExact =
        qualifier.size() > 1
            && context.enclosingView == null
            && !namespace.qualifiedTables().isEmpty()
            && context
                .catalog
                .findRelation(ObjectKind.NO_SCHEMA, qualifier.get(qualifier.size() - 2))
                .isPresent();
    return isExact ? null : findTable(qualifier.getLast());
  }

  /** Searches only the namespace of this scope. */
  @Nullable List<Namespace.Field> findOwnTable(List<String> qualifier) {
    return qualifier.size() == 1
        ? namespace.findTable(qualifier.getFirst())
        : namespace
            .qualifiedTables()
            .get(
                new QualifiedName(
                    context.catalog.resolveSchema(qualifier.get(qualifier.size() - 2)),
                    qualifier.getLast()));
  }

  @Nullable List<Namespace.Field> findTable(String name) {
    List<Namespace.Field> fields = namespace.findTable(name);
    if (fields != null) {
      return recordOwner(fields);
    }
    return parent == null ? null : parent.findTable(name);
  }

  private List<Namespace.Field> recordOwner(List<Namespace.Field> fields) {
    fields.forEach(field -> context.recordReference(field.column(), block));
    return fields;
  }

  /**
   * Returns the innermost block that has been referenced since {@code firstReferenceIndex}, else
   * this scope's block.
   */
  Block findOwner(int firstReferenceIndex) {
    List<Block> owners =
        context.referencedBlocks.subList(firstReferenceIndex, context.referencedBlocks.size());
    for (Scope scope = this; scope != null; scope = scope.parent) {
      if (owners.contains(scope.block)) {
        return scope.block;
      }
    }
    return block;
  }
}
