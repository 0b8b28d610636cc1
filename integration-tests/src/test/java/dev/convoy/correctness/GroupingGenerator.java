package dev.convoy.correctness;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates grouped queries whose expressions repeat, respell or resemble their keys. */
final class GroupingGenerator {
  static final String TABLE_SQL =
      """
      CREATE TEMPORARY TABLE g (n integer, s smallint, b bigint, m numeric(10, 2), r real, day date,
        ts timestamp, code varchar(5), padded char(3), t text, flag boolean);
      INSERT INTO g VALUES (4, 1, 7, 1.50, 0.25, '2026-03-04', '2026-03-04 05:00', 'ab', 'x', 'all', true),
        (6, 4, 9, 12.25, 4, '2025-12-31', '2026-01-01', 'cd', 'xyz', 'q', false),
        (6, 1, 7, 1.50, 4, '2026-03-09', '2026-03-04 06:00', 'AB', 'x', 'q', true),
        (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""";

  /** Each paragraph has expressions over the same columns, separated by semicolons. */
  private static final List<List<String>> FAMILIES =
      parseFamilies(
          """
          n; n; g.n; n::integer; n::bigint; n::numeric; n::numeric(10, 2); n::float8; n::text; n + 2; g.n + 2; 2 + n;
          n + (1 + 1); n + 2 + 1; n + 5000000000; n::bigint + 5000000000; n * 1.5; n::numeric * 1.5; sqrt(n); sqrt(n::float8);
          '#' || n; '#' || n::text; coalesce(n, 0); coalesce(n, 5000000000); nullif(n, 4); greatest(n, 4.5); round(n, 1)

          n; n; n >= 5; n < 5; NOT n >= 5; n >= 5.0; n::numeric; n BETWEEN 5 AND 9; n NOT BETWEEN 5 AND 9; n >= 5 AND n <= 9;
          (n >= 5) = false; n = 4; n = 4.0; n IN (4); n IN (4, 6); n NOT IN (4, 6); NOT n IN (4, 6); n = ANY (ARRAY[4, 6]);
          n IS NULL; n IS NOT NULL; NOT n IS NULL; n IS DISTINCT FROM 4; n IS NOT DISTINCT FROM 4; (n, 1) = (4, 1);
          CASE n WHEN 4 THEN 1 END; CASE WHEN n = 4 THEN 1 END

          code; code; g.code; code::text; code::varchar; code::varchar(9); upper(code); upper(code::text); upper(code::varchar);
          code = 'ab'; code::text = 'ab'; code LIKE 'a%'; code NOT LIKE 'a%'; NOT code LIKE 'a%'; code IN ('ab', 'cd');
          code || 'x'; code::text || 'x'; concat(code, '!'); coalesce(code, 'all'); left(code, 1); nullif(code, 'ab');
          code IN (SELECT 'ab'); (code, 1) < ('b', 1); CASE code WHEN 'ab' THEN 1 END

          code; code; code COLLATE "C"; g.code COLLATE "C"; upper(code); upper(code COLLATE "C"); upper(code) COLLATE "C"

          n; flag; flag AND n > 4; (flag AND n > 4) AND n < 9; n < 9 AND (flag AND n > 4); flag AND n > 4 AND n < 9;
          (flag AND n > 4) OR n < 5

          padded; padded::text; upper(padded); length(padded); length(padded::text); padded = 'x'; padded = 'x'::text;
          padded LIKE 'x%'; padded || 'y'

          day; day; day::timestamp; day::timestamptz; date_trunc('month', day); date_trunc('month', day::timestamptz);
          date_trunc('month', day)::date; date_part('year', day); extract(year FROM day); extract(month FROM day); day + 1;
          day + interval '1 hour'; day > timestamp '2026-01-01'; day::timestamp > timestamp '2026-01-01';
          day > '2026-01-01'; day > date '2026-01-01'; to_char(day, 'YYYY'); day - timestamp '2026-01-01'

          ts; ts::date; date(ts); CAST(ts AS date); ts::timestamptz; ts::timestamp(0); date_trunc('day', ts);
          date_trunc('month', ts::date); ts::date + 1; ts AT TIME ZONE 'UTC'

          flag; flag; NOT flag; flag IS TRUE; flag IS NOT TRUE; flag IS FALSE; flag IS NOT FALSE; coalesce(flag, false);
          flag = false; flag IS NULL; flag IS UNKNOWN; flag::integer; flag AND n > 4; NOT (flag AND n > 4); n > 4

          s; s::integer; s + 1; s::integer + 1; s % 2; s = 1; coalesce(s, 0); r; r::float8; r * 2; r > 0; sqrt(r); r * s

          m; m::numeric; m * 2; (m * 2)::numeric; round(m); round(m, 1); m::float8; m * r; coalesce(m, 0); b; b + 1; b + 1::bigint

          3600; 60 * 60; 3600; sign(5.0); 'all'::text; coalesce(t, 'all'); t; to_date('2026', 'YYYY'); to_date('2026', 'YYYY') - 1;
          n * 3600; n;
          date '2026-01-01'; day < to_date('2026', 'YYYY'); day

          n; (SELECT 1); (SELECT n); (SELECT g.n); (SELECT max(x.n) FROM g x); (SELECT max(n) FROM g x); n + (SELECT 1);
          (SELECT count(*) FROM g x WHERE x.n = g.n); EXISTS (SELECT FROM g x WHERE x.n > g.n); n IN (SELECT 4);
          n NOT IN (SELECT 4); NOT EXISTS (SELECT FROM g x WHERE x.n > g.n)""");

