# Malformed binary numerics and arrays were accepted

**Found by** an independent tester (a model), as a lead. Changing single bytes of valid values, in Bind and `COPY`, then showed three forms that only
PostgreSQL 15 refused: a scale above 16383 for a `numeric(p, s)` column, array flags other than 0 and 1, and an element length below -1, which became NULL.

**Cause.** `BinaryFormat` did not check those fields.

**Fix.** They raise 22P03. So do an invalid sign and a negative number of dimensions, which raised 0A000.

**Test.** `MalformedBinaryTest`.

**Cost.** None. A truncated value still raises 22P03, where PostgreSQL has 08P01.
