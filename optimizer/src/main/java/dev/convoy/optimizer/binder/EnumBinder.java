package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.QualifiedName;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.plan.catalog.EnumDescriptor;
import dev.convoy.types.EnumType;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.Strings;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Binds CREATE TYPE and ALTER TYPE. */
record EnumBinder(BindingContext context) {
  /** Each plan and each logged write has a copy of the labels. */
  private static final int MAX_LABEL_COUNT = 10_000;

  BoundStatement bindCreation(Statement.CreateEnum create) {
    List<Long> sortKeys = EnumType.listInitialKeys(create.labels().size());
    for (Option option : create.options()) {
      sortKeys =
          option.values().stream()
              .map(text -> (Long) TextFormat.parse(SqlType.BIGINT, text, EvaluationContext.DEFAULT))
              .toList();
      if (!option.name().equals("sort_keys")
          || sortKeys.size() != create.labels().size()
          || !sortKeys.equals(
              sortKeys.stream()
                  .filter(key -> Math.abs((double) key) < 1e15)
                  .distinct()
                  .sorted()
                  .toList())) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid parameter \"%s\": expected sort_keys, with one ascending number of at most 15 digits for each label"
                .formatted(option.name()));
      }
    }
    return new BoundStatement.CreateObject(
        validateLabels(
            new EnumType(
                0,
                new ObjectBinder(context).getSchemaOfNewType(create.name()),
                create.name().name(),
                create.labels(),
                sortKeys)));
  }

  BoundStatement bindAddition(Statement.AddEnumLabel add) {
    EnumType type = getEnum(add.name());
    if (add.ifNotExists() && type.labels().contains(add.label())) {
      return new BoundStatement.Skipped(
          "ALTER TYPE", "enum label \"" + add.label() + "\" already exists, skipping");
    }
    int index =
        add.neighbor() == null
            ? type.labels().size()
            : getIndex(type, add.neighbor()) + (add.isAfter() ? 1 : 0);
    return new BoundStatement.Replace(
        validateLabels(type.insertLabel(index, add.label(), add.isAfter())), "ALTER TYPE");
  }

  BoundStatement bindRename(Statement.RenameEnumLabel rename) {
    EnumType type = getEnum(rename.name());
    List<String> labels = new ArrayList<>(type.labels());
    labels.set(getIndex(type, rename.label()), rename.newLabel());
    return new BoundStatement.Replace(
        validateLabels(
            new EnumType(type.typeId(), type.schema(), type.name(), labels, type.sortKeys())),
        "ALTER TYPE");
  }

  private EnumType getEnum(QualifiedName name) {
    return ((EnumDescriptor)
            ObjectBinder.checkKind(
                new ObjectBinder(context).getTypeOrFunction(ObjectKind.TYPE, name),
                ObjectKind.TYPE))
        .type();
  }

  private static int getIndex(EnumType type, String label) {
    int index = type.labels().indexOf(label);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "\"" + label + "\" is not an existing enum label");
    }
    return index;
  }

  private static EnumDescriptor validateLabels(EnumType type) {
    if (type.labels().size() > MAX_LABEL_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "enum %s exceeds the limit of %d labels".formatted(type, MAX_LABEL_COUNT));
    }
    Set<String> seenLabels = new HashSet<>();
    for (String label : type.labels()) {
      if (!Strings.truncateName(label).equals(label)) {
        throw new SqlException(
            SqlState.INVALID_NAME,
            "invalid enum label \"%s\": it exceeds %d bytes"
                .formatted(label, Strings.MAX_NAME_BYTES));
      }
      if (!seenLabels.add(label)) {
        throw new SqlException(
            SqlState.DUPLICATE_OBJECT, "enum label \"" + label + "\" already exists");
      }
    }
    return new EnumDescriptor(type);
  }
}
