package dev.convoy.parser;

import com.google.common.primitives.Ints;
import dev.convoy.parser.grammar.PostgresParser;
import dev.convoy.parser.syntax.Option;
import dev.convoy.parser.syntax.Statement;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds option lists, settings and transaction modes from a parse tree. */
final class OptionBuilder {
  private OptionBuilder() {}

  static List<Option> buildOptions(PostgresParser.@Nullable OptionListContext context) {
    return context == null
        ? List.of()
        : context.option().stream()
            .map(
                option ->
                    new Option(
                        Lexemes.getName(option.label()),
                        option.optionValue().stream().map(OptionBuilder::getValue).toList()))
            .toList();
  }

  static List<Option> buildTableOptions(
      PostgresParser.@Nullable OptionListContext context,
      PostgresParser.@Nullable OnCommitContext onCommit) {
    if (onCommit == null || onCommit.PRESERVE() != null) {
      return buildOptions(context);
    }
    if (onCommit.DELETE() != null) {
      throw SqlException.createUnsupported("ON COMMIT DELETE ROWS");
    }
    return Stream.concat(buildOptions(context).stream(), Stream.of(Option.ON_COMMIT_DROP)).toList();
  }

  private static String getValue(PostgresParser.OptionValueContext context) {
    if (context.string() != null) {
      return Lexemes.getString(context.string());
    }
    return context.label() != null ? Lexemes.getName(context.label()) : context.getText();
  }

  static Option buildCopyOption(PostgresParser.CopyOptionContext context) {
    if (context.FORCE() != null) {
      String name =
          context.QUOTE() != null
              ? "force_quote"
              : context.NOT() != null ? "force_not_null" : "force_null";
      return new Option(
          name, context.STAR() != null ? List.of("*") : Lexemes.getNames(context.identifiers()));
    }
    String keyword = Lexemes.getName(context);
    if (context.CSV() != null || context.BINARY() != null) {
      return new Option("format", List.of(keyword));
    }
    return new Option(
        keyword,
        context.string() == null ? List.of() : List.of(Lexemes.getString(context.string())));
  }

  static Option buildRoleOption(PostgresParser.RoleOptionContext context) {
    if (context.PASSWORD() != null) {
      return new Option(
          "password",
          context.string() == null ? List.of() : List.of(Lexemes.getString(context.string())));
    }
    if (context.LIMIT() != null) {
      int limit = Lexemes.parseInteger(context.NUMBER().getText());
      return new Option(
          "connection_limit", List.of(Integer.toString(context.MINUS() == null ? limit : -limit)));
    }
    if (context.UNTIL() != null) {
      return new Option("valid_until", List.of(Lexemes.getString(context.string())));
    }
    if (Lexemes.getName(context).equals("admin")) {
      throw SqlException.createUnsupported("CREATE ROLE ... ADMIN");
    }
    if (context.IDENTIFIER() != null
        && !Lexemes.getName(context)
            .matches("(no)?(login|superuser|inherit|createdb|createrole|replication|bypassrls)")) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "unrecognized role option \"" + Lexemes.getName(context) + "\"");
    }
    return context.IN() != null
        ? new Option("in_role", Lexemes.getNames(context.identifiers()))
        : new Option(Lexemes.getName(context), List.of());
  }

  static String getSettingName(PostgresParser.SettingNameContext context) {
    if (context.identifier() == null) {
      return context.ZONE() != null
          ? "timezone"
          : context.LEVEL() != null ? "transaction_isolation" : "session_authorization";
    }
    return context.getText().replace("\"", "").toLowerCase(Locale.ROOT);
  }

  static @Nullable String findSettingName(PostgresParser.@Nullable SettingNameContext context) {
    return context == null ? null : getSettingName(context);
  }

  /** As in PostgreSQL, an integer loses its spelling, and any other number its plus sign. */
  private static String getSettingValue(PostgresParser.OptionValueContext context) {
    String value = getValue(context);
    if (context.string() != null || context.label() != null) {
      return value;
    }
    String number = value.startsWith("+") ? value.substring(1) : value;
    Integer integer = Ints.tryParse(number);
    return integer == null ? number : integer.toString();
  }

  static Statement.SetSetting buildSetting(PostgresParser.SettingContext context, boolean isLocal) {
    String firstValue = context.optionValue(0).getText();
    boolean isTimeZone = context.ZONE() != null;
    boolean isDefault =
        firstValue.equalsIgnoreCase("default")
            || (isTimeZone && firstValue.equalsIgnoreCase("local"));
    String name =
        isTimeZone
            ? "timezone"
            : context.ROLE() != null ? "role" : getSettingName(context.settingName());
    List<String> values =
        context.optionValue().stream().map(OptionBuilder::getSettingValue).toList();
    String value =
        name.equals("search_path") || name.equals(Statement.CreateFunction.FALLBACK_PATH_SETTING)
            ? NameLists.formatNames(values)
            : String.join(", ", values);
    return new Statement.SetSetting(name, isDefault ? null : value, isLocal);
  }

  static Statement.TransactionModes buildTransactionModes(
      List<PostgresParser.TransactionModeContext> modes) {
    String isolationLevel = null;
    Boolean isReadOnly = null;
    for (PostgresParser.TransactionModeContext mode : modes) {
      if (mode.isolationLevel() != null) {
        isolationLevel =
            Lexemes.getKeywords(mode.isolationLevel()).replace('_', ' ').toLowerCase(Locale.ROOT);
      } else if (mode.READ() != null) {
        isReadOnly = mode.ONLY() != null;
      }
    }
    return new Statement.TransactionModes(isolationLevel, isReadOnly);
  }
}
