# What the fixes of 0.2.0 cost

Each bug's file names its own cost. This is their sum on the freight benchmark: 1ab9eb4e against a471b000, alternately, on a machine with 32 virtual cores.
Three nodes with 8 cores and 12 GB each held 45 days of 200,000 shipments, without indexes, cache or warm-up. Each run sent 2,000 queries a minute and
100 writes a second for 40 s, after 20 s of the same.

| Build | Load, s | Dashboard p50, ms | Dashboard p99, ms | Core-seconds per query | Write p50, ms | Write p99, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| 1ab9eb4e | 14.4 | 41.0 | 12,794 | 0.144 | 23.8 | 715 | 799 |
| a471b000 | 10.9 | 20.6 | 1,029 | 0.050 | 9.9 | 78 | 495 |
| 1ab9eb4e | 7.3 | 29.2 | 131 | 0.058 | 20.5 | 95 | 308 |
| a471b000 | 7.4 | 24.2 | 94 | 0.057 | 13.9 | 65 | 197 |
| 1ab9eb4e | 7.8 | 21.6 | 76 | 0.047 | 11.7 | 52 | 191 |
| a471b000 | 7.3 | 25.3 | 81 | 0.055 | 13.8 | 48 | 153 |

The host was busy, most of all during the first pair, in which five queries of 1ab9eb4e failed. The differences between the builds are within the range
of the old one, so these runs show no cost, and could not show one below about 20%. Each run had 27 or 28 answers and about 4,200 inserts checked; none was wrong.

Availability has one known cost: [five members wait](K1_restored_disks.md) for a dead one after a crash of all nodes. The benchmark has not run under faults.
The history check on 947e30ea had no violation in 55 faults on five nodes (seeds 270108 and 270109).
