# A default collation, and one derivation in the binder

## Problem

A null `SqlType.collation` meant both `C` and the default. So a database with Unicode letters could be imitated only by giving each column `C.utf8`, and by writing `COLLATE` into each imported definition.
For that, the import derived collations a second time, on the parse tree and without a catalog. Six open bugs came from it, and three of them let a policy show hidden rows. The last
[patch](../../fixes/transfer/split_collation_of_parameters_closure-1.md) repaired two cases and broke seven. A database with `en_US` was treated as `C`: `name ILIKE 'müller%'` found 0 of 300 rows.

## Decision

- **Null is the cluster's default,** which changes only while no table, view, domain or function exists. A cluster with released data has no stored default, so its nulls still mean `C`.
- **A named collation is stored even if it equals the default,** and a conflict of two gives null. The existing rule for types, that a collation wins over null, is PostgreSQL's rule for implicit collations.
  Subqueries, views, joins and aggregates needed no change.
- **The strength is kept by term** in `Collations`, which assigns each term's collation from its operands after it is bound. A function call has one collation for its parameters and its result.
- **An upgraded cluster keeps its rules** as the default `C.legacy`. Release 0.3.1 has stored `COALESCE(x COLLATE "C")` in domain checks precisely because its clauses do not propagate, and its import wrote clauses for those rules.
- **A partial index stores the default,** since its predicate is bound without a catalog.
- **A change and the first creation exclude each other** through two preconditions of the commit.

The second deriver and its rewriter, about 1,100 lines, are deleted.

## Options that were not built

| Option | Why not |
|---|---|
| Null stays `C`, and a new value stands for the default | Every text column of a Unicode cluster would differ from `SqlType.TEXT`, and each call would end in a cast. Keys, statistics and plan shapes would have to see through those casts. With null, the types are those of a `C` cluster. |
| A mark on each new definition, in place of `C.legacy` | Views, checks, defaults, policies, predicates and quoted bodies are stored in five ways, and backups hold only their text. A view and the same query typed by hand could still differ. |
| A default for each imported definition, for a cluster that has another one | The same mark. Such a dump is refused only if a definition maps a case or matches a regular expression; plain columns get a clause. |
| Refusing each dump without a locale | A dump of ASCII text without such a definition has the same letters under every locale. |

## What the tests found

`RandomCollationTest` compares generated expressions, views, functions, checks, policies and partial indexes with PostgreSQL 15, after an import and after a restore.
Its first complete run, with `en_US.utf8`, had 5 mismatches in 440 statements. Those and the next run showed:

- A subquery below a cast to text is bound on a path of its own, which recorded no collation.
- An untyped literal beside a `name` becomes a constant of that type, and so has `C`. I had assumed that such a literal never decides.
- **A conflict is not always an error.** I had assumed that it is, which makes storing the default's name as null exact. But a subquery or `UNION ALL` returns text without a collation, which then yields to any other, and a quoted body gives its parameters the collations of their types.
  The first version stored that name as null, so it took the collation that is not the default, and a policy could show a hidden row. Types now keep the name. They need no third value, because text without a collation behaves as the default wherever PostgreSQL answers.
  A cast between collations costs nothing: the plans of a key lookup and of a co-located join were the same with and without it.

Two further seeds compared 1,714 statements under `C` and 1,731 under `en_US.utf8`. The second had two mismatches, and none after these changes:
a cast of `ARRAY[...]` imposes its domain's collation only on the elements that it converts; and the test creates materialized views `WITH NO DATA`, since PostgreSQL gave one that was created with data another collation than the view of the same query.

## Cost

In a Unicode cluster, all text uses the Unicode `lower` and `upper`, which had no fast path. They now shift ASCII letters by words, as under `C`, and map the other code points in place.
A batch in which a letter changes its length in UTF-8 falls back to strings.
On 2 million rows that each have an `ü`, `ILIKE '%müller%9%'` took 100 and 113 ms after a first run of 230 ms, against 42 to 43 ms under `C` (one node of two cores on a busy machine).
