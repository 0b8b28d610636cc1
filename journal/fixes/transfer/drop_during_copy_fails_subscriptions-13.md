# subscriptions-13: dropping a partition or a column during a copy failed the subscription

Found by independent test, subscriptions-13.

**Symptom.** The state was `failed` with 42P01 or 42703, although a retry succeeded.

**Cause.** The source's error counted as permanent.

**Fix.** A permanent error of a copy becomes 40001 if a copied definition has changed since the snapshot.

**Test.** `SourceChangeTest.repeatsCopyAfterConcurrentChange`.

**Cost.** None.
