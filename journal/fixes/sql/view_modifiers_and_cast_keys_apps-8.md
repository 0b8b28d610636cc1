# apps-8: a view's derived precision, and a cast as a grouping key

Found by an independent tester (a model). Build 1ab9eb4e has both.

**Symptom.** The catalog reported a view's `cost * 2` as `numeric(11,2)`, where PostgreSQL has `numeric`.

**Cause.** `StoredViews.findColumnTypes` returned the precision that the binder derives to choose a representation.

**Fix.** It removes derived modifiers, as for the columns of a result. `view_column_modifiers.slt` tests it.

**Cost.** One more walk of each view's plan in a catalog query.

**Open.** `SELECT upper(status) ... GROUP BY status::text` gives 42803 for a `varchar`: implicit casts are matched with keys only under several grouping sets.
No fix was tried, because [earlier changes to that matching](implicit_grouping_keys_connectors-leads.md) caused wrong answers. `known-issues/apps-8_cast_grouping_key.slt` shows it.
