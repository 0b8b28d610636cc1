# leads-6: values lacked their XML declarations after a change to text

Found by independent test, leads-6.

**Symptom.** `xml` prints no declaration, but the same bytes as `text` do.

**Cause.** Every change to `text` without a rewrite counted as keeping the output.

**Fix.** Only a change from `varchar` or a text domain does. The same mistake with `regclass` is wire-13.

**Test.** `SourceChangeTest.followsChange`, "xml becomes text".

**Cost.** None.