  /** Hierarchies of keys, from the coarsest. */
  private static final List<List<String>> HIERARCHIES =
      parseFamilies(
          """
          extract(year FROM day); extract(month FROM day); day

          date_trunc('month', ts::date); ts::date; ts

          to_char(day, 'YYYY'); date_trunc('month', day)::date; day

          left(code, 1); upper(code); code

          n >= 5; n / 2; n

          CASE WHEN m > 10 THEN 'high' ELSE 'low' END; coalesce(t, 'none'); padded

          'all'::text; flag; (SELECT count(*) FROM g x WHERE x.b = g.b)""");

  private static final List<String> WRAPPERS =
      List.of(
          "coalesce((%s)::text, 'total')",
          "(%s) IS NULL",
          "grouping(%s)",
          "count(%s)",
          "CASE WHEN grouping(%1$s) = 0 THEN (%1$s)::text END",
          "rank() OVER (ORDER BY %s)",
          "count(*) OVER (PARTITION BY %s)",
          "count(%s) OVER ()");
  private static final List<String> CLAUSES =
      List.of(
          "%s, %s, %s",
          "ROLLUP (%s, %s, %s)",
          "CUBE (%s, %s, %s)",
          "%s, ROLLUP (%s, %s)",
          "GROUPING SETS (%s, %s, %s)",
          "GROUPING SETS ((%s, %s), %s, ())",
          "DISTINCT ROLLUP (%s, %s), ROLLUP (%s)");

  private final Random random;

  GroupingGenerator(Random random) {
    this.random = random;
  }

  private static List<List<String>> parseFamilies(String text) {
    return Stream.of(text.split("\n\n")).map(family -> List.of(family.split(";\\s+"))).toList();
  }

  /** Returns a query that writes each key in one way. */
  String generateReport() {
    List<String> keys = pickItem(HIERARCHIES);
    return generateQuery(keys, keys);
  }

  String generateRespelling() {
    List<String> family = pickItem(FAMILIES);
    return generateQuery(Stream.generate(() -> pickItem(family)).limit(3).toList(), family);
  }

  private String generateQuery(List<String> keys, List<String> family) {
    Supplier<String> values = () -> pickItem(random.nextInt(3) == 0 ? family : keys);
    List<String> items = new ArrayList<>(List.of("count(*)"));
    List<String> references = new ArrayList<>();
    for (String key : keys) {
      boolean isByPosition = key.matches("\\d+") || random.nextInt(4) == 0;
      if (isByPosition || random.nextBoolean()) {
        items.add(key);
      }
      references.add(isByPosition ? String.valueOf(items.size()) : key);
    }
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      items.add(random.nextInt(3) == 0 ? values.get() : pickItem(WRAPPERS).formatted(values.get()));
    }
    String body =
        String.join(", ", items)
            + " FROM g GROUP BY "
            + pickItem(CLAUSES).formatted(references.toArray())
            + (random.nextInt(5) == 0 ? " HAVING (" + values.get() + ") IS NOT NULL" : "");
    return random.nextInt(10) == 0
        ? "SELECT count(*) FROM (SELECT DISTINCT ON (%s) %s) q".formatted(values.get(), body)
        : "SELECT " + body;
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
