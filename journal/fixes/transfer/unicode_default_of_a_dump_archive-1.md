# archive-1: a dump with the default collation `C.utf8` gave wrong answers

Found by independent test, archive-1.

**Symptom.** `upper(name) = upper('ä')` was false after the import, also in an imported view, check, default, policy, partial index or function.

**Cause.** The first fix of N15 gave only the columns that collation. Literals and computed text kept `C`.

**Fix.** `DefaultCollationRewriter` gives each case mapping, `ILIKE` and regular expression of an imported definition a `COLLATE` clause. `CollationDeriver` derives PostgreSQL's collation of its input
from the parse tree and the dump's columns, domains, views and functions, because the binder does not distinguish the default collation from `C`.
An operation whose collation is unknown, or is that of a quoted body's arguments, gets no clause (transit-3), and a clause does not reach the result (transit-2).
A subscription creates no definition with such an operation: its only defaults are literals.

**Open.** A statement of the user has the cluster's default: `upper('ä')` names no imported object, and the cluster's other tables rely on `C`.
The cluster has no collation that maps all letters and yields to `C`, so the same holds for a computed column of a view, and `default_column || c_column` has `C.utf8` there.

**Tried and undone.** Refusing such a dump without `--byte-order-text`. That contradicted the decision that a default of `C.utf8` becomes that collation, and differed from subscriptions.

**Test.** `DumpedCollationTest` compares the imported definitions with PostgreSQL, and was seen to fail without the fix. It and `ImportedMeaningTest.keepsTheDefaultCollationOfUnicode` expect the open failures.

**Cost.** Not measured.

**Ended in 0.4.0.** The cluster has a [default collation](../../decisions/sql/default_collation_in_the_binder.md), and the import rewrites nothing. Test: `DefaultCollationTest`, `DumpedCollationTest` and `RandomCollationTest`.
