# wire-12: a source in WIN1252 sorted differently

Found by independent test, wire-12.

**Symptom.** `ORDER BY` differed although the collation was `C`.

**Cause.** `C` compares the bytes of the source's encoding, which was never read.

**Fix.** An encoding whose byte order is not that of UTF-8 needs `byte_order_text`, like a linguistic collation.

**Test.** `SourceChangeTest.refusesEncodingWithOtherOrder`.

**Cost.** Scripts that subscribe to such a database need the option.
