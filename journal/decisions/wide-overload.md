# Open: an overload of 1,000 nodes that sustains itself

## What happened

Commit 1c66dc2 with the setup of [upload-cost.md](upload-cost.md#1000-nodes-on-12-machines): 1,000 nodes on 12 VMs of 8 cores, 32 rings and `hour` = 2m.
The load was 6,000 uploads and 2,000 reads a second for 75 s, with the faults of `churn` for 62 s. An earlier commit had carried that on 54 cores.

The nodes used 60 cores, and the VMs were saturated. The first leases lapsed about 15 s after the first fault. The generators needed 145 s, and 111,670 of 450,022 uploads and 389 of 150,086 reads failed.
They reported no wrong answer, but ended before their read-back.

| Seconds after the load | 15 | 55 | 95 | 170 | 230 |
| --- | --- | --- | --- | --- | --- |
| Voting, of 100 sampled entry nodes; a timeout counts as not voting | 48 | 50 | 66 | 72 | 72 |
| Active members, median | 856 | 813 | 797 | 792 | 799 |

Only about 26 nodes had been killed, so most of the missing 200 were running. I stopped there, with a load average of 270 on one VM.

A fresh network then got 3,000 uploads a second for 45 s, while one VM lost power and another was partitioned. Its generators had not finished 34 s after that time, and left no figures.
Two of three [`churn` runs](many-neighbors.md#against-the-first-release) of that commit timed out too.

## Profile

21 nodes of one VM for 8 s, 20 s before the end of the load.

| Part | Share |
| --- | --- |
| Merging member records | 29% |
| Of that, checking evictions, nearly all of it Ed25519 | 22% |
| Of the merging, in exchanges of whole tables | About 20% |
| Handshakes | 7% |
| Answers to comparisons | 5% |
| Answers to health probes | 4% |

A later profile is void: my script had already killed the nodes of the other VMs.

## What follows

[Congestion control](congestion.md) has removed the comparisons from this loop, which were 55% among 60 nodes. Among 1,000, the likely loop is another one: an overloaded member is evicted, every node verifies
at least 11 signatures for that, and the member returns in steps that every node receives. None of that slows down under congestion.

Whether the onset is a regression is unknown. The closed-loop rate was 6,850 uploads a second against 7,700 before, on other VMs, and 80 further VMs ran a simulator campaign during the first 110 s.
Sources now also [save each eviction](durable-exits.md#evictions) before they answer, which was not measured.

Not tried:

- Start and sign no eviction while the node's own pings are congested. A later eviction is always safe.
- Verify an eviction once, even if several exchanges deliver it at the same time, and bound the concurrent exchanges.
- Refuse uploads early while the node is congested.
- Fewer rings as the default.
