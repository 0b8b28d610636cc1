# A batcher recursed while replies were immediate

Suspected by an independent tester (a model), from the code; not seen on a running node. On one node a metadata read returns at once, and `Batcher` sent
the next batch from within that reply. Readers that kept the queue filled could overflow the stack, after which nothing was sent again.

It now loops. `BatcherTest` queues 100,000 batches. There is no cost.
