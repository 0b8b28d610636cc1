package dev.convoy.optimizer.binder;

import dev.convoy.parser.SqlParser;
import dev.convoy.parser.syntax.Term;
import dev.convoy.parser.syntax.TypeName;
import dev.convoy.types.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the types that the body of a function names, without a catalog. */
public final class BodyTypeNames {
  private BodyTypeNames() {}

  /** Returns the names without their schemas; none if {@code definitionSql} is invalid. */
  public static Set<String> listNames(String definitionSql) {
    List<?> body = BodyReferences.parseDefinition(definitionSql).trees();
    // Any literal may be the input of a regtype.
    Stream<TypeName> literalTypes =
        definitionSql.toLowerCase(Locale.ROOT).contains("regtype")
            ? SyntaxTrees.streamNodes(body, Term.StringLiteral.class)
                .flatMap(BodyTypeNames::parseTypeName)
            : Stream.empty();
    return Stream.concat(SyntaxTrees.streamNodes(body, TypeName.class), literalTypes)
        .map(TypeName::name)
        .collect(Collectors.toSet());
  }

  private static Stream<TypeName> parseTypeName(Term.StringLiteral literal) {
    try {
      return SyntaxTrees.streamNodes(
          SqlParser.parseExpression("NULL::" + literal.value()), TypeName.class);
    } catch (SqlException _) {
      return Stream.empty();
    }
  }
}
