# Storage: layout, decoding and compaction

All times come from a machine that ran other jobs, at load averages from 3 to 150 on 32 hardware threads. One loop took
0.25 ns per value with an idle sibling thread and 0.75 with a busy one. Differences below 1.5x between separate runs are
noise unless a profile shows them too. Current figures are in `docs/storage.md`.

## Copy and verify every block

Decoders that read a `MemorySegment` are slow while cold, and after they have seen several kinds of segment. A checksum
that is verified once also misses a page that is evicted and later read back damaged. So a scan copies each block to a
`byte[]` and checks its CRC-32C every time. For 18-bit values the copy costs 0.11 ns per value and the CRC 0.06. Verifying
once was not built.

## Vertical bit-packing

| Unpacking 17-bit values, 2,048 in the first-level cache | ns per value |
|---|---|
| Horizontal, three values per unaligned load (the first version, commit 76883c3) | 0.50 |
| Horizontal, width known at compile time | 0.38 |
| Horizontal, Vector API with permutes | 0.25; 2.3 over the first 100 million values |
| Vertical, 3 stripes (21.3 bits stored), plain loops | 0.08-0.16 |
| Vertical, 15 stripes (17.1 bits stored), plain loops | 0.17-0.19 |

C2 vectorizes a loop from `byte[]` to `long[]` with one shift, but only long loops pay: a layout with no waste has 32
lanes. So each width takes the fewest stripes that waste at most 4% or half a bit. In the product that gives 0.25 ns per
value, and a shipment grew from 21.8 to 22.4 bytes, partly because runs and deltas are now chosen less often: they decode
more slowly than packed values. The first whole-scan measurement showed no gain at all. That was the sibling thread, and
the benchmark has reported the best pass since.

Selection gained in the same way. Writing row indexes without branches costs 0.9 ns per row at any selectivity. A
vectorized loop that writes byte flags, and a second that collects them 64 at a time, cost 0.16 at 0.1% and 0.6 at 50%.

Formatting digits with multiplications in the lanes of a long was expected to be fastest. It took 9 ns per 12 digits; a
table of four-digit groups takes 4.5.

## Deleted rows

After 4,000 random updates of 4 million rows, most blocks had a deleted row, and a two-column scan went from 1.0 to 4.2 ns
per row, because every column was gathered by index. Copying the ranges between up to 64 gaps brought that to 1.0,
against 0.6 without deletes in the same runs.

## Clustering

A day is sorted by the integer column with the most distinct values that still forms runs. The sample has a fixed size,
because with whole segments the choice would depend on their size: `customer_id` has about 3.3 rows per value in 125,000
rows, and `lane_id` about 3.8 in 16,000 rows of the full-size data (both estimated from the distributions). The rule picks
`lane_id` at 1 and 5 million shipments a day, with and without a declared sort key, and nothing for invoices. At 100,000 a
day there are fewer lanes than carriers, so it should pick `carrier_id`. Choosing from observed queries was not built;
the logged compaction command already carries a column for it.

### A second clustering key

Sorting each lane by carrier (`RowLayout.CLUSTERS_BY_SECOND_KEY`), 36 million shipments, CPU ms in the second and third of
three alternating rounds:

| | q02 | q03 | q07 | q09 | Bytes per shipment with invoices |
|---|---|---|---|---|---|
| Lane, then time | 519, 426 | 332, 248 | 232, 279 | 26, 24 | 30.9 |
| Lane, carrier, then time | 525, 649 | 202, 203 | 315, 212 | 18, 16 | 31.8 |

q02's latency rose from 167 and 126 ms to 216 and 301, and it is the slowest dashboard query, so the switch is off. q07's
result is within the noise.

## Row ids

The gateway numbers rows after sorting them, so a loaded segment stores its ids in 0.2 bits per row. A merge would need
about 17 bits for the permutation. Since it keeps each input's order, a block is a few interleaved counters, and storing
which counter each row takes needs 0.5 to 3.9 bits.

## Cold reads

With 8 MB of read-ahead, opening a segment read the whole file. Two of ten columns of 30 segments (69 MB), evicted first:

| | Open | Scan |
|---|---|---|
| Default read-ahead | 51-66 ms | 8-13 ms |
| `MADV_RANDOM` | 9-14 | 184-240 |
| `MADV_RANDOM`, and `MADV_WILLNEED` for the columns of the next 8 segments | 12-19 | 16-21 |

The last reads a fifth of the bytes, which matters more than the time where the data exceeds the page cache.

That measurement had no filter, and hid two faults. They showed on one full-size replica (1,900 days, 13,400 segments, one core).
A range of up to 128 dates counted as a search for keys, so only the date column was prefetched, and the first block of every
other column was faulted in page by page. And prefetching started at 64 kB boundaries, though a column of a small segment has about
40 kB. A scan now treats keys as a search only where the segment's range has 1,024 values per key, prefetches by pages, and waits
in `MADV_POPULATE_READ` without its CPU permit.

