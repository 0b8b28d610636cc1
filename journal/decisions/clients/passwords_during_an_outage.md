# Passwords while the roles cannot be read

Closes acks-4 and assumptions 2.

## Problem

The recovery commands must be authenticated while the metadata group is down. A node replayed its own metadata log for the superuser's password, and so could accept one that was never committed.
No rule at the start is right, because a follower's files are the same whether or not its last entry committed.

## Options

| Option | Result |
|---|---|
| Only the copy that each node refreshes once a second | A replaced password stays valid if the cluster stops within that second (nonces-2). |
| Always the initial password during an outage | A password that was replaced because it had leaked would work again. |
| Only a separate recovery password | Breaks monitoring and scripts that use the superuser's password. |
| **Save the committed password on all reachable nodes before `ALTER ROLE` returns, and add a recovery password** | Chosen. No log is read. |

The save follows the commit, so it cannot fail the statement, and waits at most a second for a node. If the cluster fails between the two, the previous password applies on the HTTP port until the nodes are up.
The recovery password covers that, and nodes without any copy, such as those of a release that saved none. Those answer 503 for other passwords instead of guessing.

This removed the replay, and two synced writes on the leader for each role change.

## Files

`convoy credentials` synced nothing. After a power loss all its files were empty, and a second run stored the verifier of the empty password.
Each file is now synced and renamed, keytool works on a copy of the key store, and both the command and a node refuse an empty password and its verifier.

**Tests.** `SecurityTest`, `CredentialsTest`.
