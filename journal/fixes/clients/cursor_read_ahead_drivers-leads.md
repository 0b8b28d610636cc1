# `FETCH` raises the error of a later row

Open. Found by an independent tester (a model), as a lead. `FETCH 1` from a cursor for `SELECT 1 / (3 - g) FROM generate_series(1, 5) g` raises 22012.
PostgreSQL returns two rows first, unless its plan sorts or stores them. The error is one of the query, and no wrong row is returned.

Operators evaluate whole batches, and workers run ahead of the client and end the query at their first error. No fix was built: an error would have to
travel with its row through every operator and exchange. `known-issues/drivers-leads_cursor_read_ahead.slt` shows it.
