package dev.convoy.types.function;

import static dev.convoy.types.SqlType.TEXT;
import static dev.convoy.types.function.StringFunctions.quoteIdentifier;
import static dev.convoy.types.function.StringFunctions.quoteLiteral;
import static dev.convoy.types.function.StringFunctions.repeat;
import static dev.convoy.types.function.StringFunctions.typeUnknownsAsText;
import static java.util.Objects.requireNonNull;

import dev.convoy.types.PhysicalType;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlState;
import dev.convoy.types.SqlType;
import dev.convoy.types.format.Strings;
import dev.convoy.types.format.TextFormat;
import dev.convoy.types.kernel.FastPath;
import dev.convoy.types.kernel.TextPaths;
import dev.convoy.types.time.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions that join the text of values of any type. */
final class ConcatenationFunctions {
  private static final Pattern FORMAT_SPECIFIER =
      Pattern.compile(
          "%(?:(?<position>\\d++)\\$)?(?<left>-*+)(?:(?<width>\\d++)|(?<star>\\*)(?:(?<widthPosition>\\d++)\\$)?)?(?<type>(?s:.)?)");

  private ConcatenationFunctions() {}

  static void register(FunctionTable table) {
    table.defineTemplate(
        "||",
        types -> {
          List<SqlType> operands = typeUnknownsAsText(types);
          boolean isValid =
              operands.size() == 2
                  // These types have their own operator, which also takes an untyped operand.
                  && !(types.contains(SqlType.UNKNOWN)
                      && (types.contains(SqlType.JSONB) || types.contains(SqlType.BYTEA)))
                  && operands.stream().anyMatch(TypeCoercion::isString)
                  && operands.stream().allMatch(type -> type.elementType() == null);
          return isValid
              ? new Overload(TEXT, operands, call -> castToText(call, 0) + castToText(call, 1))
                  .withFastPath(
                      call ->
                          operands.stream()
                                  .allMatch(type -> type.getPhysicalType() == PhysicalType.TEXT)
                              ? TextPaths.createConcatenation()
                              : operands.stream().allMatch(Casts::isCastAsOutput)
                                  ? createFormattingPath(call)
                                  : null)
              : null;
        });
    table.defineTemplate(
        "concat",
        types ->
            types.isEmpty()
                ? null
                : new Overload(TEXT, typeUnknownsAsText(types), call -> joinArguments(call, 0, ""))
                    .acceptNulls()
                    .withFastPath(ConcatenationFunctions::createFormattingPath));
    table.defineTemplate(
        "concat_ws",
        types ->
            types.size() < 2
                ? null
                : new Overload(
                        TEXT,
                        typeAfterText(types),
                        call -> call.hasValue(0) ? joinArguments(call, 1, call.getText(0)) : null)
                    .acceptNulls());
    table.defineTemplate(
        "format",
        types ->
            types.isEmpty()
                ? null
                : new Overload(
                        TEXT,
                        typeAfterText(types),
                        call -> call.hasValue(0) ? formatArguments(call) : null)
                    .acceptNulls()
                    .markFailing());
  }

  private static List<SqlType> typeAfterText(List<SqlType> types) {
    List<SqlType> parameters = new ArrayList<>(typeUnknownsAsText(types));
    parameters.set(0, TEXT);
    return parameters;
  }

  private static String castToText(Arguments call, int index) {
    return Casts.convertToText(
        requireNonNull(call.getValue(index)), call.getType(index), call.getContext());
  }

  private static String joinArguments(Arguments call, int start, String separator) {
    return IntStream.range(start, call.getCount())
        .filter(call::hasValue)
        .mapToObj(call::formatValue)
        .collect(Collectors.joining(separator));
  }

  private static String formatArguments(Arguments call) {
    Matcher specifier = FORMAT_SPECIFIER.matcher(call.getText(0));
    StringBuilder result = new StringBuilder();
    int index = 0;
    while (specifier.find()) {
      String text = "%";
      if (!specifier.group().equals("%%")) {
        long width = specifier.group("width") == null ? 0 : parseCount(specifier.group("width"));
        if (specifier.group("star") != null) {
          index = getArgumentIndex(specifier.group("widthPosition"), index);
          String widthText = formatArgument(call, index, "s");
          width =
              call.hasValue(index)
                  ? (Long) TextFormat.parse(SqlType.INTEGER, widthText, call.getContext())
                  : 0;
        }
        index = getArgumentIndex(specifier.group("position"), index);
        text = formatArgument(call, index, specifier.group("type"));
        String padding = repeat(call, " ", Math.abs(width) - Strings.getLength(text));
        text = specifier.group("left").isEmpty() && width > 0 ? padding + text : text + padding;
      }
      call.reserveResult((long) result.length() + text.length());
      specifier.appendReplacement(result, Matcher.quoteReplacement(text));
    }
    return specifier.appendTail(result).toString();
  }

  /** Returns the explicit {@code position} of an argument, else the one after the previous. */
  private static int getArgumentIndex(@Nullable String position, int previousIndex) {
    int index = position == null ? previousIndex + 1 : parseCount(position);
    if (index == 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "format specifies argument 0, but arguments are numbered from 1");
    }
    return index;
  }

  private static int parseCount(String digits) {
    return Math.toIntExact(
        (Long) TextFormat.parse(SqlType.INTEGER, digits, EvaluationContext.DEFAULT));
  }

  static String formatArgument(Arguments call, int index, String conversion) {
    if (index >= call.getCount()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
    }
    if (conversion.equals("I") && !call.hasValue(index)) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
    }
    return switch (conversion) {
      case "s" -> call.formatValue(index);
      case "I" -> quoteIdentifier(call.formatValue(index));
      case "L" -> call.hasValue(index) ? quoteLiteral(call.formatValue(index)) : "NULL";
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "unrecognized format() type specifier \"" + conversion + "\"");
    };
  }

  /** Concatenates the output forms of the arguments. */
  static FastPath createFormattingPath(Arguments call) {
    return TextPaths.createFormatting(
        call.getSignature().argumentTypes().stream()
            .map(type -> TextFormat.createWriter(type, call.getContext()))
            .toList(),
        call.getSignature().isStrict());
  }
}
