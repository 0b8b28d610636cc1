package dev.convoy.plan.catalog;

import dev.convoy.types.format.PostgresTypes;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The spelling by which a printed call denotes one overload in any cluster, as its id does in a
 * stored text: {@code public.get_fee USING '(public.port,integer)' (code, 1)}.
 */
public final class CallSignatures {
  private static final Pattern CLAUSE = Pattern.compile(" USING '\\((?:[^']++|'')*+' (?=\\()");

  private CallSignatures() {}

  /** Backups store the result, and a restore compares it as a string. */
  public static String formatSignature(Catalog catalog, FunctionDescriptor function) {
    return function.parameters().stream()
        .map(
            parameter ->
                parameter.findUserTypeId() != null
                    ? ObjectReferences.formatDeclaredType(catalog, parameter)
                    : PostgresTypes.getName(parameter.type().getScalarType())
                        + (parameter.type().elementType() == null ? "" : "[]"))
        .collect(Collectors.joining(",", "(", ")"));
  }

  /** Returns the text between the name of {@code function} and its arguments. */
  static String formatClause(Catalog catalog, FunctionDescriptor function) {
    return " USING " + SequenceReferences.formatLiteral(formatSignature(catalog, function)) + " ";
  }

  /**
   * Returns {@code sql} as it is printed below cluster version 5. Use the result only for a
   * comparison, since a dollar-quoted string or a comment may change too.
   */
  public static String removeClauses(String sql) {
    return CLAUSE.matcher(sql).replaceAll("");
  }
}
