# Three leads: suspended portals, removed nodes, arrays of wide numerics

Found by an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A suspended unnamed portal held its snapshot without a time limit | Only named portals counted as resources | It gets the idle limit of 1 hour too | `SessionObjectsTest` |
| A removed node accepted logins and refused writes, so clients with several hosts stayed on it | Nothing checked the membership at login | 57P03, on which libpq tries its next host | `RemovedNodeQueryTest` |
| A parameter with 50,000 numerics overran `statement_timeout` | `1e130000` expands to 54 kB, and the parser polled for cancellation by element count | `ParsedElements` polls after each wide numeric, and limits their memory | `ParsedElementsTest` |

Cost: outside a query, the wide numerics of one array may take an eighth of the heap.