| Evicted days, three alternating runs on a busy machine | Milliseconds holding the permit, before | After | Major faults | MB read |
|---|---|---|---|---|
| q01 | 214, 188, 184 | 87, 70, 99 | 518 to 2 | 19.6 to 7.5 |
| q03 | 196, 158, 265 | 51, 49, 84 | 870 to 0 | 24.0 to 10.5 |
| q06 | 94, 92, 124 | 54, 45, 79 | 188 to 2 | 6.3 to 2.4 |
| q09 | 20, 21, 28 | 14, 12, 18 | 7 to 7 | 5.2 to 4.2 |

The same days read again took 53 to 77 ms for q01 and 27 to 53 for q03. The three changes were not measured separately. Waiting on
another thread was rejected: a cancelled scan could unmap the segment under it.

## The warm scan of a full-size replica

Scans are about a quarter of the mix's operator time there, and a quarter to a half of that is unpacking. Segment pruning, recent rows and
merge planning were each below 1% of the node's CPU time. Little was gained:

| Tried | Result |
|---|---|
| Gaps instead of row indexes when a filter removes at most 64 rows of a block | Three columns: 4.1 ns per row before; 2.3 to 3.1, 3.2 and 3.7 with 0.5%, 1.4% and 2.5% removed. Kept |
| Runtime filters that collect 64 results in a mask, or write byte flags | 0.5 to 0.7 ns per row against 0.6 to 0.9 at 0.1% matches, no gain at 12%, and up to twice as slow above. Dropped |
| AVX2, 32-byte vectors, no alignment loop | Within the noise. Stripes have 48 to 410 values, so the loops around the vector loop probably take half of the time |
| Merges that end between two days | Kept, not timed. Before, a merge held 2.5 days, so one day in five was divided |

## Queries over the whole history

Ending a semi or anti join once every key has matched was considered for first-time customers, and not built. The rarest customer
appears once in 14 million shipments, so a replica's 148 million are almost read before all have matched, and one new customer
prevents the end. A shrinking runtime filter would save only the aggregate's lookups, which direct indexing has since made cheap.

`ORDER BY shipped_at DESC LIMIT 10` took over 5 s on the replica and `max(ship_date)` 750 ms. With `TopKeyBound` and the newest
segments first they take 33 and 19 ms.

## Compaction

Replicas must hold identical files, so that catching up transfers only what is missing, but the apply thread must not
wait for a merge. The logged command fixes the inputs and the horizon, and jobs run later in log order. Whether a prepare
is accepted depends on row ids and keys only, never on the layout. A test replays one log with all jobs at the very end,
and compares the files.

Merging only rows below the horizon would let one long snapshot fill the heap with recent rows. Merged segments have a
version column instead, which is constant, and so free, once the horizon has passed.

A CRC-32C cannot identify a file whose parts each end with their own CRC-32C: it is blind to their contents. Checkpoints
use a 64-bit hash.

The first 2 TB load left 15,700 segments on each replica, not the expected 2,000 to 3,000: one-core gateways had room for
only small payloads, and merges fell behind. Merging that history then took 7% of every core, and loops over all segments
in scans and key checks another 2% or more. Segments are now indexed in groups of at most 128 with a range per column, and
old, rarely read ones are merged once in 5 minutes.

## Conflict checks

A primary-key check is a scan, so it gets block pruning and Bloom filters without an index. An `UPDATE` of a million
scattered invoices then spent 2.0 CPU-seconds in storage, mostly in a binary search and a hash probe for every stored
row, on the thread that readers wait for. A hash bitmap in front of the search halved that (0.9 s; the statement went
from 1.2 to 0.5 s). Skipping the check for keys that the same prepare deletes was not tried.

UUIDs were first stored as boxed values, so a key search decoded every row of a candidate segment. With 3 million random
keys, storing the halves as packed columns took a lookup from 1.9 to 0.3 ms and an insert from 0.7 to 0.2 ms.

## COPY

The tokenizer searched for one separator at a time, and each search waited for the one before. Indexing all separators
of a 16 kB window in a vectorized loop, parsing column by column, and parsing short numbers without branches took the
parser, with the other code in `types`, from 3.1 to 2.1 times the cost of encoding in the same profile. Rows with quotes or escapes, and any error, take
the row-by-row path. One replica loads 120 to 150 MB per core-second once warm, and about 70 while the JIT is busy.

The distinct-count sketch was a quarter of encoding. Computing its hash in vectorized loops, and passing on only the values that may
raise a register, took it from 11.2 to 1.7-2.3 ns per distinct value with identical bytes. As one loop the JIT did not vectorize it,
and nothing was gained. Reserving a write buffer's final size at a quarter full, and 64 kB socket reads, were measured together:
65-73 MB per core-second over three replicas before and 78-92 after, on a busy machine with input in key order.

The profile is now flat. On the gateway, parsing takes 30%, encoding 23%, reading the socket 10% and buffers 7%. On a follower, 18%
is checkpoints that write the chunks of unfinished payloads into their manifest; postponing those checkpoints was not tried.
