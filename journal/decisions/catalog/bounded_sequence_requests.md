# Bounding the requests for a sequence

A statement's requests must not grow with its rows. But the values that a node has cached are lost to the others, which a small sequence cannot afford.

| Option | Result |
|---|---|
| Refuse many calls of a small sequence | It withdraws what works in PostgreSQL and in 0.3.0. |
| Larger blocks for all sequences | One load could exhaust a `smallserial` for the other nodes, and a cyclic sequence would jump. |
| Lock the sequence for the statement, and count locally | A slow or stopped node would block all inserts. |
| Reserve doubling blocks, and release the rest | Tried. Concurrent statements [lost up to half of their values](../../fixes/catalog/reservations_wrapped_a_cycle_tally-1.md). |
| **Reserve slowly growing blocks, and release the rest** | Chosen. Without concurrent callers, the statement leaves the counter where PostgreSQL does. |

The first 24 requests of each kind are made as before, so most statements are unaffected. Afterwards:

- `nextval` reserves a sixteenth of the values that it has reserved so far, and at least 8, but at most half of the rest unless the sequence cycles.
- A release names the log index of its reservation, and has an effect only if that was the counter's last change. So a repeated release is harmless. If another node has taken later values, the rest stays in the node's cache.
- `setval` changes only the statement's copy of the position, from which its `nextval` continues. The last position is sent when the statement ends, also after an error, and before any commit. If that fails, so does the commit.
- A read of the position returns the statement's last value.

That makes at most 1,660 requests for each sequence. Resets by other sessions can add to them.
