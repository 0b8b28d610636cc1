package dev.convoy.optimizer.binder;

import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import java.util.Locale;
import java.util.Map;

/** Gives a literal of type regtype its canonical spelling, because a regtype can be text here. */
final class TypeAliases {
  private static final Map<String, String> CANONICAL_NAMES =
      Map.ofEntries(
          Map.entry("bool", "boolean"),
          Map.entry("int2", "smallint"),
          Map.entry("int", "integer"),
          Map.entry("int4", "integer"),
          Map.entry("int8", "bigint"),
          Map.entry("decimal", "numeric"),
          Map.entry("float4", "real"),
          Map.entry("float", "double precision"),
          Map.entry("float8", "double precision"),
          Map.entry("char", "character"),
          Map.entry("bpchar", "character"),
          Map.entry("varchar", "character varying"),
          Map.entry("timestamp", "timestamp without time zone"),
          Map.entry("timestamptz", "timestamp with time zone"));

  private TypeAliases() {}

  /** Returns {@code operand} in the form in which it can be compared with {@code other}. */
  static Term adaptOperand(Term operand, Term other) {
    if (isTypeOfCall(other) && isRegtypeCast(operand)) {
      return new Term.TypeCast(operand, new TypeName("text"));
    }
    return (isTypeOfCall(other) || isRegtypeCast(other))
            && operand instanceof Term.StringLiteral literal
        ? new Term.StringLiteral(getCanonicalName(literal.value()))
        : operand;
  }

  static String getCanonicalName(String text) {
    if (text.contains("\"")) {
      return text;
    }
    // The modifier of float(p) chooses the type, so it is kept.
    String name =
        text.strip().toLowerCase(Locale.ROOT).replaceFirst("(?<!float)\\([0-9, ]+\\)", "");
    String suffix = name.endsWith("[]") ? "[]" : "";
    String elementName = name.substring(0, name.length() - suffix.length());
    return CANONICAL_NAMES.getOrDefault(elementName, elementName) + suffix;
  }

  private static boolean isTypeOfCall(Term term) {
    return term instanceof Term.FunctionCall call && call.name().equals("pg_typeof");
  }

  private static boolean isRegtypeCast(Term term) {
    return term instanceof Term.TypeCast(_, TypeName type)
        && type.name().equals("regtype")
        && !type.isArray();
  }
}
