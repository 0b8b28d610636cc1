# Two invalid statements were accepted

Found by an independent tester (a model).

**Symptom.** A second index of a temporary table could take the name of the first. `percentile_cont(2)` over no rows is NULL, where PostgreSQL raises
22003.

**Cause.** Such an index is not built, and its name was only recorded. The fraction reaches the aggregate as an argument of each row.

**Fix.** A repeated index name raises 42P07.

The percentile is open. A check in the binder would cover only constants, and fail grouped queries without a group, which PostgreSQL answers.

**Test.** `duplicate_temporary_index.slt`; `known-issues/cursors-leads_percentile_without_rows.slt`.

**Cost.** None.
