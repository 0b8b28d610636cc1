# Ports in tests

**Problem.** CI failed with "Address already in use" when `RecoveryTest` restarted a node. The cluster tests drew from 500 ports and
only probed them, so a parallel test JVM could take the port of a stopped node. The integration tests had the same gap in another range.

The other suspect was a listener that Netty closes late. It is not the cause: 1,500 immediate restarts of a transport on one
port, each with an open connection, all bound. `TransportTest` keeps 30 of them.

| Option | Outcome |
|---|---|
| Bind port 0 | A restarted node needs its old port, and an outbound connection can take an ephemeral port meanwhile. |
| A range per fork number | Modules, and separate builds on one machine, reuse the fork numbers. |
| A lock file per range | Needs a directory that all users and containers on one network namespace share. |
| Listen on one extra port of each range (chosen) | The lock lives in the same namespace as the ports, and ends with its process. |

The ranges first lay between 20,000 and 32,767. On machines whose ephemeral ports are 16,384 to 32,767, 21 of 51 history checks lost a port that way.
They now avoid the range that the kernel reports.
