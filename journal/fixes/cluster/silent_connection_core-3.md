# core-3: one dead TCP connection hangs queries and large writes

Found by an independent tester (a model).

**Symptom.** A data connection between two nodes delivered nothing, as after a firewall has dropped its state, while their control connection worked.
Statements got no reply, and all nodes were up.

**Cause.** Only the control connection was pinged.

**Fix.** Each connection that waits for an answer and has read nothing for 2 s pings its peer, and closes after 10 s. Its requests then fail and are
repeated on a new one. A ping can wait behind a long frame, so a receiver that is within a frame answers in advance once a second.

The timeout is not 1 s, as for the control connection, because a busy event loop would then cause new TLS handshakes during an overload.

**Test.** `SilentConnectionTest`.

**Cost.** A timer per connection and second, and a ping 2 s after a one-way message that nothing follows.
