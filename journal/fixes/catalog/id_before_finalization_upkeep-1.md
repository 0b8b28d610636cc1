# upkeep-1: a function stored ids before the finalization

Found by independent test, upkeep-1. No release had this bug.

**Symptom.** During a rolling upgrade, an upgraded node created a function whose `RETURN` body called another function. The metadata members of 0.3.0 aborted that commit, and the upgraded ones applied it. The cluster ended in XX001, and a rollback lost acknowledged commits.

**Cause.** `FunctionBinder` normalized the body in a context of its own, which had the rules of the latest cluster version. So the text named objects by id, which 0.3.0 takes for a missing schema.

**Fix.** That context gets the statement's rules. The other contexts with default rules store no new text below version 5: they check definitions, remove parts of them, bind index predicates by name, or run after the finalization.
A gateway also refuses (55000) any definition with an id below version 5, so the same mistake elsewhere fails only its statement.

**Test.** `Format4Test.opensAndExtendsTheDirectoryOfAKilledNode` creates each kind of definition at version 4, and searches the metadata log for ids. It was seen failing without the fix. With only the gateway's check, it was seen failing with 55000. The tester's script passes with either leader, and through a rollback.

**Cost.** Below version 5, each schema change scans the texts of its object once more. Not measured.
