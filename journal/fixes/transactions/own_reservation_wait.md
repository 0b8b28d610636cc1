# A retried UPDATE waited for its own reservation

Found by a developer (a model) while reading the code for history-10.

**Symptom.** An autocommit `UPDATE` hung, and held up the writers of its rows, if its first attempt conflicted after 1,000 rows or more and its second after fewer. The limit of that wait is 10 minutes.

**Cause.** Each attempt is a new transaction, and is exempt from the statement's reservation only if it reserves rows itself. That depended on the row count of the previous attempt alone.

**Fix.** Once a statement has a reservation, every further attempt renews it.

**Test.** `WriteRetryTest.doesNotWaitForReservationOfItsPreviousAttempt`.

**Cost.** One more read of the rows in each such attempt.
