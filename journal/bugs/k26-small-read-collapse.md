# K26: small reads collapsed on a full downlink

- **Found by** a tester, a model that did not write the code, at 42cce5c. `small_read_collapse.py`: 52 to 86% of the reads of saved records got 503 with no member down.
- **Cause.** Small reads had no admission. Once a reply took longer than the hedge delay, which was capped at 250 ms, each read asked all 7 holders, and repeated that after 4 s.
- **Fix.** A read's first request takes a turn in a `LinkQueue` of its own. A node has at most 32 unanswered hedges, 4 per member, and the hedge delay follows the mean latency above its cap.
  A read that gets no hedge slot waits for its reply instead of retrying, and ends with 429. A failed or stalled member is still replaced at once.
  Not chosen: a hedge budget per successful read, which one member with a hung disk would exhaust.
- **Test.** `TestSaturatedLink`. The script now serves all 2,000 reads, and receives 65 MB for 48 MB (one run).
- **Cost.** A mutex and an allocation for each remote read. A burst after 2 s of idleness starts with 32 reads at a time.
- **Failed attempt.** At first a hedge kept its slot until its reply. A second tester showed that 12 disks that hung on reads, among 48 nodes, took every slot for 25 s and blocked a healthy gateway.
  A hedge now loses its slot once a reply has overtaken it: `TestSlowMembersDoNotLookLikeAFullLink`.
