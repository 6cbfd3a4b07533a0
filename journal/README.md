# Journal

One entry for each design decision: the problem, the options with their numbers, the wrong guesses and the choice.
An entry describes the code of its time, and a later one may replace its decision. [docs/](../README.md#documentation) describes the product as it is.

## Proofs and pruning

- [Proofs and the prune log](proofs.md)
- [Pruning at the limit of hard disks](prune-pipeline.md)
- [Size of an audit, and how many members it challenges](audit-batches.md)
- [Hashing 16 records at a time](batch-hashing.md)
- [Controls: the three known failures](controls.md)

## Placement and hand-off

- [Placement](placement.md)
- [Many rings per node](rings.md)
- [Starting a whole network on many rings](ring-catch-up.md)
- [Comparing 224 cells](comparison-batches.md)
- [Gradual take-over against activation at one instant, on capped disks](take-over.md)
- [Taking hundreds of cells over at once](fast-return.md)
- [A join does not wait for stalled members](stalled-members.md)
- [Deferred repair](deferred-repair.md)
- [Bulk transfer over lossy home links](bulk-transfer.md)
- [The small-record join wave with 32 rings](small-record-wave.md)
- [Small audits, and the burst at a take-over](small-audits.md)
- [The join wave on home links and hard-disk operation rates](home-links.md)

## Membership

- [Membership](membership.md)
- [Gossip with 32 rings](gossip.md)
- [A table of 40,000 members](member-table.md)
- [A log in place of rewrites of the member table](member-log.md)
- [Leases while half of a network is unreachable](lease-quorum.md)
- [An eviction needs witnesses](eviction-witnesses.md)
- [Recovering the authority's ledger](authority-recovery.md)

## Voting, and wrong "not found" answers

- [Voting rules per cell](voting-rules.md)
- [Evictions that no ledger remembers](forgotten-evictions.md)
- [A leave or eviction that a power loss undoes](durable-exits.md)
- [Which faulty holders can have been one write quorum](faulty-holders.md)
- [A partition during a take-over](take-over-cut.md)
- [The list of absent holders is saved](absent-holders.md)
- [A wrong "not found" after joins during a partition](join-confirmation.md)
- [A comparison before the confirmation of a take-over](unconfirmed-comparison.md)
- [Recognizing a restored snapshot](progress-mark.md)
- [Four or more lost disks at one key](lost-disks.md)
- [Losses that a restart reported falsely](false-losses.md)
- [When the possible-loss alarm is raised](loss-alarm.md)

## Storage

- [Segment format, index and recovery](storage-format.md)
- [Segment layout: key order freed by range, against arrival order with compaction](storage-layout.md)
- [Sequential reads for records of every size](sequential-layout.md)
- [Space and failures during a sort](sort-accounting.md)
- [Sorts during a return](sorts-during-returns.md)
- [The kernel's readahead](readahead.md)
- [Who reads what in a join](join-reads.md)
- [Compaction during a join, without holes](join-without-holes.md)
- [The disk's part in a join wave](disk-operations.md)
- [Freeing space on real filesystems, whatever has run out](filesystems.md)
- [Checking what a vote assumes about the disk](disk-checks.md)

## Requests and transport

- [Transport](transport.md)
- [Write path: fan-out or forwarding](write-path.md)
- [Large records on home links](large-records.md)
- [Large records when every uplink is full](saturated-uplinks.md)
- [Large reads among 80 machines](read-connections.md)
- [Parallel connections for reads and uploads](parallel-connections.md)
- [Requests during a join wave](hand-off-yield.md)
- [Bounding the allocation of a message](message-allocation.md)
- [Connections with a wrong wall clock](wall-clock.md)

## Scheduling and CPU

- [A fixed against an adaptive rate for background work](background-rate.md)
- [Background jobs wait for a short run queue](run-queue-limit.md)
- [Hand-off gets no priority over audits](hand-off-priority.md)
- [Less work in a join wave](join-wave-cpu.md)
- [Thread wake-ups per foreground request](wake-ups.md)
- [Back to the plain Go runtime](plain-runtime.md)
- [The CPU cost of small reads and uploads](request-cost.md)
- [Garbage collector settings](daemon-memory.md)

## Large networks

- [Idle cost: partial heartbeat rounds and slower timers](idle-heartbeats.md)
- [Idle cost: connections and the scrub](idle-memory.md)
- [Idle cost: skipped comparisons and rounds of 6](idle-events.md)
- [The collapse at 1,000 nodes](overload-collapse.md)
- [Churn without enough CPU](congestion.md)
- [Open: an overload of 1,000 nodes that sustains itself](wide-overload.md)
- [Read latency under churn](churn-read-latency.md)
- [Uploads that fail under churn](failed-uploads.md)
- [Runs of the churn benchmark before the first release](churn-runs.md)
- [15,000 uploads a second on 1,000 nodes](peak.md)
- [Finding lost hints without asking every neighbour](periodic-check.md)
- [1,000 nodes with 370 neighbours each](many-neighbors.md)
- [Where an upload's CPU time goes among many nodes](upload-cost.md)
- [The capacity model, and the 30-minute promise on hard disks](capacity.md)
- [Rings and deferred repair in the capacity model](model-rings.md)
- [Making the capacity model follow the daemon](model-fidelity.md)
- [Which surplus is late under churn](late-surplus.md)
- [Churn among 200 emulated home machines](emulated-churn.md)

## Commands and operation

- [Gateway, client and the archivist's commands](gateway.md)
- [What the archive commands may leave out, rename or call saved](archive-commands.md)
- [One health verdict, and the status of the whole archive](health.md)
- [Devnet: ports, process identity and partitions](devnet.md)

## Benchmarks

- [The baseline](baseline.md)
- [Results of the first release](first-release-results.md)
- [Measuring returns and joins of full-size records](full-size-runs.md)
- [Pruning, uploads and reads against the first release](release-comparison.md)
- [The load generator and the benchmark harness](load-generator.md)

## Tests and checks

- [Simulator](simulator.md)
- [The CPU cost of a simulator seed](simulator-speed.md)
- [100,000 seeds on each ring count](seed-campaigns.md)
- [Two checks that blamed a node for a fault](unavoidable-results.md)
- [Fresh seeds between two large campaigns](background-seeds.md)
- [A page cache and failing devices in the simulator](simulated-devices.md)
- [A direct test and a mutation for each guard](guard-tests.md)
- [Fault tests on real processes](fault-tests.md)
- [Allowances that were added after a failure](allowances.md)
- [Power loss on real machines](power-loss.md)
- [Independent checks of the promises before the first release](promise-checks.md)
- [An independent check of the rewritten safety rules](independent-check.md)
- [An independent check of the promises at 1c66dc2](promise-check-1c66dc2.md)
- [Whether changed fault tests stayed as strict](changed-tests.md)
- [Reviews of changed code, and the tests that cover it](code-reviews.md)
- [Using the product from its docs alone](usage-checks.md)
