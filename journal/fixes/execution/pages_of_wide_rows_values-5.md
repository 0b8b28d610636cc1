# values-5: a window over wide rows failed instead of spilling

Found by an independent tester (a model). `lag(body)` over 2,200 rows of 40 kB needed 870 MB once it spilled.

**Cause.** A spilled page always had 2,048 rows, and reserved eight times its size until the query ended.

**Fix.** A page of `PagedRows` also ends at 1 MiB, so pages are found by their first row numbers. The index of first rows is dropped past 8 MiB, and the
reservation is closed. The first attempt failed, because two readers assumed pages of 2,048 rows; they now call `getBatchEnd`.

**Test.** `OversizedInputTest.pagesWideRowsBySize`. **Cost.** A binary search when a reader of spilled rows changes its page.
