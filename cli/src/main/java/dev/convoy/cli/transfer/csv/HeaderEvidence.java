package dev.convoy.cli.transfer.csv;

import dev.convoy.cli.transfer.table.TableColumn;
import dev.convoy.cli.transfer.table.TypeInference;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Decides whether the first row of a file for a new table is evidently its header. */
final class HeaderEvidence {
  /** Normalized column names that are rare as values. */
  private static final Pattern USUAL_NAME =
      Pattern.compile(
          "(.+_)?(id|name|code|date|description|email|label|notes?|number|status)"
              + "|(first|last|sur|user|file)name|e_mail|(col|column|field)_?\\d+"
              + "|address|amount|author|category|city|comments?|country|currency|destination|key|language"
              + "|from|message|origin|phone|price|quantity|region|sku|street|title|type|url|uuid|value|zip");

  private static final Pattern MISSING_VALUE = Pattern.compile("n_?a|nan|nil|none|null|unknown");
  private static final Pattern NAME_START = Pattern.compile("_*+\\p{L}");
  private static final Pattern LOWER_CASE_NAME = Pattern.compile("\\p{Ll}[\\p{Ll}\\d_ ]*");
  private static final Pattern DIGIT_OR_AT_SIGN = Pattern.compile("[\\d@]");
  private static final Pattern UPPER_CASE_CODE = Pattern.compile("\\p{Lu}{2,3}");

  /** One text that differs from the row above it shows nothing. */
  private static final int MIN_TEXT_COUNT = 2;

  private HeaderEvidence() {}

  /** A field of the first row, and the sampled values below it that are not empty. */
  private record Column(String name, List<String> values) {
    boolean showsHeader() {
      if (!NAME_START.matcher(name).lookingAt()
          || TypeInference.isTyped(name)
          || MISSING_VALUE.matcher(TableColumn.normalizeName(name)).matches()) {
        return false;
      }
      return 2 * values.stream().filter(HeaderEvidence::isNoText).count() > values.size()
          || (isUsualName(name) && values.stream().noneMatch(HeaderEvidence::isUsualName))
          || isOnlyNameWithout(DIGIT_OR_AT_SIGN.asPredicate())
          || (name.length() > 3 && isOnlyNameWithout(UPPER_CASE_CODE.asMatchPredicate()));
    }

    boolean hasOnlyBooleans() {
      return TypeInference.isBoolean(name)
          && !values.isEmpty()
          && values.stream().allMatch(TypeInference::isBoolean);
    }

    boolean isOnlyNameWithout(Predicate<String> property) {
      return values.size() >= MIN_TEXT_COUNT
          && !property.test(name)
          && values.stream().allMatch(property);
    }
  }

  static void requireEvidentHeader(CsvHeader header) {
    List<String> names = header.row().getNames();
    List<Column> columns =
        IntStream.range(0, names.size())
            .mapToObj(index -> new Column(names.get(index), header.listSampledValues(index)))
            .toList();
    if (hasBooleanData(columns)
        || (columns.stream().noneMatch(Column::showsHeader)
            && !columns.stream()
                .allMatch(
                    column ->
                        column.isOnlyNameWithout(LOWER_CASE_NAME.asMatchPredicate().negate())))) {
      throw new IllegalArgumentException(
          "line %d could be the header or a row of data: %s; use --header or --no-header"
              .formatted(header.row().line(), names));
    }
  }

  /** Only a column of typed values outweighs a boolean above booleans. */
  private static boolean hasBooleanData(List<Column> columns) {
    return columns.stream().anyMatch(Column::hasOnlyBooleans)
        && columns.stream()
            .filter(column -> !column.hasOnlyBooleans())
            .flatMap(column -> column.values().stream())
            .noneMatch(HeaderEvidence::isNoText);
  }

  private static boolean isUsualName(String text) {
    return USUAL_NAME.matcher(TableColumn.normalizeName(text)).matches();
  }

  private static boolean isNoText(String value) {
    return TypeInference.isTyped(value) || value.codePoints().noneMatch(Character::isLetter);
  }
}
