# leads-6: values lacked their XML declarations after a change to text

Found by independent test, leads-6.

**Symptom.** `xml` prints no declaration, but the same bytes as `text` do.

**Cause.** Every change to `text` without a rewrite counted as keeping the output.

**Fix.** Only a change from `varchar` or a text domain does. **Still open:** a `regclass` or similar column in `text_columns` keeps the old name of a renamed object. A version over all names was considered, but would copy the table, and restart a running copy, at each `CREATE`.

**Test.** `SourceChangeTest.followsChange`, "xml becomes text". `KnownSubscriptionIssueTest` shows the open part.

**Cost.** None.
