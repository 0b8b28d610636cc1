package dev.convoy.optimizer.binder;

import com.google.common.collect.Iterables;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.SequenceOption;
import dev.convoy.parser.syntax.SequenceOption.Parameter;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.RelationDescriptor.Sequence;
import dev.convoy.plan.catalog.SchemaNames;
import dev.convoy.plan.catalog.SequenceOptions;
import dev.convoy.types.IdentityKind;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Binds CREATE SEQUENCE and ALTER SEQUENCE. */
record SequenceBinder(BindingContext context) {
  BoundStatement bindCreation(Statement.CreateSequence create) {
    String schema = context.searchPath.getCreationSchema(context.catalog, create.name());
    String name = create.name().name();
    if (!SchemaNames.isUserSchema(schema)) {
      throw SqlException.createUnsupported("a temporary sequence");
    }
    if (create.ifNotExists() && SearchPath.containsName(context.catalog, schema, name)) {
      return new BoundStatement.Skipped(
          "CREATE SEQUENCE", "relation \"" + name + "\" already exists, skipping");
    }
    new ObjectBinder(context).requireUnusedName(schema, name);
    return new BoundStatement.CreateSequence(
        applyOwner(
            new Sequence(
                0, schema, name, bindOptions(null, create.options()), null, IdentityKind.NONE),
            create.options()));
  }

  BoundStatement bindAlteration(Statement.AlterSequence alter) {
    ObjectBinder objects = new ObjectBinder(context);
    if (alter.ifExists() && !objects.containsObject(alter.name())) {
      return ObjectBinder.skipMissing("ALTER SEQUENCE", alter.name());
    }
    Sequence sequence =
        (Sequence) ObjectBinder.checkKind(objects.getRelation(alter.name()), ObjectKind.SEQUENCE);
    return new BoundStatement.Replace(
        applyOwner(
            sequence.withOptions(
                bindOptions(sequence.options(), alter.options()), sequence.identity()),
            alter.options()),
        "ALTER SEQUENCE");
  }

  static Sequence restartSequence(Sequence sequence) {
    return sequence.withOptions(
        bindOptions(
            sequence.options(), List.of(new SequenceOption.Numeric(Parameter.RESTART, null))),
        sequence.identity());
  }

  private Sequence applyOwner(Sequence sequence, List<SequenceOption> options) {
    for (SequenceOption option : options) {
      if (option instanceof SequenceOption.Name) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "invalid sequence option SEQUENCE NAME");
      }
      if (option instanceof SequenceOption.OwnedBy(QualifiedName tableName, String columnName)) {
        if (sequence.identity() != IdentityKind.NONE) {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED, "cannot change ownership of identity sequence");
        }
        return sequence.withIds(
            sequence.relationId(),
            tableName == null ? null : getOwnerColumn(sequence, tableName, columnName));
      }
    }
    return sequence;
  }

  private RelationDescriptor.Dependency getOwnerColumn(
      Sequence sequence, QualifiedName tableName, String columnName) {
    RelationDescriptor table =
        ObjectBinder.checkKind(new ObjectBinder(context).getRelation(tableName), ObjectKind.TABLE);
    if (!table.schema().equals(sequence.schema())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "sequence must be in same schema as table it is linked to");
    }
    return new RelationDescriptor.Dependency(
        table.relationId(),
        List.of(table.columnIds().get(ObjectBinder.getOrdinal(table, columnName))));
  }

  /** {@code previous} is null for a new sequence. */
  static SequenceOptions bindOptions(
      @Nullable SequenceOptions previous, List<SequenceOption> options) {
    SqlType type = previous == null ? SqlType.BIGINT : previous.type();
    boolean isCyclic = previous != null && previous.isCyclic();
    // A null or absent value stands for the default.
    Map<Parameter, @Nullable Long> values = new EnumMap<>(Parameter.class);
    if (previous != null) {
      values.putAll(
          Map.of(
              Parameter.INCREMENT,
              previous.increment(),
              Parameter.MINVALUE,
              previous.minValue(),
              Parameter.MAXVALUE,
              previous.maxValue(),
              Parameter.START,
              previous.startValue(),
              Parameter.CACHE,
              previous.cacheSize()));
    }
    for (SequenceOption.ValueType option :
        Iterables.filter(options, SequenceOption.ValueType.class)) {
      long oldLimit = getMaxValue(type);
      type = TypeResolver.resolveType(option.type());
      values.replace(Parameter.MAXVALUE, oldLimit, getMaxValue(type));
      values.replace(Parameter.MINVALUE, ~oldLimit, ~getMaxValue(type));
    }
    for (SequenceOption option : options) {
      if (option instanceof SequenceOption.Numeric(Parameter parameter, Long value)) {
        values.put(parameter, value);
      } else if (option instanceof SequenceOption.Cycle cycle) {
        isCyclic = cycle.isCyclic();
      }
    }
    long increment = Objects.requireNonNullElse(values.get(Parameter.INCREMENT), 1L);
    long minValue =
        Objects.requireNonNullElse(
            values.get(Parameter.MINVALUE), increment > 0 ? 1 : ~getMaxValue(type));
    long maxValue =
        Objects.requireNonNullElse(
            values.get(Parameter.MAXVALUE), increment > 0 ? getMaxValue(type) : -1);
    long startValue =
        Objects.requireNonNullElse(
            values.get(Parameter.START), increment > 0 ? minValue : maxValue);
    SequenceOptions counter = values.containsKey(Parameter.RESTART) ? null : previous;
    SequenceOptions bound =
        new SequenceOptions(
            type,
            increment,
            minValue,
            maxValue,
            startValue,
            Objects.requireNonNullElse(values.get(Parameter.CACHE), 1L),
            isCyclic,
            counter == null ? ThreadLocalRandom.current().nextLong() : counter.restartId(),
            counter == null
                ? Objects.requireNonNullElse(values.get(Parameter.RESTART), startValue)
                : counter.restartValue());
    checkOption(increment != 0, "INCREMENT must not be zero");
    checkOption(
        minValue >= ~getMaxValue(type) && maxValue <= getMaxValue(type),
        "MINVALUE (%d) or MAXVALUE (%d) is out of range for sequence data type %s"
            .formatted(minValue, maxValue, type));
    checkOption(
        minValue < maxValue,
        "MINVALUE (%d) must be less than MAXVALUE (%d)".formatted(minValue, maxValue));
    checkOption(
        bound.cacheSize() > 0, "CACHE (" + bound.cacheSize() + ") must be greater than zero");
    bound.checkValue("START", startValue);
    if (counter == null) {
      bound.checkValue("RESTART", bound.restartValue());
    }
    return bound;
  }

  private static long getMaxValue(SqlType type) {
    checkOption(type.isInteger(), "sequence type must be smallint, integer, or bigint");
    return switch (type.kind()) {
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      default -> Long.MAX_VALUE;
    };
  }

  private static void checkOption(boolean isValid, String message) {
    if (!isValid) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }
}
