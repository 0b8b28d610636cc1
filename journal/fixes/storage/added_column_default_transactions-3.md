# A rewrite gave existing rows a later default

Id: transactions-3. Found by an independent tester (a model).

**How it showed.** `ADD COLUMN status DEFAULT 'archived', ALTER COLUMN status SET DEFAULT 'open'` stored `'open'` in the existing rows if another clause rewrote the table.

**Cause.** `AlterTableBinder` bound the values of new columns from the final definition.

**Fix.** It binds the value when it applies `ADD COLUMN`, and uses that one expression both with and without a rewrite.

**Test.** `AddedColumnDefaultTest`. **Cost.** None. Values that were stored wrongly stay.
