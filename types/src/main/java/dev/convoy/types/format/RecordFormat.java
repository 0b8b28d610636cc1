package dev.convoy.types.format;

import com.google.common.collect.Lists;
import dev.convoy.types.SqlException;
import dev.convoy.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The boxed value of a record: a list with the type OID, the value and the text of each field. */
public final class RecordFormat {
  /** The function that creates a record from each field and its text. */
  public static final String CONSTRUCTOR_NAME = "convoy_record";

  private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[\\s(),\"\\\\]");

  record Field(SqlType type, @Nullable Object value, String text) {}

  private RecordFormat() {}

  /** Returns the record for the {@code arguments} of the constructor, which have {@code types}. */
  public static List<@Nullable Object> createValue(List<SqlType> types, List<?> arguments) {
    List<@Nullable Object> value = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index += 2) {
      value.add((long) PostgresTypes.getOid(types.get(index)));
      value.addAll(arguments.subList(index, index + 2));
    }
    return value;
  }

  static List<Field> getFields(List<?> value) {
    List<Field> fields = new ArrayList<>();
    for (List<?> parts : Lists.partition(value, 3)) {
      int typeOid = ((Long) parts.get(0)).intValue();
      SqlType type =
          PostgresTypes.findType(typeOid).orElseGet(() -> SqlType.createRowType(typeOid));
      fields.add(new Field(type, parts.get(1), String.valueOf(parts.get(2))));
    }
    return fields;
  }

  static String formatText(List<?> value) {
    return getFields(value).stream()
        .map(field -> field.value() == null ? "" : quoteField(field.text()))
        .collect(Collectors.joining(",", "(", ")"));
  }

  static SqlException createInputError() {
    return SqlException.createUnsupported("input of a record");
  }

  private static String quoteField(String text) {
    return text.isEmpty() || SPECIAL_CHARACTER.matcher(text).find()
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"'
        : text;
  }
}
