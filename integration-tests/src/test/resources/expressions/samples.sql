CREATE TABLE expression_values (id integer, h smallint, i integer, b bigint, n numeric(12,2), u numeric, r real, f double precision,
  s text, c char(4), d date, t timestamp, tz timestamptz, v interval, p boolean, a integer[]);
INSERT INTO expression_values VALUES
  (0, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL),
  (1, 0, 0, 0, 0, 0.000, 0, '-0', '', '', '1970-01-01', '1970-01-01', '1970-01-01 00:00+00', '0', false, '{}'),
  (2, 1, 1, 1, 1, 1, 1, 1, 'a', 'a', '2024-02-29', '2024-02-29 23:59:59.999999', '2024-03-10 07:30+00', '1 mon', true, '{1}'),
  (3, -1, -1, -1, -2.5, -2.5, -2.5, -2.5, 'Hello, wörld', 'ab', '2026-01-31', '2024-03-10 02:30', '2024-11-03 05:30+00', '-1 day +02:03:04.5', true, '{1,NULL,3}'),
  (4, 32767, 2147483647, 9223372036854775807, 9999999999.99, 123456789012345678901234567890.123456789, 3e38, 1e308, '  50%_off ', 'abcd', '9999-12-31', '2024-11-03 01:30', '2024-11-03 06:30+00', '30 days', false, '{3,2,1}'),
  (5, -32768, -2147483648, -9223372036854775808, -0.01, 0.00000000000000000000123, 1e-30, 1e-300, '12', '12', '0044-03-15 BC', '0001-01-01 12:00', '1999-12-31 23:59:59.5+00', '-14 mons 45 days -100:00:00', NULL, '{NULL}'),
  (6, 7, 7, 3000000000, 3.33, 3.3333333333333333, 0.1, 0.1, 'a,b,,c', ' x', '2021-01-03', '2021-01-03 13:05:09.12', '2026-06-30 22:00+00', '1 year 2 mons 3 days 04:05:06.789', true, '{7,7}'),
  (7, 3, 3, 3, 10, 10.0, 'NaN', 'NaN', 'abcabc', 'A', '1969-12-31', '1969-12-31 00:00:01', '1969-07-20 20:17+00', '25 hours', false, '{-1,0}'),
  (8, -20, -20, 999999999999999999, 0.99, 999999999999999999, '-Infinity', 'Infinity', '\n😀''"', 'ü', '2000-01-01', '2000-12-31 11:00', '2026-03-08 04:59+00', '-0.000001 seconds', true, '{2}'),
  (9, 100, 46341, 10000, 12345.67, 1.0001, 1234567, 123456789012345.67, '2026-03-04', 'true', '2026-03-04', '2026-03-04', '2026-03-04 05:00+00', '1000 days', false, '{0,1,2,3}');
CREATE TABLE expression_samples (id integer, h smallint, i integer, b bigint, n numeric(12,2), u numeric, r real, f double precision,
  s text, c char(4), d date, t timestamp, tz timestamptz, v interval, p boolean, a integer[],
  h2 smallint, i2 integer, b2 bigint, n2 numeric(12,2), u2 numeric, r2 real, f2 double precision,
  s2 text, c2 char(4), d2 date, t2 timestamp, tz2 timestamptz, v2 interval, p2 boolean, a2 integer[]);
INSERT INTO expression_samples
SELECT x.id * 10 + y.id, x.h, x.i, x.b, x.n, x.u, x.r, x.f, x.s, x.c, x.d, x.t, x.tz, x.v, x.p, x.a,
  y.h, y.i, y.b, y.n, y.u, y.r, y.f, y.s, y.c, y.d, y.t, y.tz, y.v, y.p, y.a
FROM expression_values x, expression_values y;
