# assumptions-3: the copy had rows that the stream never changed

Found by independent test, assumptions-3.

**Symptom.** One publication had a filter through the root, and another had the partitions. The rows outside the filter became stale.

**Cause.** The copy united all filters, but pgoutput uses only the publications that publish through the topmost ancestor.

**Fix.** The catalog read omits the others, for filters and for column lists. An existing subscription then sees another filter, and copies the table.

**Test.** `SourceChangeTest.copiesOnlyRowsOfPublicationThatStreamUses`.

**Cost.** None.
