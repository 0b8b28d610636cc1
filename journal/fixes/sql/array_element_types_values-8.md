# values-8, suites-8, drivers-7: element types of arrays

Found by independent testers (models).

**Symptom.** `array_position(stops, hub)` of `char(5)[]` and `text` found nothing, and `array_append` padded a `text` element. `array_append(NULL, 1)` and a
`bigint` slice bound raised 42883. `CREATE TABLE AS` lost the scale of `a[1]`. `'{abc}'::varchar(2)[]` raised 22001. `pg_typeof` gave `bpchar`, and `pg_attribute` no modifier for `numeric(5,2)[]` (the cause of answers-7).

**Cause.** Of types that convert to each other, the last argument's won. Subscripts removed the modifiers like any array function. An array literal was parsed
with the rule for assignments.

**Fix.** The first type wins, subscripts keep the element type, slice bounds are converted like subscripts, and an explicit cast truncates.

**Test.** `single_values.slt`. **Cost:** none.
