# Cursors over small results exhausted the heap

Found by an independent tester (a model). About 735 cursors over 1 MB each, with one row fetched, ended a node of 1 GB.

A portal retains its current batch, which the query no longer reserves. The withheld rows of an ended query were reserved, but counted in no limit of the session.

A portal that pauses now reserves both in `SessionMemory`, until it is exhausted or closed. The limits of sessions apply from the second
paused portal on: a strict limit would refuse a single cursor over a row of 60 MB. The reservation uses `resize`, because `tryResize` fails whenever other queries spill.

Test: `SessionRetentionTest.countsTheRowsOfCursorsUntilTheyAreRead`. Cost: the withheld rows of a paused portal, about 4 MB at most, are reserved twice.
