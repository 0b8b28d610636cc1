# Returning millions of ordered rows

## Problem

q01 with all its 2.45 million rows took 4.7 to 7.0 s on one-core nodes, against a target of 5 s. The first row came after 0.5 to 0.9 s, so
each further row cost about 2 µs. The guess was that merging and formatting were too slow, and that workers should encode the rows.

That explains only part of it: compiled, both together took 0.35 µs a row. In a profile of a fresh coordinator, encrypting and writing took three times as long
as formatting. The JDK uses the CPU's AES-GCM instructions only in fully optimized code, and that takes thousands of calls, at one call per 16 kB
record. Connections between nodes use native TLS, so nothing else compiles it. The benchmark's client was cold too: its main thread took 1.1 s of CPU time,
the JVM's own threads 1.5 s, and with a fetch size it alternates with the server.

## Options

Times are CPU milliseconds on a loaded machine.

| Change | Before | After |
|---|---|---|
| **The warm-up encrypts 40,000 mostly small records** (300 ms). The first 65 MB, one run | 493 | 28 |
| **The merge compares two-word prefixes, and copies ranges.** 64 inputs, fifth pass of three alternated runs | 694, 714, 736 | 308, 312, 354 |
| Eight digits at a time in one long. Formatting, likewise | 234, 227, 260 | 194, 241, 269 |
| Workers encode the rows | | Not built: it would save only the formatting, and send 55 bytes a row plus the sort keys |

Formatting is dominated by the calls around each value. That version is in the commit "Speed up large ordered results".

`bench freight questions` now first reads two million generated rows from its last host, and prints its own CPU time. Its times are therefore
those of a warm client, unlike the earlier ones.

At 2 TB beside the dashboards, the last row then came after 2.4 to 3.8 s on 74281d7a, and after 3.0 to 4.5 s on abb0ae9c. The shares of the server and of the warm client were not separated.
