package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.IdentityDefinition;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.SequenceOption;
import dev.convoy.parser.syntax.TableElement;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.plan.catalog.ColumnDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor.Sequence;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.ImmutableLists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes of one statement to the sequences of a table's serial and identity columns.
 * Such a column has a default that calls nextval.
 */
final class ColumnSequences {
  private static final Map<String, String> SERIAL_TYPES =
      Map.of(
          "smallserial",
          "int2",
          "serial2",
          "int2",
          "serial",
          "int4",
          "serial4",
          "int4",
          "bigserial",
          "int8",
          "serial8",
          "int8");

  private final BindingContext context;
  private final String schema;
  private final String tableName;
  private final Map<String, Sequence> createdByColumnName = new LinkedHashMap<>();
  private final Map<String, Sequence> alteredByColumnName = new LinkedHashMap<>();
  private final List<Sequence> dropped = new ArrayList<>();

  ColumnSequences(BindingContext context, String schema, String tableName) {
    this.context = context;
    this.schema = schema;
    this.tableName = tableName;
  }

  BoundStatement.SequenceChanges getChanges() {
    return new BoundStatement.SequenceChanges(
        createdByColumnName, List.copyOf(alteredByColumnName.values()), dropped);
  }

  ColumnDescriptor bindColumn(ColumnDefinition column) {
    String serialType = SERIAL_TYPES.get(column.type().name());
    boolean isSerial =
        serialType != null && column.type().equals(new TypeName(column.type().name()));
    ColumnDescriptor declared =
        new UserTypes(context)
            .resolveType(serialType != null && isSerial ? new TypeName(serialType) : column.type())
            .withName(column.name());
    boolean isIdentity = column.identity().kind() != IdentityKind.NONE;
    if (!isSerial && !isIdentity) {
      return setDefault(declared.withNullable(!column.isNotNull()), column.defaultSql());
    }
    if (isSerial && (isIdentity || column.defaultSql() != null)) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "multiple default values specified for " + describeColumn(column.name()));
    }
    return createSequence(declared.withNullable(false), column.identity(), null);
  }

  ColumnDescriptor setDefault(ColumnDescriptor column, @Nullable String sql) {
    rejectIdentity(column);
    return column.withDefault(
        sql == null ? null : new SequenceCalls(context).normalizeDefault(sql));
  }

  void rejectIdentity(ColumnDescriptor column) {
    if (findIdentity(column).isPresent()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, describeColumn(column.name()) + " is an identity column");
    }
  }

  /** Returns a column of the source of {@code like} for the new table. */
  ColumnDescriptor copyColumn(ColumnDescriptor column, TableElement.Like like) {
    Sequence source = SequenceReferences.findIdentity(context.catalog, column).orElse(null);
    if (source != null && like.includesIdentity()) {
      return createSequence(
          column,
          new IdentityDefinition(source.identity(), List.of()),
          SequenceBinder.restartSequence(source).options());
    }
    return source == null && like.includesDefaults() ? column : column.withDefault(null);
  }

  ColumnDescriptor addIdentity(ColumnDescriptor column, IdentityDefinition identity) {
    if (column.isNullable() || column.defaultSql() != null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          describeColumn(column.name())
              + (column.isNullable()
                  ? " must be declared NOT NULL before identity can be added"
                  : " already has a default value"));
    }
    return createSequence(column, identity, null);
  }

  void alterIdentity(ColumnDescriptor column, IdentityDefinition identity) {
    Sequence created = createdByColumnName.get(column.name());
    boolean isNew = created != null && created.identity() != IdentityKind.NONE;
    Sequence sequence = created != null && isNew ? created : getIdentity(column);
    (isNew ? createdByColumnName : alteredByColumnName)
        .put(
            column.name(),
            sequence.withOptions(
                SequenceBinder.bindOptions(sequence.options(), listOptions(column, identity)),
                identity.kind() == IdentityKind.NONE ? sequence.identity() : identity.kind()));
  }

  ColumnDescriptor dropIdentity(ColumnDescriptor column, boolean ifExists) {
    if (ifExists && findIdentity(column).isEmpty()) {
      return column;
    }
    dropped.add(getIdentity(column));
    return column.withDefault(null);
  }

  Optional<Sequence> findIdentity(ColumnDescriptor column) {
    return Optional.ofNullable(alteredByColumnName.get(column.name()))
        .or(() -> SequenceReferences.findIdentity(context.catalog, column));
  }

  private Sequence getIdentity(ColumnDescriptor column) {
    return findIdentity(column)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    describeColumn(column.name()) + " is not an identity column"));
  }

  private ColumnDescriptor createSequence(
      ColumnDescriptor column,
      IdentityDefinition identity,
      @Nullable SequenceOptions copiedOptions) {
    QualifiedName name = new QualifiedName(schema, chooseName(column, identity));
    context.newSequenceNames.add(name);
    Sequence sequence =
        new Sequence(
            0,
            schema,
            name.name(),
            SequenceBinder.bindOptions(copiedOptions, listOptions(column, identity)),
            null,
            identity.kind());
    createdByColumnName.put(column.name(), sequence);
    return column.withDefault(SequenceReferences.formatCall(sequence));
  }

  private String chooseName(ColumnDescriptor column, IdentityDefinition identity) {
    for (SequenceOption option : identity.options()) {
      if (option instanceof SequenceOption.Name(QualifiedName name)) {
        if (name.schema() != null && !name.schema().equals(schema)) {
          throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "SEQUENCE NAME must be in the schema of the table");
        }
        return name.name();
      }
    }
    return IndexBinder.generateName(
        tableName,
        List.of(column.name()),
        "_seq",
        name ->
            SearchPath.containsName(context.catalog, schema, name)
                || context.newSequenceNames.contains(new QualifiedName(schema, name)));
  }

  private static List<SequenceOption> listOptions(
      ColumnDescriptor column, IdentityDefinition identity) {
    if (!column.type().isInteger()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column type must be smallint, integer, or bigint");
    }
    return ImmutableLists.concatenate(
        identity.options(),
        List.of(new SequenceOption.ValueType(new TypeName(column.type().toString()))));
  }

  private String describeColumn(String columnName) {
    return "column \"%s\" of relation \"%s\"".formatted(columnName, tableName);
  }
}
