package dev.convoy.types.format;

import dev.convoy.types.Cancellation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A field of a date and time template, or literal text if {@code field} is empty.
 *
 * @param field the key word in upper case
 * @param text the key word as the template spells it, or the literal text
 * @param prefix {@code FM}, {@code TM} or empty
 * @param suffix {@code TH}, {@code th}, {@code SP} or empty
 */
record TemplateToken(String field, String text, String prefix, String suffix, boolean isQuoted) {
  private static final String KEY_WORDS =
      "A\\.D\\.|B\\.C\\.|[AP]\\.M\\.|AD|BC|[AP]M|CC|DAY|DDD|DD|DY|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|"
          + "IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS|OF|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W|"
          + "Y,YYY|YYYY|YYY|YY|Y|D";
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<prefix>FM|fm|TM|tm)?+(?:(?<field>Day|Dy|Month|Mon|%s|%s)(?<suffix>TH|th|SP)?|%s|\\z)"
              .formatted(
                  KEY_WORDS,
                  KEY_WORDS.toLowerCase(Locale.ROOT),
                  "\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|(?:\\\\(?=\"))?(?<character>.)"),
          Pattern.DOTALL);

  static List<TemplateToken> splitTemplate(String template) {
    List<TemplateToken> tokens = new ArrayList<>();
    Matcher token = TOKEN.matcher(template);
    while (token.find()) {
      Cancellation.checkCancellation();
      String field = token.group("field");
      if (field != null) {
        tokens.add(
            new TemplateToken(
                field.toUpperCase(Locale.ROOT),
                field,
                getText(token.group("prefix")).toUpperCase(Locale.ROOT),
                getText(token.group("suffix")),
                false));
      } else if (token.group("character") != null) {
        tokens.add(new TemplateToken("", token.group("character"), "", "", false));
      } else if (!getText(token.group("quoted")).isEmpty()) {
        String text = token.group("quoted").replaceAll("(?s)\\\\(.)", "$1");
        tokens.add(new TemplateToken("", text, "", "", true));
      }
    }
    return tokens;
  }

  private static String getText(@Nullable String group) {
    return Objects.requireNonNullElse(group, "");
  }

  boolean isLiteral() {
    return field.isEmpty();
  }

  boolean isPadded() {
    return !prefix.equals("FM");
  }

  boolean isOrdinal() {
    return suffix.equalsIgnoreCase("TH");
  }
}
