# subscriptions-12: rows of 16 MB in the stream exhausted the heap

Found by independent test, subscriptions-12.

**Symptom.** 80 such rows ended a node with `--memory 1g`.

**Cause.** The queue of `ChangeStream` held 64 chunks of any size.

**Fix.** The queue holds 4 MB, or one larger chunk. Three nodes of 1 GB also applied 80 transactions of one such row each.

**Test.** `SourceSettingsTest.streamsWideRows`.

**Cost.** Not measured.
