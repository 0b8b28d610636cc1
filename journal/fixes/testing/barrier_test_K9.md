# K9: raising terms at a barrier had no test

Known from removing the rule, which the simulation did not notice because it delays no message.

`BarrierTest` runs the real protocol against scripted members. It requires that a replica starts only after every running member has left the term in which a
delayed entry could complete a quorum with a forgotten acknowledgement, and that it waits while one has not. The product did not change.
