# Checking a plan from another node

## Problem

A data node requests a plan before it has read its snapshot, so the planning node can have another catalog, search path or shard count.
The coordinator checked a list of things that might differ: definitions, names, policies and column privileges. The list lacked the shard count
(scale-1), overloads that were not chosen (scale-2), and functions that a stored body calls (scale-3).

## Options

| Option | Result |
|---|---|
| Extend the list | Not built. Each new kind of object would need an entry, and an omission is a wrong answer |
| Require equal catalog versions | Not built. The version also changes with the statistics, so under writes many requests would be wasted. The reply would need a new field |
| Remove remote planning | Not built. [It halves the planning time](remote_planning.md) of large clusters |
| **The coordinator binds too, and compares digests** | Chosen. Equal bound plans, indexes and shard counts are equal inputs of the optimizer, but for statistics |

The local binding also checks privileges and policies, so four special checks were deleted. It runs while the request is under way.
The digest is appended to an existing text field. In a rolling upgrade the two builds therefore reject each other's replies, and plan by themselves.
