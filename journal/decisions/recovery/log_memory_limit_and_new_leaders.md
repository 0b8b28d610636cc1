# A memory limit that cannot block a new leader

Closes assumptions 3, and records F4 and assumptions 5 to 7.

## Problem

The metadata leader was killed while both followers held an uncommitted entry of 52 MiB. No write succeeded until it returned. JRaft frees an entry only once it is applied,
and above its limit of 48 MiB refuses every append, including the new leader's first entry, without which the old one never commits.

## Options

| Option | Result |
|---|---|
| A higher limit | Any limit can be reached, because a leader admits an entry of up to 255 MiB while it is just below. |
| No limit | A follower that applies slowly runs out of memory. |
| **Wait only while waiting frees memory** | A follower above the limit delays entries while some are unsynced, or committed and unapplied. The leader keeps the limit for new commands, which bounds the uncommitted ones. |

**Test.** `LargeEntryTest`, also for a leader that replaces the entry.

## Smaller points

- F4: a replica whose last save of a term or vote failed is not current, and must confirm with its leader again afterwards.
- Assumptions 5: a connection closes if the write of any frame fails, not only the last of a flush (`ConnectionTest`).
- Assumptions 6: a replica syncs its directories at each start, and new directories are synced into their parents. ext4 hides these gaps, so no test shows them.
- Assumptions 7: commands carry the term in which they were proposed, and those of the metadata leader the term in which they were decided.
  JRaft's warnings stay off; the refusal that only they reported is now Convoy's own, with a warning. JRaft stays at 1.4.1.
