# How a backup names the function of a call

A stored call has [the id of its function](../catalog/references_by_id.md). A backup printed the name and a cast of each argument. No cast tells `f(integer)` from `f(integer, integer DEFAULT 0)`,
and a cast to a `varchar(n)` domain truncates, so a restore found an ambiguous overload (N41) or another one (rename-5).

| Option | Assessment |
|---|---|
| Create the overloads in the order of their age | A replaced function or default can call a later one, and `--table` meets overloads that the backup lacks |
| Print the ids, and translate them in the restore | `--table` and `import` compare definitions between clusters, whose ids differ |
| A cast that does not truncate | Solves rename-5 alone |
| The signature in a comment | Stays valid for other parsers, but a comment would decide the meaning, and type names would need a second kind of escape |
| **A clause with the signature** | Chosen |

`convoy.definitions` prints every call as `public.get_fee USING '(public.port,integer)' (code, 1)`. The binder keeps only the overload with that signature, and stores its id without the clause.
The other catalogs, such as `pg_get_viewdef`, print the clause only where an existing overload could take the call.

A cluster before `finalize-upgrade` stores no ids. It refuses the clause where the name alone could denote another overload.

**Cost.** A definition with the clause is not valid in PostgreSQL or in release 0.3.0. Only a finalized cluster prints it.
