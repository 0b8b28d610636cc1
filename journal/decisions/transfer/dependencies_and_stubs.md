# Dependencies in backups, and stubs in imports

## The problem

A backup held only SQL. `restore --table` searched that text for the types, functions and sequences of a table, and `import` searched it for the users of what it left out.
Thirty fixes extended these searches, and each review found the next spelling: a dropped overload was created again and took other queries' calls, a shared sequence was copied, a name that passed through two functions was missed.
A search can err in both directions, and both exit with 0. The catalog knew the right answer when the backup was taken.

## What a backup holds

`ObjectGraph` has the id, the bound dependencies and the owning table of each object, and the id of the cluster. Both kinds of backup store this one record, and `convoy.objects` shows the same for a live cluster, so the restore compares two graphs.

| Option | Assessment |
|---|---|
| Edges on each definition | One object has many definitions, and the conversions of old backups create and split them |
| **A graph beside the definitions** | Chosen. The labels join the two |

The ids settle whether a sequence has moved, whatever was renamed. They cannot for a backup of another cluster, an older backup, or a sequence that an earlier restore has created. There the restore refuses if the graphs allow that a shared sequence has moved, and the message has the remedy for either case.
One case stays undetected: the same backup is restored twice into its own cluster, and in between the copy's other users were restored too and have all left its schema.

## Older backups

| Option | Assessment |
|---|---|
| Keep the searches for them | Two mechanisms, and the bugs stay for every existing backup |
| Create the definitions in the target, and roll back | Their names are in use. Renaming the schemas aside would lock the whole cluster, and needs a superuser |
| The binder on a catalog in memory | The translation of bound statements into catalog changes needs a transaction, so it would exist twice |
| **An empty cluster in the process of `restore`** | Chosen. The warm-up already had one, and the ordinary restore runs against it, with all its repairs of old definitions |

The first version lost every sequence: `setval` needs the handler of a node's process, and the restore tolerated that failure as an invalid definition. Running each test of `SingleTableRestoreTest` without the graph too showed it.
A function's label has the type ids of the backed-up cluster, so overloads that differ only in users' types are paired by the order of their creation. That and the guard for a function that this release refuses are the remaining uses of names.

CPU seconds of the `restore --table` process, for one of 10 schemas with an empty table, an enum and a function each. The runs alternated, on three overloaded cores. Large catalogs were not measured.

| Build | Backup | Runs |
|---|---|---|
| 0.3.1 | Without a graph | 3.9, 3.5, 4.0 |
| This one | With a graph | 3.5, 3.4, 3.7 |
| This one | Without a graph | 18.6, 23.5, 22.3 |

The cold scratch cluster is the cost of an older backup. A whole restore, and a backup without types, functions and sequences, do not start it.

## Quoted bodies

| Option | Assessment |
|---|---|
| Search the text | The cause of the bugs |
| Bind the body when the backup is taken | Exact only under one search path, and blind to computed names. It would again be right most of the time, and silent otherwise |
| Always exit with 3 | Also after the usual mistake, one dropped table, where nothing is missing |
| **Exit with 3 if the cluster lacks any type, function or sequence of the backup** | Chosen. It needs no text. `--object` restores what the user selects |

This costs convenience: 0.3.1 restored the callees of most quoted bodies by itself, and the list includes unrelated objects.
A quoted body no longer counts as a user of a sequence either. It finds the new copy by name, so the copy continues after the moved original, and the refusal that hit unrelated tenants is gone.

## Stubs

| Option | Assessment |
|---|---|
| Write schemas into quoted bodies, and leave out overloads | Did nothing for the caller's search path or the user's own statements |
| A stub that fails when it runs | A plan may never evaluate it, as under `WHERE false` |
| A new kind of catalog object | A stored format, and a case in every statement |
| **An ordinary view or function whose query fails in the binder** | Chosen. `DROP`, backups and the catalogs need no change |

Every view is first created as a stub and then replaced, so a view over a function that reads an omitted view is left out as well, in any order of the dump.
A variadic or polymorphic function can have no stub. Its overloads in the same schema become stubs; one in another schema can still take its calls.
The search for calls of omitted functions stays, since it decides what is reported, and covers those functions.
