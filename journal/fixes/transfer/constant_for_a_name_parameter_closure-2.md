# closure-2: a constant for a `name` parameter split the collation of a call

Found by independent test, closure-2. A regression of an attempt at freight-3, which is undone. No release has it.

**Symptom.** A quoted body called `is_equal(label, 'Ärzte')` with a second parameter of type `name`. A policy showed a row that PostgreSQL hides.

**Cause.** The attempt let `name` parameters follow their arguments. PostgreSQL gives such a constant `C`, and with it the whole call.

**Fix.** The attempt is undone, with that of [closure-1](split_collation_of_parameters_closure-1.md). There is no test of its own.
