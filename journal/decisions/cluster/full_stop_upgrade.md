# The upgrade to 0.4.0 takes one full stop

**Problem.** Release 0.3.1 could run beside 0.3.0. That took branches on the cluster version in about 30 files, froze 1,190 layouts of which about 470 were only messages and plans, and caused five of the README's known issues.
The new write and query protocols would have had to run beside the old ones.

**Decision.** This build serves only at version 6, and the handshake refuses a build without a common version. The first metadata leader raises the version in its `BeginTerm` entry, as it did for formats 1 to 3.
Old entries still replay by their logged version, so replicas that stopped at different positions agree.

## The barrier

An operator who is used to rolling restarts will start one node with the new build. If that converted its directory, a second such node would leave the cluster without a quorum under either build.
So `UpgradeBarrier` blocks the start, before any file changes, until all members answer a greeting.

| Schedule | Rule |
|---|---|
| Node 1 greets and is rolled back, and node 3 starts later | All members must answer in one round. No greeting is remembered. |
| A node was down while the cluster grew, and knows only some members | Replies carry the newest topology and the retired ids. |
| All are killed when one has converted, and one never returns | A converted node proves that the barrier was passed. One with an empty directory proves nothing, but counts as a member that runs. |
| A member's disk is lost | It starts with an empty directory, and greets the founders, because its address may be new. The alternative, an `abandon-node` at the barrier, would have written a decision that the old build does not know. |

A waiting node opens no SQL port, so that clients use their next host; its log names the step, and so do `cluster start` and `cluster restart`.

The members come from the saved topologies, which follow the metadata log by a heartbeat. A test that stopped the cluster 50 ms after a node had joined showed that this node is not awaited. It can only be refused until it runs the new build too.

**Rejected.** A barrier in the metadata log needs a running group, which has already written new entries. A timeout would convert exactly when an operator is slow to notice the mistake.

## What the first start must remember

Two readers depend on whether release 0.3.0 can have written a directory: the shared log and the history mark. They read the directory's format, which used to change only at the finalization, when all nodes were up.
Now the format rises before those files are read, so that the old build refuses a half-converted directory. A kill in between would have lost the fact. The old identity therefore stays in `previous-identity` until the node is up.

## Definitions

The conversion of stored texts needs the binder, so no log entry can do it. The raise puts a `PendingConversion` into the catalog, without a commit, and whichever node leads the metadata group converts the definitions and removes it.
A marker in each node's directory was the alternative: all nodes would have run the same transactions against each other. Clients are served meanwhile, because a conversion that fails must not lock the operator out.

Six kinds of definition cannot be converted. `convoy.outdated_definitions` finds them by their stored form whenever it is read, so a row disappears when its definition is created again. A list stored at the upgrade would not have noticed `CREATE OR REPLACE`.

## Check with real directories

Three processes of 0.3.1 were killed under transfers and inserts, with an open transaction of 50,000 rows: twice at version 5, and once at an unfinalized version 4.
Two nodes then started with 0.4.0 beside one with 0.3.1, changed no byte, and were rolled back. After more load and another kill, all three were upgraded, and killed 0.3, 2 and 3 s into the conversion.
Each time, every acknowledged transaction was present and whole, the open one was absent, and the index agreed with its table.

## Wrong guess

`RenamePreparation` looked like code for version 4. It also serves the texts that the conversion leaves as they are, and bodies that qualify their parameters, so it stays.
