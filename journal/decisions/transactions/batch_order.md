# The order of a batch

## Problem

A batch ran as one set for each table, and in one round for each repetition of a key. Each step was a statement of its own, with its own snapshot, waits and retries.
A statement could thus miss a commit that an earlier one had seen, or hold a lock before its turn.

## Options

| Option | Assessment |
|---|---|
| Never reorder: a set has consecutive statements with one table and distinct keys | Correct and simplest. A batch that alternates two tables would always run statement by statement. |
| Run a statement without effect again if it has overtaken another | Keeps the partial retries. It does not fix the order of locks, and a batch without effects takes a quadratic time. |
| Retry all sets and rounds as one statement | Fixes snapshots and row locks, but not table locks. Each conflict repeats every round. |
| Reorder only while no other transaction interferes, and else use the first option | Chosen. |

## Decision

One set of distinct keys is one statement: after any conflict, its result is that of all its members in one snapshot.

An attempt with several sets or rounds is equal to all its statements in order at one snapshot, because

1. its plain inserts run first. They read no snapshot, and their keys stay locked;
2. the snapshot of all other sets and rounds is taken after those inserts, so it has every commit that their key checks observed;
3. a locked or changed row ends the attempt, so it never waits for a row while it holds a lock of a later statement.

After that end, the attempt is rolled back with its table locks and its sequence values. Its statements, and those that the client has already sent, run in order.

## Cost

A batch that repeats a key or alternates tables loses one attempt at its first conflict. If it alternates tables, the rest then runs statement by statement.
A batch with inserts and other writes takes one more round trip to the shards and one to the metadata leader. A batch of one table with distinct keys is unchanged.
