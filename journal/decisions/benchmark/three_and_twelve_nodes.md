# The live load on three and on twelve nodes

## Question

Four times the nodes should serve 2.5 times the portal queries and the changed rows, and a portal query should cost at most 1.5 times as much.

## Method

`bench/measure-live.sh` at 092de000 on an idle machine of 32 cores, without templates. Each figure is a single unchecked run of 8 or 10 s. Each cluster was new, not resharded.
The clusters of two-core nodes had 250,000 shipments a day, and the other one a million. The rates ascended, so the later runs also had better compiled code.

## Results

| | 3 x 8 cores, 12 shards | 3 x 2 cores, 12 shards | 12 x 2 cores, 64 shards |
|---|---|---|---|
| Highest portal rate that held, on still data; its p99 | 12,000, the highest tried; 33 ms | 4,500, the highest tried; 111 ms | 4,500; 132 ms. 7,000 failed |
| Cores used at that rate | 18.3 | 5.3 | 20.9 |
| All node CPU for a portal query at 2,000 a second; at 4,500 | 3.3 ms at 2,500; 2.3 ms at 5,000 | 1.6 ms; 1.2 ms | 5.9 ms; 4.6 ms |
| Of that in operators | 1.2 ms | 1.0 ms | 2.7 ms; 3.1 ms |
| Changed rows a second (`values`), when far more are offered | | 21,800 | 19,500 |
| All node CPU for a changed row | | 265 µs | 1,139 µs |

Both goals are missed: four times the cores serve the same rates. These runs had no profiler. The likely cause is that a query on a spread key and a transaction of 500 rows
each visit every shard, so their fixed costs grow 5.3 times. Three nodes also have every shard locally, and twelve a quarter of them. Twelve nodes with 12 shards, which would separate the two effects, were not run.
