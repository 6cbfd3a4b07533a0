# Indexes of a sharded directory took 1.4 GiB

- **Found by** a model that did not write the code. 16 anonymous clients listed a directory with two levels of shards of 1 MiB, and the node's peak memory rose from 66 to 1,419 MiB.
- **Cause.** boxo fetches shards from 32 goroutines, each 10 at a time, but an index reserved for 12 blocks. A decoded shard without links was charged nothing.
- **Fix.** An index reserves for up to 320 fetches, each before its transfer, and charges every decoded shard.
- **Rejected.** Limiting the fetches to 10 would take up to 32 times the round trips for an ordinary large directory.
- **Test.** `TestIndexReservesAllItsConcurrentShards`.
- **Cost.** An index reserves the size of its shards once more, up to 320 times the largest: about 5 MiB with shards of 15 kB.
