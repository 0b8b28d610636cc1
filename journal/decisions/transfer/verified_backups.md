# Backups and restores verify what they rely on

**A reused pack** must be intact, or a listed backup cannot be restored.

| Option | Result |
|---|---|
| Compare its size, ETag or modification time | Misses a changed byte on a disk |
| Read some packs in each backup | Lists unusable backups until the damaged pack has its turn |
| Read every reused pack (chosen) | A backup reads as much as a restore, but uploads only what is new |

**A backup that loses its number** to a concurrent one is repeated. Accepting the other one was cheaper, but a copy of a cluster has its id and another history.

**A continued restore** must have all rows.

| Option | Result |
|---|---|
| Reset its progress at `accept-data-loss` | Changes an apply rule, and covers one cause |
| Compare the row counts with the backup (chosen) | Covers each cause, for one scan |

**An invalid definition** must not cost the rows.

| Option | Result |
|---|---|
| List the definitions in a better order | Repairs no existing backup |
| Order and split them in `restore`, repeat the failed ones, and report the rest (chosen) | Works for all formats |
