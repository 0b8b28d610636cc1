# K62: a new node finds no cluster if none of its peers runs

Known as a documented limit; an independent tester (a model) reproduced it.

No protocol can fix it. The new node knows no address of a running process, and no running process knows the new node, so neither can send the first message.
Multicast does not cross the networks of a cloud, and would let a node choose among clusters. Keeping a removed founder as a forwarder needs it to run, which
already works.

The node logged the remedy once, at its first failure. It now does so every 10 s, and the manual names it wherever it describes adding a node.
