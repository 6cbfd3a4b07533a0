# K11: one key with two positions gave two receipts

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** After a second `admit` from a backup of the authority, one node was active twice, and writes were acknowledged on 4 disks.
- **Cause.** Requests are addressed by key and counted by position. The node answered for both, heartbeats included, so the first position was never evicted.
- **Fix.** A node takes no lease while another position of its key is present. It votes only in a group that it has itself, so it knows of both wherever both would count. That covers receipts, proofs, absent votes and evictions, and as a source it is suspect. A heartbeat's reply names the position, so the other one is silent and is evicted. Both log verifiers already rejected a group with a repeated key.
- **Rejected.** Refusing the second record: tables would then depend on the order of gossip.
- **Test.** `TestSecondPositionWaitsForTheEvictionOfTheFirst`, `TestLeaseEndsOnLearningOfASecondPosition`.
- **Cost.** The node waits for that eviction. A modified node with two certificates still counts as two dishonest members.
