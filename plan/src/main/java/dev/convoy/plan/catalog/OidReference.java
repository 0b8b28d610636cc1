package dev.convoy.plan.catalog;

import dev.convoy.types.function.StringFunctions;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What a stored text has in place of a literal such as {@code 'status'} of the type regtype. It is
 * spelled as a call without arguments, {@code pg_oid_7.regtype()}, and binds as an untyped literal.
 */
public record OidReference(long objectId, Kind kind) {
  static final String QUALIFIER_PREFIX = "pg_oid_";

  /** The names of the constants are part of stored texts. */
  public enum Kind {
    REGTYPE,
    /** The array type of the object. */
    REGTYPE_ARRAY,
    REGPROC,
    REGPROCEDURE,
    REGNAMESPACE;

    private String getFunctionName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns nothing if {@code name} is that of a real call. */
  public static Optional<OidReference> parseName(ObjectReferences.Name name) {
    return name.findId()
        .filter(_ -> name.schema().startsWith(QUALIFIER_PREFIX))
        .flatMap(
            id ->
                Arrays.stream(Kind.values())
                    .filter(kind -> kind.getFunctionName().equals(name.name()))
                    .map(kind -> new OidReference(id, kind))
                    .findFirst());
  }

  /** Returns whether {@code object} is of the kind that this reference denotes. */
  public boolean acceptsObject(RelationDescriptor object) {
    return switch (kind) {
      case REGTYPE, REGTYPE_ARRAY ->
          object instanceof EnumDescriptor || object instanceof DomainDescriptor;
      case REGPROC, REGPROCEDURE -> object instanceof FunctionDescriptor;
      case REGNAMESPACE -> object instanceof RelationDescriptor.Schema;
    };
  }

  public String toSql() {
    return QUALIFIER_PREFIX + objectId + "." + kind.getFunctionName() + "()";
  }

  /** Returns the literal that denotes {@code object} under every search path. */
  String formatLiteral(Catalog catalog, RelationDescriptor object) {
    ObjectReferences.Name name = ObjectReferences.Name.of(object);
    return switch (kind) {
      case REGTYPE -> SequenceReferences.formatLiteral(name.toSql());
      case REGTYPE_ARRAY -> SequenceReferences.formatLiteral(name.toSql() + "[]");
      case REGNAMESPACE ->
          SequenceReferences.formatLiteral(StringFunctions.quoteIdentifier(object.name()));
      case REGPROCEDURE -> formatSignature(catalog, (FunctionDescriptor) object);
      case REGPROC ->
          name.listObjects(catalog).size() == 1
              ? SequenceReferences.formatLiteral(name.toSql())
              : formatSignature(catalog, (FunctionDescriptor) object) + "::regprocedure";
    };
  }

  private static String formatSignature(Catalog catalog, FunctionDescriptor function) {
    return SequenceReferences.formatLiteral(
        ObjectReferences.Name.of(function).toSql()
            + function.parameters().stream()
                .map(parameter -> ObjectReferences.formatDeclaredType(catalog, parameter))
                .collect(Collectors.joining(",", "(", ")")));
  }
}
