# archive-1: a dump with the default collation `C.utf8` gave wrong answers

Found by independent test, archive-1.

**Symptom.** `upper(name) = upper('ä')` was false after the import, also in an imported view, check, default, policy, partial index or function.

**Cause.** The first fix of N15 gave only the columns that collation. Literals and computed text kept `C`.

**Fix.** `DefaultCollationRewriter` gives each case mapping, `ILIKE` and regular expression of an imported definition a `COLLATE` clause. `CollationDeriver` derives PostgreSQL's collation of its input
from the parse tree and the dump's columns, domains, views and functions, because the binder does not distinguish the default collation from `C`.
A definition is left out and reported if that collation is unknown, or if it passes text with `C` to a quoted body whose result depends on it.
A subscription creates no definition with such an operation: its only defaults are literals.

**Open.** A statement of the user has the cluster's default: `upper('ä')` names no imported object, and the cluster's other tables rely on `C`.
A quoted body has one text for all arguments. It is rewritten for the default collation, since a parameter or a literal is the usual argument, so a user's call with an argument that has `C` now differs.

**Tried and undone.** Refusing such a dump without `--byte-order-text`. That contradicted the decision that a default of `C.utf8` becomes that collation, and differed from subscriptions.

**Test.** `DumpedCollationTest` compares the imported definitions with PostgreSQL, and was seen to fail without the fix. It and `ImportedMeaningTest.keepsTheDefaultCollationOfUnicode` expect the open failures.

**Cost.** The definitions that are left out. Time is not measured.
