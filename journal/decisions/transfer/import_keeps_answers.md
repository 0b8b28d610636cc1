# An import keeps PostgreSQL's answers, or is refused

**Problem.** A column of any unknown type became text, with one `left out:` line among about 70 and exit status 0. A reviewer (a model) got 999.99 instead of 1550.00
as the maximum of a domain over `numeric`, and a wrong count from an enum (W2). Collations, `citext`, generated columns, row security and foreign partitions had the same fault,
as had Parquet times (`09:00` for `09:00:00`) and CSV columns of mixed kinds.

**Decision.** Each difference belongs to one of three classes.

| Effect | Treatment |
|---|---|
| A query of the imported rows can give another answer | Refused before anything is created, unless an option names it |
| A later write can store other values or rows | Printed last, with exit status 3 |
| A statement fails in one system only | A `left out:` line |

Domains are expanded, in columns and in the casts of defaults and views. `json` and `xml` have no equality or order in PostgreSQL, so text is safe for them; `jsonb` has both.

**Rejected.**

- Importing the other tables of a refused dump. The second run, with the option, would fail on the tables that exist.
- An enum as integers: the order is right and the values are wrong. `time` as `interval`: its arithmetic does not wrap at midnight.
- Computing a generated column once: the next `UPDATE` leaves it stale.
- Asking the server whether a cast accepts a type, to learn whether a column does. A test showed that `timestamp(3)` passes only the first.

**Open.** A plain dump does not name the default collation of its database, so the import can only print that text compares as under `C`.

**Tests.** `PostgresDumpTest` runs pg_dump. Of 74 generated variants of a CSV file, 20 were refused with their cause, and none was misread.
