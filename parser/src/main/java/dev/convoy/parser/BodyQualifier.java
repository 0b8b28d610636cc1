package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.types.SqlException;
import dev.convoy.types.function.StringFunctions;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Adds schemas to the relation names in the quoted body of a function with a fixed search path. */
public final class BodyQualifier {
  /** Returns the schema to write before {@code name}, if any. */
  public interface SchemaResolver {
    Optional<String> findSchema(List<String> searchPath, String name);
  }

  private BodyQualifier() {}

  /** Returns any other statement, and one that is not supported, as it is. */
  public static String qualifyRelations(String creationSql, SchemaResolver resolver) {
    try {
      return NameQualifier.parseTree(creationSql).getChild(0)
              instanceof PostgresParser.CreateFunctionContext function
          ? qualifyBody(creationSql, function, resolver)
          : creationSql;
    } catch (SqlException _) {
      return creationSql;
    }
  }

  private static String qualifyBody(
      String creationSql, PostgresParser.CreateFunctionContext function, SchemaResolver resolver) {
    PostgresParser.StringContext body = findQuotedBody(function);
    String searchPath =
        ((Statement.CreateFunction) FunctionBuilder.buildCreateFunction(function)).searchPath();
    if (body == null || searchPath == null) {
      return creationSql;
    }
    List<String> schemas = NameLists.parseNames(searchPath);
    String qualified =
        SqlParser.replaceNodes(
            Lexemes.getString(body),
            RelationReferences::listRelationNames,
            name ->
                resolver
                        .findSchema(schemas, Lexemes.getName(name))
                        .filter(_ -> name.label().isEmpty())
                        .map(schema -> " " + StringFunctions.quoteIdentifier(schema) + ".")
                        .orElse("")
                    + Lexemes.getSourceText(name));
    return SqlParser.replaceRanges(
        creationSql, List.of(body), SqlParser::getRange, _ -> quoteBody(body, qualified));
  }

  static PostgresParser.@Nullable StringContext findQuotedBody(
      PostgresParser.CreateFunctionContext function) {
    return function.functionOption().stream()
        .filter(option -> option.AS() != null)
        .map(PostgresParser.FunctionOptionContext::string)
        .findFirst()
        .orElse(null);
  }

  private static String quoteBody(PostgresParser.StringContext original, String sql) {
    if (original.DOLLAR_STRING() == null) {
      return "'" + sql.replace("'", "''") + "'";
    }
    String text = original.getText();
    String delimiter = text.substring(0, text.indexOf('$', 1) + 1);
    return delimiter + sql + delimiter;
  }
}
