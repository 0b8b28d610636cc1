# The live load on many machines

## Questions

Three nodes of 8 cores hold 30,000 changed rows a second. They share a loopback interface, a clock and a disk, and each has every shard. That leaves three questions:

1. What does a batch cost when it spans 64 shards and their indexes on one-core machines, where each message takes a system call, TLS and a tunnel?
2. Do portal queries stay cheap when nearly every shard is on another machine than the client's node, and some are 2 ms away?
3. What does the loss of a zone do at full load: by a cut, and by a power loss that drops unsynced writes?

## The smallest cluster that answers them

The fan-out follows the shard count, so the cluster keeps 64 shards with 3 replicas. It has a quarter of the target's data nodes: 48 of one core, in three zones, with four replicas each.
A quarter of the target's rates (5,000 changed rows and 125 portal queries a second, 500 templates a minute) then gives each node the entries and rows of the target. A transaction reaches
fewer machines than on 192 nodes, so the cost at its own node is a lower bound. The size `window` has the target's daily volume without its history. Five metadata nodes and one driver of 8 cores complete the cluster.
