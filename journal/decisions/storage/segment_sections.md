# One extensible segment format

## Problem

Three pieces of work change what a replica stores: delete marks on disk, real tables (composite keys, wide rows, long text, `jsonb`) and daily summaries. They land at different
times, and release 0.4.0 has one new cluster version. The header of formats 1 to 3 could not take them. Its parts have a fixed order and no lengths, a part is
present "if bytes remain", and the position indexes take all bytes up to the end. Nothing can follow them.

The old header also let a reader draw a conclusion from an absence: without a tree on the row id, it assumed ascending ids. A segment with another kind of tree would have given wrong positions.

## Options

| Option | Result |
|---|---|
| A format version for each feature | Each version keeps its writer for ever, because a pending compaction must write the same bytes on every replica. Rejected. |
| `RecordCodec` for the header | Tags and appended fields exist already. But the encoded header stays on the heap for every segment, and is decoded again after each eviction; and the frozen formats need the hand-written entries anyway. Not measured. |
| Tagged sections with the old entries | Chosen. A section costs 2 or 3 bytes, and an empty one nothing. |

## The frame

A header is a sequence of `(tag, length, entries)`. An odd tag is required: a reader that does not know it raises 0A000. An even tag holds derived data, and may be skipped. A column names its encoding by number, and an
unknown one raises 0A000 too. Neither is reported as corruption, which would start a repair that cannot succeed.

- Consecutive row ids are now a stored flag.
- The header's checksum covers the format version. With formats 2 and 3 a corrupt version was nearly harmless, but a 4 that reads as 3 would decode a valid header by the wrong rules.
- Gateways always write format 4, because this release serves only at cluster version 6. A replica writes the format of the version at which the job or entry was logged. `SegmentFormatTest` compares the earlier formats with the checksums of release 0.3.1.

A freight load of 2 million shipments with its invoices and indexes takes 142,043,911 bytes in format 4, against 142,043,619 in format 3, and 13.6 against 14.4 s of the node's CPU (one run each).

Rules for later work:

1. The entries of a released section never change. Another layout takes another tag, and another encoding the next number.
2. No reader concludes anything from an absent optional section; it falls back to a scan.
3. After a release, a writer starts to use a new section or encoding only at a new *cluster* version, since replicas must write equal bytes. The format version stays 4.
4. Data goes into checksummed chunks, and only their locations into the header, which stays on the heap.

## How each piece fits

The first two rows are built: see [delete marks on disk](delete_marks_on_disk.md) and [composite keys](composite_keys.md). For the others, only the frame exists, and the table is the agreement.

| Work | Where it goes | Why |
|---|---|---|
| Old delete marks | A file of its own for each segment, in format 4, with only the version column | Segments are immutable and equal on all replicas, whereas marks arrive later and leave the heap when one node needs room. The file reuses the checksums, mappings, links and repair of segments. |
| An index on the whole key | An optional section that names the key's columns and describes a tree of hashes with its Bloom filter | The trees of single columns stay valid beside it, and an old segment without it is searched as before. |
| An ordered prefix of the key | Another optional section, with a tree of order-preserving codes | A tree of hashes cannot serve ranges, and one of prefixes serves equality badly if keys share a long prefix. The writer chooses by segment. |
| Small pages for variable-length columns | New encodings. A block's chunk is then the table of its pages, and each page is a chunk with its own checksum. | Blocks remain the unit of pruning, so the block directory and the column's extent are unchanged. |
| Compressed dictionaries and text | New encodings, with the dictionary's page table or the symbol table in the column's symbols chunk | That chunk is already read once for each segment. |
| Large values out of line | A new encoding for references, and a required section that lists the referenced value files by id and checksum | A merge then copies references. The list lets a checkpoint, a backup and a repair find the files without reading a column. It is required, because a reader that ignored it would lose values. |
| `jsonb` fields as columns | An optional section with a stored ordinal, a path and an ordinary column header for each field | The document stays whole, so the field is derived data. Removing it from the document would be a new encoding. |
| Daily summaries | Not in the file: a replica merges the key summaries of a day's segments in memory, and corrects them as it does today. If a start then takes too long, each segment stores its share for each day in an optional section. | A day spans segments and changes with every commit, so no immutable file can hold its total. |
