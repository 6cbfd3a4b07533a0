# Uploads that fail under churn

0.1 to 0.2% of the uploads get a 503. In a 70 s run on 1,000 nodes the checker sent 18,591 writes, and 17 failed. I matched the members that each error names with the fault timeline:

| Members that gave no receipt | Writes |
| --- | --- |
| 3 or 4 paused or killed | 15 |
| 2 paused or killed, and 1 resumed during the write and still catching up | 1 |
| 3 paused or killed for some or all of the write, and the entry node too | 1 |

So all had at least 3 of 7 down, and the write quorum requires the refusal. With 6% of the nodes down, 0.6% of the groups have 3 down at a time; the 5 s of retries outlast most of those.

In the full-size run 452 of the benchmark's 301,141 uploads failed, and 43 of the checker's 31,205. Its 42 replies with status 503 each named at least 3 members that were silent or catching up,
and by its timeline no write failed with at most 2 of the group down.
