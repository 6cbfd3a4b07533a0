# A direct test and a mutation for each guard

## Problem

At edc7aa7, six guards could be disabled together while the unit tests, 300 simulator seeds and the process tests passed: the group recheck at deletion,
the view rechecks after a write and after a lookup, the check for a silent newcomer, the check that a source lists what it summarized, and the distrust of a
member that outlives an eviction. Random faults rarely reach the state that one guard exists for. When they do, the quorum hides one wrong vote.

The mutation suite could not show this. Its 9 mutations each named a simulator check, and ran one after another.

## Options

| Option | Result |
| --- | --- |
| More random seeds | Not tried for these guards. The plain exclusion rule already needed 188 seeds and 20 s. |
| Random seeds with a forced fault | The exclusion rule fails at seed 8, proof expiry at 3 instead of 39, and proofs from the index at 3 instead of 43. Kept for those, because they show that the simulator's checks can fail. |
| Unit tests on the services' fields | Not built. Replication and membership were about to be restructured, and the tests would have been rewritten with the code that they were to protect. |
| Scripts on whole nodes, which observe one node's reply | Chosen. |

A script blocks one disk operation, refuses one kind of reply or gives one node a member record, and then asks that node for a vote. It asserts the single vote and
not a client's result, so no quorum can cover for the guard. Each has a control in which the node must vote; without that, a broken setup would pass.

## Results

At f0ae733 all 63 mutations were caught, in 22 s and 284 CPU seconds on 32 shared cores. The scripts take about 15 CPU seconds together.
When the rules for absent votes were rewritten, the scripts needed the new summary message. Two changed in substance, because their rules had.

## Wrong guesses and limits

- The first script for a forgotten eviction had one signer, and failed on correct code. One signature evicts nobody, and the member gets its lease from the rest. The guard applies when 2/3 have signed.
- The recheck after a lookup seemed unreachable, because a miss does not touch the disk. A hit does: the script blocks the read, lets the holder prune the record, and releases it.
- The simulator does not preempt between two blocking calls. The mutation that reads the index before the view therefore has a wait between the two. The same swap without a wait would survive.
- Two mutations of the exclusion rule later survived, on 6 of 30 seeds for the one that was counted. The pruner did delete, but fetched the record again between two polls of its disk. The script now looks for the deletion itself.
- Witnesses and the verification of a received eviction already had tests. They gained only mutations.
