package dev.convoy.client;

import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates expressions over the one row of {@link #SCHEMA} whose results reveal their collation.
 */
record CollationGenerator(Random random) {
  static final String SCHEMA =
      """
      CREATE TYPE size AS ENUM ('äÖe');
      CREATE DOMAIN label AS text;
      CREATE DOMAIN code AS text COLLATE "C";
      CREATE DOMAIN port AS code;
      CREATE DOMAIN word AS text COLLATE "C.utf8";
      CREATE DOMAIN handle AS name;
      CREATE DOMAIN labels AS text[];
      CREATE TABLE towns (id integer, plain text, title varchar(9), padded char(3), ascii_text text COLLATE "C",
        unicode_text text COLLATE "C.utf8", login name, default_login name COLLATE "default", label label, port port,
        default_code code COLLATE "default", word word, handle handle, tags text[], ascii_tags text[] COLLATE "C", details jsonb, size size);
      INSERT INTO towns VALUES (1, 'äÖa', 'äÖb', 'äÖc', 'äÖd', 'äÖf', 'äÖg', 'äÖh', 'äÖi', 'äÖj', 'äÖk', 'äÖl', 'äÖm', '{äÖn}', '{äÖo}', '{"key": "äÖp"}', 'äÖe');
      CREATE VIEW town_labels AS SELECT 'äÖq'::text AS letter, plain || ascii_text AS ascii_label, unicode_text || 'x' AS unicode_label FROM towns;
      CREATE FUNCTION fold(value text) RETURNS text LANGUAGE sql AS 'SELECT upper(value) || lower($1)';
      CREATE FUNCTION fold_both(a text, b text DEFAULT 'äÖ') RETURNS text LANGUAGE sql AS 'SELECT upper(a) || lower(b)';
      CREATE FUNCTION fold_default(id integer, a text DEFAULT 'äÖ' COLLATE "C") RETURNS text LANGUAGE sql AS 'SELECT upper(a) || lower(a)';
      CREATE FUNCTION fold_name(a name, b text) RETURNS text LANGUAGE sql AS 'SELECT upper(a) || lower(b)';
      CREATE FUNCTION fold_code(a code, b text) RETURNS text LANGUAGE sql AS 'SELECT upper(a) || lower(b)';
      CREATE FUNCTION fold_array(a text, b text[]) RETURNS text LANGUAGE sql AS 'SELECT upper(a) || lower(b[1])';
      CREATE FUNCTION fold_labels(a text, b labels) RETURNS text LANGUAGE sql AS 'SELECT upper(a) || lower(b[1])';
      CREATE FUNCTION fold_nested(a text) RETURNS text LANGUAGE sql AS $$SELECT public.fold_labels(a, '{äÖ}') || public.fold('äÖ')$$;
      CREATE FUNCTION fold_standard(a text) RETURNS text RETURN upper(a) || lower(a);
      CREATE FUNCTION fold_standard_name(a name, b code) RETURNS text RETURN upper(a) || lower(b COLLATE "default");
      CREATE FUNCTION get_ascii() RETURNS text LANGUAGE sql AS 'SELECT ascii_text FROM public.towns';
      CREATE FUNCTION get_code(id integer) RETURNS code LANGUAGE sql AS $$SELECT 'äÖ'$$;
      CREATE FUNCTION get_name() RETURNS name LANGUAGE sql AS $$SELECT 'äÖ'$$;
      CREATE FUNCTION to_word(a text) RETURNS word LANGUAGE sql AS 'SELECT a';
      CREATE FUNCTION list_values(a text) RETURNS SETOF text LANGUAGE sql AS 'SELECT upper(a) || lower(a)';
      CREATE FUNCTION list_pairs(a text) RETURNS TABLE (x text, y code) LANGUAGE sql AS 'SELECT upper(a) || lower(a), a';
      CREATE FUNCTION list_towns() RETURNS SETOF towns LANGUAGE sql AS 'SELECT * FROM public.towns';
      """;

  private static final List<String> CONSTANTS =
      List.of(
          "'äÖ'",
          "'äÖ'::text",
          "'äÖ'::name",
          "'äÖ'::code",
          "'äÖ'::size::text",
          "get_name()",
          "get_code(1)",
          "fold_default(1)");

  private static final List<String> COLUMNS =
      List.of(
          "plain",
          "title",
          "padded",
          "ascii_text",
          "unicode_text",
          "login",
          "default_login",
          "label",
          "port",
          "default_code",
          "word",
          "handle",
          "tags[1]",
          "ascii_tags[1]",
          "(details ->> 'key')");

  /** Each # is an operand. */
  private static final List<String> OPERATIONS =
      """
      (# || #)
      (# || #)
      (# COLLATE "C")
      (# COLLATE "C.utf8")
      (# COLLATE "default")
      (upper(#) || 'äÖ')
      ('äÖ' || initcap(#))
      coalesce(#, #)
      nullif(#, # || 'x')
      concat(#, 1, #)
      format('%s %s', #, #)
      CASE WHEN length(#) > 0 THEN # ELSE # END
      CASE length(#) WHEN 0 THEN # ELSE 'äÖ' END
      substr(#, 1)
      replace(#, # || 'x', 'y')
      regexp_replace(#, '\\w', # || '')
      (ARRAY[#, #])[1]
      (ARRAY[#, #]::text[])[2]
      (ARRAY[#]::code[])[1]
      (string_to_array(#, ','))[1]
      array_to_string(tags || (#)::text, #)
      (#)::text
      (#)::varchar(40)
      (#)::name
      (#)::label
      (#)::port
      (#)::word
      (#)::handle
      to_jsonb((#)::text)::text
      (jsonb_build_object('a', #) ->> 'a')
      """
          .lines()
          .toList();

  private static final List<String> CALLS =
      """
      fold(#)
      fold_both(#)
      fold_both(b => #, a => #)
      fold_name(#, #)
      fold_code(#, #)
      fold_array(#, '{äÖ}')
      fold_array(#, ARRAY[#]::text[])
      fold_nested(#)
      fold_standard(#)
      fold_standard_name(#, #)
      to_word(#)
      """
          .lines()
          .toList();

  private static final List<String> SUBQUERIES =
      """
      (SELECT #)
      (get_ascii() || #)
      (SELECT max(v) FROM (SELECT #) s (v))
      (SELECT string_agg(v, #) FROM (SELECT (#)::text) s (v))
      (SELECT first_value(# || '') OVER (ORDER BY #))
      (SELECT v || # FROM (SELECT # UNION ALL SELECT # WHERE false) s (v))
      (SELECT v FROM (SELECT # EXCEPT SELECT # || 'x') s (v))
      (SELECT v FROM (VALUES (1, #), (2, #)) s (n, v) WHERE n = 2)
      (WITH s (v) AS (SELECT #) SELECT v || # FROM s)
      (SELECT v FROM (SELECT #) a (v) LEFT JOIN (SELECT #) b (v) USING (v))
      (SELECT v FROM (SELECT #) a (v) RIGHT JOIN (SELECT #) b (v) USING (v))
      (SELECT v FROM (SELECT #) a (v) FULL JOIN (SELECT # WHERE false) b (v) USING (v))
      (SELECT upper(v COLLATE "C") || # FROM (SELECT #) s (v) GROUP BY upper(v COLLATE "C"))
      (SELECT v FROM unnest(ARRAY[#]) v)
      (SELECT v FROM regexp_split_to_table(#, ',') v)
      (SELECT v FROM list_values(#) v)
      (SELECT x FROM list_pairs(#))
      (SELECT y FROM list_pairs(#))
      (SELECT t.ascii_text || # FROM list_towns() t)
      (SELECT t.default_login || # FROM list_towns() t)
      (SELECT value FROM jsonb_each_text(jsonb_build_object('a', #)))
      (SELECT letter || # FROM town_labels)
      (SELECT ascii_label || # FROM town_labels)
      (SELECT unicode_label || # FROM town_labels)
      (SELECT nspname || # FROM pg_namespace WHERE nspname = 'public')
      (ARRAY(SELECT #))[1]
      """
          .lines()
          .toList();

  private static final List<String> CONDITIONS =
      List.of(
          "upper(#) LIKE '%ä%'",
          "lower(#) LIKE '%Ö%'",
          "(# || 'ü') ILIKE ('%Ü' || left(#, 0))",
          "(# || 'ü') ~ ('\\w$' || left(#, 0))",
          "(# || 'ü') ILIKE ANY (ARRAY['%Ü' || left(#, 0)])",
          "(# || 'ü') SIMILAR TO '%[[:alpha:]]'");

  private static final Pattern OPERAND = Pattern.compile("#");

  /** What an expression may contain. Each level includes the previous ones. */
  enum Scope {
    ROW,
    FUNCTIONS,
    SUBQUERIES
  }

  String generateCondition(Scope scope) {
    return fillOperands(draw(CONDITIONS), scope, 2);
  }

  String generateValue(Scope scope) {
    return fillOperands("#", scope, 1 + random.nextInt(3));
  }

  private String fillOperands(String template, Scope scope, int depth) {
    return OPERAND
        .matcher(template)
        .replaceAll(_ -> Matcher.quoteReplacement(generateText(scope, depth)));
  }

  private String generateText(Scope scope, int depth) {
    if (depth == 0 || random.nextInt(6) == 0) {
      return random.nextInt(3) > 0
          ? draw(COLUMNS)
          : draw(scope == Scope.ROW ? CONSTANTS.subList(0, 3) : CONSTANTS);
    }
    String template =
        draw(
            List.of(OPERATIONS, CALLS, SUBQUERIES)
                .get(random.nextBoolean() ? 0 : random.nextInt(scope.ordinal() + 1)));
    String text = fillOperands(template, scope, depth - 1);
    // The predicate of an index cannot cast to a domain.
    boolean isRefused =
        scope == Scope.ROW && template.matches(".*::(code|label|port|word|handle).*");
    return isRefused ? generateText(scope, depth) : text;
  }

  private String draw(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
