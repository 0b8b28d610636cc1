# A node shut down during a history check

Seen once by a developer (a model), on e3164bf7 with seed 2801010 and five nodes. Seven seconds after a pause of 11 s had ended, the node's process was gone, and the check reported that it had not recovered.

It had written its record of a clean shutdown, which only a signal starts, and logged no error. That fault sends no SIGTERM. Other work shared the machine, whose 32,768 process ids were reused
within minutes, so a signal for an ended process is a possible cause. The sender was not identified.

The seed's first 15 faults, which include that one, passed when they were run again. The other 166 faults of that run and of seed 2801020 had no violation.
