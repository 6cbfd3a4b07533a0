# K10: full members counted as copies of records that they had refused

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** With 2 full members, a successor deferred a cell whose records had 4 copies. `network status` reported 7 live copies of records that had 3.

**Cause.** "Complete" was used for two things: the right to vote absent, and having a copy. A member that refuses a write keeps the first, and loses the second.
The status corrected for that only in incomplete cells, and only by the quota.

**Fix.** A node keeps the cells in which a comparison could not fetch a record, for the quota or the filesystem alike (`replication/shortage.go`).
A refused write has its cell compared after a second, and a comparison that fetches everything clears a cell. These cells are left out of the node's report, and so of every count of live copies.
Summaries carry the flag, so the polls of deferred repair and of a newcomer's shortcuts do not count the member.

**Failed attempt.** At first the refusal itself marked the cell. A second tester showed that a full network then reported 0 live copies for as long as a client retried uploads that nobody stored.
`TestRefusedUploadsStayOutOfTheRepairSpace` covers that.

**Left as it was.** A full member still votes absent: it is one of the 2 members that a write quorum lets lack a record, and a successor is complete only once it has the record.
Making it incomplete would turn 404 into 503 for no gain. Receipts and proofs are per record. The checker and the benchmarks count key lists, not reports.

**Tests.** `internal/sim/shortage_test.go` compares the reports with the disks, also for random full members under deferred repair.

**Cost.** Peer protocol 5. Each refusal costs two comparisons of its cell, at most one per second. One missing record makes a member no copy of the whole cell, so the counts are lower bounds, and an eviction beside a full member is repaired at once.
