# Stored texts across renames

The catalog finds types, functions and sequences in a stored text by regular expressions, and a rename edits that text. These are rules of the metadata log.

| Option | Assessment |
|---|---|
| Store the id of each name, and never edit a text | It protects nothing before `finalize-upgrade`. [Added later](references_by_id.md), for cluster version 5 |
| Change the regular expressions | Replicas of two releases would apply one entry differently |
| Refuse a rename that changes a dependent's plan | It withdraws a documented feature |
| **Let the gateway store spellings on which the rules are right** | Chosen |

- Before a rename, `DependentRewriter` gives an alias to each item whose implied name would change, in the same transaction. This covers old definitions too.
- A new text loses the comments and string spellings that hide a reference. 
- The first argument of `currval` and `setval` in a default is qualified. The gateway follows it through renames and drops.

`RandomDefinitionTest` crosses the kinds of definition with the kinds of DDL, against PostgreSQL.

**Cost.** The printed definition can differ from the written one. No format changes.
