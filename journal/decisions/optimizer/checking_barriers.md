# How a plan keeps a reader's expressions from hidden rows

The optimizer moves expressions as if they could not fail. Three of its rules broke the assumption that a policy is the first filter, and one ignored a barrier.

| Option | Result |
|---|---|
| Repair each rule | The next rule can break it again. |
| Keep a barrier for every policy | Safe, but the keys of joins never reach a table under row security, so a portal loses its fetch plans. |
| Rely on the second execution with error columns | A query with a side effect has none, and the attempt count would reveal the error. |
| Mark all of a reader's failing expressions as immovable | It still depends on each rule, and a marked expression can be no join key. |
| Bind every policy with a barrier, and check the rewritten plan | Chosen. |

`PlainBarriers` first rewrites the plan without the barriers of conditions that cannot fail. It accepts the result only if each scan of such a table is directly below
a filter that implies all of these conditions, and that has nothing else that can fail. Otherwise it rewrites the plan with the barriers. So a wrong rule costs speed, and reveals nothing.

`BarrierDepths` compares the plan after the first pushdown with the one that enters the memo, with all of its forms. An expression that can fail may not be below more barriers than before.
It recognizes an expression by its operators and the names of its columns, so it misses one that a rule also rewrites. It does not cover the memo, whose rules move no expression across a `Limit`.
`RandomHiddenRowTest` checks the answers themselves.
