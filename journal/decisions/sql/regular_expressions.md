# Regular expressions

## Problem

Patterns were translated to `java.util.regex`. A review found 20 cases with a wrong result or a needless error. They had three causes:
escapes that the translation did not know; Java's rule that the first successful path wins, where PostgreSQL fixes the whole match
(longest or shortest) and then divides it among the groups; and backtracking, by which `.*error.*` reached the step limit on 12 kB.

## Options

| Option | Result |
|---|---|
| A complete translation to `java.util.regex` | Not built. It removes only the first cause. |
| RE2/J behind a parser for PostgreSQL's syntax | Not built. It has no lookaround, no back reference and no `\m` or `\M`, which already worked, and no shortest match or POSIX division among groups. Those patterns would have to be refused. |
| A parser, lazily built automata and a capture resolver | Chosen. The parser, which every option needs, is nearly half of it. |

One backward scan finds every position at which a match starts, so a global search does not restart at each position. A lookaround is one more
scan per text. A concatenation is divided by intersecting a forward scan of its left part with a backward scan of its right part.

## Check

`RandomRegexTest` compares matches, groups, replacements, splits and errors with PostgreSQL 15. Its first run found one difference in 10,000
patterns of 8 texts each: PostgreSQL ignores the preference of a `{1,1}` that is the last term of a branch, in `(?:(.){1,1})\w*?`. Convoy now does too.

Another 15,000 patterns found one more (seed 112644). With a back reference, PostgreSQL's global replacement omits an empty match at the end of the text,
although it finds the same match at the other word boundaries. Convoy keeps that match.
