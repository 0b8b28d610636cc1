package dev.convoy.parser;

import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.ColumnDefinition;
import dev.convoy.parser.syntax.IdentityDefinition;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds CREATE FUNCTION. */
final class FunctionBuilder {
  /** Hints for a planner that cannot see the body. */
  private static final Pattern IGNORED_OPTION =
      Pattern.compile(
          "PARALLEL|SAFE|UNSAFE|RESTRICTED|(NOT_)?LEAKPROOF|EXTERNAL|SECURITY_INVOKER|CALLED_ON_NULL_INPUT|(COST|ROWS)_.+");

  private FunctionBuilder() {}

  static Statement buildCreateFunction(PostgresParser.CreateFunctionContext context) {
    String querySql =
        context.query() != null
            ? Lexemes.getSourceText(context.query())
            : context.expression() != null
                ? "SELECT " + Lexemes.getSourceText(context.expression())
                : null;
    boolean hasStandardBody = querySql != null;
    boolean hasLanguage = hasStandardBody;
    boolean isStrict = false;
    String volatility = "VOLATILE";
    String searchPath = null;
    String fallbackSearchPath = null;
    boolean hasFixedCollation = false;
    boolean returnsRow = false;
    boolean returnsScalar = false;
    String resultTable = null;
    for (PostgresParser.FunctionOptionContext option : context.functionOption()) {
      String words = Lexemes.getKeywords(option);
      if (option.AS() != null && querySql == null) {
        querySql = Lexemes.getString(option.string());
      } else if (words.matches("LANGUAGE_['\"]?SQL['\"]?")) {
        hasLanguage = true;
      } else if (words.matches("STRICT|RETURNS_NULL_ON_NULL_INPUT")) {
        isStrict = true;
      } else if (words.matches("IMMUTABLE|STABLE|VOLATILE")) {
        volatility = words;
      } else if (isSetting(option, "search_path")) {
        searchPath = getSettingValue(option);
      } else if (isSetting(option, Statement.CreateFunction.FALLBACK_PATH_SETTING)) {
        fallbackSearchPath = getSettingValue(option);
      } else if (isSetting(option, Statement.CreateFunction.ARGUMENT_COLLATION_SETTING)
          && "off".equals(getSettingValue(option))) {
        hasFixedCollation = true;
      } else if (isSetting(option, Statement.CreateFunction.ROW_RESULT_SETTING)
          && "on".equals(getSettingValue(option))) {
        returnsRow = true;
      } else if (isSetting(option, Statement.CreateFunction.ROW_RESULT_SETTING)
          && "off".equals(getSettingValue(option))) {
        returnsScalar = true;
      } else if (isSetting(option, Statement.CreateFunction.RESULT_TABLE_SETTING)) {
        resultTable = getSettingValue(option);
      } else if (!IGNORED_OPTION.matcher(words).matches()) {
        throw SqlException.createUnsupported(
            "CREATE FUNCTION with " + Lexemes.getSourceText(option));
      }
    }
    if (querySql == null || !hasLanguage) {
      throw new SqlException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          hasLanguage ? "no function body specified" : "no language specified");
    }
    List<String> schemas = NameLists.parseNames(Objects.requireNonNullElse(searchPath, ""));
    if (!hasStandardBody && schemas.indexOf(Statement.CreateFunction.CALLER_SCHEMAS) == 0) {
      fallbackSearchPath = NameLists.formatNames(schemas.subList(1, schemas.size()));
      searchPath = null;
    }
    List<PostgresParser.ParameterContext> parameters = context.parameters.parameter();
    return new Statement.CreateFunction(
        Lexemes.getQualifiedName(context.qualifiedName()),
        context.REPLACE() != null,
        buildParameters(parameters.stream().filter(parameter -> parameter.OUT() == null)),
        buildParameters(
            context.columns != null
                ? context.columns.parameter().stream()
                : parameters.stream()
                    .filter(parameter -> parameter.OUT() != null || parameter.INOUT() != null)),
        context.typeName() == null ? null : Lexemes.getTypeName(context.typeName()),
        context.SETOF() != null || context.TABLE() != null,
        querySql,
        isStrict,
        volatility,
        hasStandardBody,
        searchPath,
        fallbackSearchPath,
        hasFixedCollation,
        returnsRow,
        returnsScalar,
        resultTable);
  }

  private static boolean isSetting(PostgresParser.FunctionOptionContext option, String name) {
    return option.SET() != null
        && OptionBuilder.buildSetting(option.setting(), true).name().equals(name);
  }

  private static @Nullable String getSettingValue(PostgresParser.FunctionOptionContext option) {
    return OptionBuilder.buildSetting(option.setting(), true).value();
  }

  private static List<ColumnDefinition> buildParameters(
      Stream<PostgresParser.ParameterContext> parameters) {
    return parameters
        .map(
            parameter ->
                new ColumnDefinition(
                    Objects.requireNonNullElse(Lexemes.findName(parameter.identifier()), ""),
                    Lexemes.getTypeName(parameter.typeName()),
                    false,
                    parameter.expression() == null
                        ? null
                        : Lexemes.getSourceText(parameter.expression()),
                    IdentityDefinition.NONE))
        .toList();
  }
}
