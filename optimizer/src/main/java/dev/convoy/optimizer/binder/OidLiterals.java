package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.plan.catalog.FunctionDescriptor;
import dev.convoy.plan.catalog.ObjectReferences;
import dev.convoy.plan.catalog.OidReference;
import dev.convoy.plan.catalog.OidReference.Kind;
import dev.convoy.plan.catalog.RelationDescriptor;
import dev.convoy.plan.catalog.SequenceReferences;
import dev.convoy.plan.expression.Constant;
import dev.convoy.types.ObjectKind;
import dev.convoy.types.SqlType;
import dev.convoy.types.TypeKind;
import dev.convoy.types.format.PostgresTypes;
import dev.convoy.types.function.StringFunctions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between {@link OidReference}s and the literals that denote a user's type, function or
 * schema. {@link RelationLiterals} handles those of relations.
 */
record OidLiterals(BindingContext context) {
  /** Returns the untyped literal that {@code call} stands for, or nothing for a real call. */
  Optional<Constant> bindReference(Term.FunctionCall call) {
    if (call.schema() == null || !call.arguments().isEmpty()) {
      return Optional.empty();
    }
    return OidReference.parseName(new ObjectReferences.Name(true, call.schema(), call.name()))
        .flatMap(
            reference ->
                context
                    .catalog
                    .findRelation(reference.objectId())
                    .filter(reference::acceptsObject)
                    .map(object -> new Constant(SqlType.UNKNOWN, formatInput(reference, object))));
  }

  private static String formatInput(OidReference reference, RelationDescriptor object) {
    int oid = PostgresTypes.getUserOid(object.relationId());
    return switch (reference.kind()) {
      case REGNAMESPACE -> StringFunctions.quoteIdentifier(object.name());
      case REGTYPE_ARRAY -> Integer.toUnsignedString(oid + 1);
      case REGTYPE, REGPROC, REGPROCEDURE -> Integer.toUnsignedString(oid);
    };
  }

  /** Returns whether {@code value}, or one of its elements, denotes a user's object. */
  boolean hasReference(Constant value) {
    TypeKind kind = value.type().getScalarType().kind();
    return (value.value() instanceof List<?> oids ? oids.stream() : Stream.of(value.value()))
        .filter(Objects::nonNull)
        .anyMatch(oid -> findReference(kind, (Long) oid).isPresent());
  }

  /** Returns the stored spelling of {@code value}. */
  String formatValue(Constant value) {
    TypeKind kind = value.type().getScalarType().kind();
    return value.value() instanceof List<?> oids
        ? oids.stream()
            .map(oid -> formatElement(kind, oid))
            .collect(Collectors.joining(", ", "(ARRAY[", "]::" + value.type() + ")"))
        : formatElement(kind, value.value());
  }

  private String formatElement(TypeKind kind, @Nullable Object oid) {
    return oid == null
        ? "NULL"
        : findReference(kind, (Long) oid)
            .map(OidReference::toSql)
            .orElseGet(() -> SequenceReferences.formatLiteral(getName(kind, (Long) oid)));
  }

  private String getName(TypeKind kind, long oid) {
    return (String) context.functions.getObjectNames().getDirectory(kind).formatNames(oid);
  }

  private Optional<OidReference> findReference(TypeKind kind, long oid) {
    return switch (kind) {
      case REGNAMESPACE ->
          context.catalog.listMembers(ObjectKind.NO_SCHEMA).stream()
              .filter(
                  schema ->
                      StringFunctions.quoteIdentifier(schema.name()).equals(getName(kind, oid)))
              .findFirst()
              .map(schema -> new OidReference(schema.relationId(), Kind.REGNAMESPACE));
      case REGTYPE ->
          new UserTypes(context)
              .findObjectByOid((int) oid & ~1)
              .filter(object -> !(object instanceof FunctionDescriptor))
              .map(
                  type ->
                      new OidReference(
                          type.relationId(), oid % 2 == 0 ? Kind.REGTYPE : Kind.REGTYPE_ARRAY));
      case REGPROC, REGPROCEDURE ->
          new UserTypes(context)
              .findObjectByOid((int) oid)
              .filter(FunctionDescriptor.class::isInstance)
              .map(
                  function ->
                      new OidReference(
                          function.relationId(),
                          kind == TypeKind.REGPROC ? Kind.REGPROC : Kind.REGPROCEDURE));
      default -> Optional.empty();
    };
  }
}
