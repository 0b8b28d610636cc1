# The cost of a small query under changes

## Problem

Under the live load, an index has about 50 segments on a shard, a third of which mix all days. A portal query spent 70% of its operators' time in storage, and allocated 900 kB.

All figures are indicative: CPU samples of one node with three shards of the real size, at 1,000 portal queries and 3,000 changed rows a second, on four cores that other work shared.
