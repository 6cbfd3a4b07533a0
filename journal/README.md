# Journal

One entry for each design decision: the problem, the options with their numbers, the wrong guesses and the choice.
An entry describes the code of its time, and a later one may replace its decision. [docs/](../README.md#documentation) describes the product as it is.

## Proofs and pruning

- [Proofs and the prune log](decisions/proofs.md)
- [Nothing relies on the time of a tombstone](decisions/late-tombstones.md)
- [Notaries](decisions/notaries.md), and [their review and cost](decisions/notary-review.md)
- [The second verifier checks network logs from the specification alone](decisions/second-verifier-network-logs.md)
- [Pruning at the limit of hard disks](decisions/prune-pipeline.md)
- [Size of an audit, and how many members it challenges](decisions/audit-batches.md)
- [Hashing 16 records at a time](decisions/batch-hashing.md)
- [Controls: the three known failures](decisions/controls.md)

## Placement and hand-off

- [Placement](decisions/placement.md)
- [Invitations and registrars](decisions/invitations.md)
- [Upload allowances](decisions/upload-allowances.md)
- [Failure domains](decisions/failure-domains.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [Many rings per node](decisions/rings.md)
- [Starting a whole network on many rings](decisions/ring-catch-up.md)
- [Comparing 224 cells](decisions/comparison-batches.md)
- [Comparing a changed cell with a sample of its group](decisions/sampled-comparisons.md)
- [The CPU time of a membership event](decisions/event-cost.md)
- [What 1,000 nodes under churn spend](decisions/churn-cost.md)
- [Gradual take-over against activation at one instant, on capped disks](decisions/take-over.md)
- [Taking hundreds of cells over at once](decisions/fast-return.md)
- [A join does not wait for stalled members](decisions/stalled-members.md)
- [Deferred repair](decisions/deferred-repair.md)
- [What a successor does about a silent member](decisions/silent-members.md)
- [Spare copies](decisions/spare-copies.md)
- [Bulk transfer over lossy home links](decisions/bulk-transfer.md)
- [The small-record join wave with 32 rings](decisions/small-record-wave.md)
- [Small audits, and the burst at a take-over](decisions/small-audits.md)
- [The join wave on home links and hard-disk operation rates](decisions/home-links.md)

## Membership

- [Membership](decisions/membership.md)
- [Gossip with 32 rings](decisions/gossip.md)
- [Exchanges and gossip in proportion to the change](decisions/table-exchanges.md)
- [A table of 40,000 members](decisions/member-table.md)
- [The member table as an immutable base with an overlay](decisions/member-base.md)
- [What a node among 40,000 needs above its base](decisions/above-the-base.md)
- [Founders named by a signed hash](decisions/founders-base.md)
- [An independent test of the member table's bases](decisions/member-table-tests.md)
- [A log in place of rewrites of the member table](decisions/member-log.md)
- [Activating beside a silent member](decisions/silent-subjects.md)
- [The member table of an old network](decisions/old-member-table.md)
- [Retiring old departures](decisions/retirement.md)
- [Leases while half of a network is unreachable](decisions/lease-quorum.md)
- [An eviction needs witnesses](decisions/eviction-witnesses.md)
- [Recovering the authority's ledger](decisions/authority-recovery.md)
- [Recovering a network from the authority's ledger](decisions/network-recovery.md)

## Voting, and wrong "not found" answers

- [Voting rules per cell](decisions/voting-rules.md)
- [Evictions that no ledger remembers](decisions/forgotten-evictions.md)
- [Range checkpoints](decisions/range-checkpoints.md)
- [Checkpoints replace the history](decisions/checkpoints-replace-history.md)
- [Clean stops](decisions/clean-stops.md)
- [Rejected: membership as one ordered log](decisions/ordered-membership-log.md)
- [The exact rules of leases, evictions and confirmations, and why they suffice](decisions/eviction-argument.md)
- [A leave or eviction that a power loss undoes](decisions/durable-exits.md)
- [Which faulty holders can have been one write quorum](decisions/faulty-holders.md)
- [A partition during a take-over](decisions/take-over-cut.md)
- [The list of absent holders is saved](decisions/absent-holders.md)
- [A revocation does not declare a disk lost](decisions/pending-revocations.md)
- [A wrong "not found" after joins during a partition](decisions/join-confirmation.md)
- [A comparison before the confirmation of a take-over](decisions/unconfirmed-comparison.md)
- [Recognizing a restored snapshot](decisions/progress-mark.md)
- [Four or more lost disks at one key](decisions/lost-disks.md)
- [Losses that a restart reported falsely](decisions/false-losses.md)
- [When the possible-loss alarm is raised](decisions/loss-alarm.md)

## Storage

- [Segment format, index and recovery](decisions/storage-format.md)
- [Segment layout: key order freed by range, against arrival order with compaction](decisions/storage-layout.md)
- [Sequential reads for records of every size](decisions/sequential-layout.md)
- [Space and failures during a sort](decisions/sort-accounting.md)
- [Sorts during a return](decisions/sorts-during-returns.md)
- [The kernel's readahead](decisions/readahead.md)
- [Long direct reads, shared among challenges](decisions/direct-reads.md)
- [Where the time of a return goes](decisions/return-timeline.md)
- [Audits that start, travel and commit together](decisions/grouped-audits.md)
- [Why join waves were slow at random](decisions/wave-timeline.md)
- [What the device does in a join wave, and how fast it can](decisions/wave-roofline.md)
- [Who reads what in a join](decisions/join-reads.md)
- [Compaction during a join, without holes](decisions/join-without-holes.md)
- [The disk's part in a join wave](decisions/disk-operations.md)
- [Freeing space on real filesystems, whatever has run out](decisions/filesystems.md)
- [Checking what a vote assumes about the disk](decisions/disk-checks.md)

## Requests and transport

- [Transport](decisions/transport.md)
- [Write path: fan-out or forwarding](decisions/write-path.md)
- [Large records on home links](decisions/large-records.md)
- [Large records when every uplink is full](decisions/saturated-uplinks.md)
- [One flow controller for reads and uploads](decisions/flow-control.md)
- [Circuits for all neighbors of a relayed node](decisions/relay-circuits.md)
- [Large reads among 80 machines](decisions/read-connections.md)
- [Parallel connections for reads and uploads](decisions/parallel-connections.md)
- [Requests during a join wave](decisions/hand-off-yield.md)
- [Bounding the allocation of a message](decisions/message-allocation.md)
- [Connections with a wrong wall clock](decisions/wall-clock.md)

## Scheduling and CPU

- [Process-wide costs of a membership event](decisions/process-costs.md)
- [The tail of reads in a large network](decisions/read-tail.md)
- [A sort yields to proofs of any size](decisions/sort-beside-small-proofs.md)
- [A fixed against an adaptive rate for background work](decisions/background-rate.md)
- [Background jobs wait for a short run queue](decisions/run-queue-limit.md)
- [Hand-off gets no priority over audits](decisions/hand-off-priority.md)
- [Less work in a join wave](decisions/join-wave-cpu.md)
- [Thread wake-ups per foreground request](decisions/wake-ups.md)
- [Back to the plain Go runtime](decisions/plain-runtime.md)
- [The CPU cost of small reads and uploads](decisions/request-cost.md)
- [Garbage collector settings](decisions/daemon-memory.md)

## Large networks

- [Idle cost: partial heartbeat rounds and slower timers](decisions/idle-heartbeats.md)
- [Idle cost: connections and the scrub](decisions/idle-memory.md)
- [Idle cost: skipped comparisons and rounds of 6](decisions/idle-events.md)
- [The collapse at 1,000 nodes](decisions/overload-collapse.md)
- [Churn without enough CPU](decisions/congestion.md)
- [An overload that sustained itself](decisions/wide-overload.md)
- [One scheduler for background work](decisions/one-scheduler.md)
- [10,000 nodes start, but the loss of a tenth overloads them](decisions/first-10000.md)
- [Clients' requests kept an overload alive](decisions/load-shedding.md)
- [The full length of the churn benchmark](decisions/full-length-churn.md)
- [Fewer calls under churn](decisions/churn-calls.md)
- [Read latency under churn](decisions/churn-read-latency.md)
- [Uploads that fail under churn](decisions/failed-uploads.md)
- [Runs of the churn benchmark before the first release](decisions/churn-runs.md)
- [15,000 uploads a second on 1,000 nodes](decisions/peak.md)
- [Finding lost hints without asking every neighbour](decisions/periodic-check.md)
- [1,000 nodes with 370 neighbours each](decisions/many-neighbors.md)
- [Where an upload's CPU time goes among many nodes](decisions/upload-cost.md)
- [Requests without a connection](decisions/cold-connections.md), and [the commands for `peak`](decisions/peak-preparation.md)
- [The capacity model, and the 30-minute promise on hard disks](decisions/capacity.md)
- [Rings and deferred repair in the capacity model](decisions/model-rings.md)
- [Making the capacity model follow the daemon](decisions/model-fidelity.md)
- [Which surplus is late under churn](decisions/late-surplus.md)
- [Churn among 200 emulated home machines](decisions/emulated-churn.md)

## Commands and operation

- [Gateway, client and the archivist's commands](decisions/gateway.md)
- [Depositors' receipts](decisions/receipts.md)
- [A public gateway, and the deposit page](decisions/public-gateway.md)
- [What the archive commands may leave out, rename or call saved](decisions/archive-commands.md)
- [Editing stored trees](decisions/tree-edits.md)
- [The survey's verdict in a large network, its capacity (K168), and health after an isolation (K174)](decisions/survey-thresholds.md)
- [One retry queue for the commands and the Go client (K176)](decisions/retry-queue.md)
- [One retry queue for the deposit page, and its bugs K165, K170 and K175](decisions/deposit-page-queue.md)
- [Deposits of many small files, and CAR files](decisions/deposit-batches.md)
- [One health verdict, and the status of the whole archive](decisions/health.md)
- [Devnet: ports, process identity and partitions](decisions/devnet.md)

## Benchmarks

- [What the bug fixes cost: 23a98cf3 against aa26e3ce](decisions/costs-of-the-bug-fixes.md)
- [What the fixes after c80ea2a7 cost](decisions/costs-after-c80ea2a7.md)
- [The speed work against aa26e3ce, on one machine](decisions/speed-benchmarks.md)
- [The baseline](decisions/baseline.md)
- [Where the time goes: the main job on 1,000 nodes and 100 machines](decisions/full-size-baseline.md), and [after the work on speed](decisions/full-size-speed.md)
- [Where the time goes on 1,000, 4,000 and 10,000 nodes, at 216cdb68](decisions/large-network-baseline.md), and [the tools for such networks](decisions/large-network-tools.md)
- [Results of the first release](decisions/first-release-results.md)
- [Measuring returns and joins of full-size records](decisions/full-size-runs.md)
- [Pruning, uploads and reads against the first release](decisions/release-comparison.md)
- [The load generator and the benchmark harness](decisions/load-generator.md)

## Tests and checks

- [Simulator](decisions/simulator.md)
- [The CPU cost of a simulator seed](decisions/simulator-speed.md)
- [100,000 seeds on each ring count](decisions/seed-campaigns.md)
- [Two checks that blamed a node for a fault](decisions/unavoidable-results.md)
- [Fresh seeds between two large campaigns](decisions/background-seeds.md)
- [A page cache and failing devices in the simulator](decisions/simulated-devices.md)
- [A direct test and a mutation for each guard](decisions/guard-tests.md)
- [Fault tests on real processes](decisions/fault-tests.md)
- [Allowances that were added after a failure](decisions/allowances.md)
- [Power loss on real machines](decisions/power-loss.md)
- [Independent checks of the promises before the first release](decisions/promise-checks.md)
- [An independent check of the rewritten safety rules](decisions/independent-check.md)
- [An independent check of the promises at 1c66dc2](decisions/promise-check-1c66dc2.md)
- [An independent check of the promises, from e6934d51 to d488d860](decisions/promise-check.md)
- [The manual, the installation and users' files, checked as a user](decisions/final-check-user.md)
- [The first pass of the final check](decisions/final-check-first-pass.md)
- [The final check](decisions/final-check.md)
- [The final check of the bug fixes](decisions/final-check-bug-fixes.md)
- [An independent check of checkpoints, revocation, recovery and store format 4](decisions/safety-rule-check.md)
- [A search for regressions since 216cdb68](decisions/regression-check.md)
- [Whether changed fault tests stayed as strict](decisions/changed-tests.md)
- [How the unlisted defects of aa26e3ce ended](decisions/open-items.md)
- [Where the time of CI goes](decisions/ci-time.md)
- [Reviews of changed code, and the tests that cover it](decisions/code-reviews.md)
- [Splitting the large services by job](decisions/service-split.md)
- [Splitting the store into packages](decisions/store-split.md)
- [Replication as packages, and the code for older nodes](decisions/replication-packages.md)
- [One tally for "saved"](decisions/receipt-tally.md)
- [Using the product from its docs alone](decisions/usage-checks.md)

## Bugs

One entry for each bug. A number such as K12 identifies a bug that was known at a release.

- [K1: a founder's new address outranked its eviction](bugs/k1-founder-address-outranks-eviction.md)
- [K2: a new address from a backup outranked a leave](bugs/k2-backup-address-outranks-leave.md)
- [K3: founders with damaged tables started a network of their own](bugs/k3-damaged-tables-start-a-network.md)
- [K4: founders with replaced disks started a network of their own](bugs/k4-emptied-founders-start-a-network.md)
- [K5: an old table brought departed members back](bugs/k5-old-table-revives-members.md)
- [Retirement during a partition lets one side evict lease holders](bugs/retirement-forgets-replaced-members.md)
- [A truncated list of evictions could hide a holder](bugs/truncated-evictions.md)
- [K6: an evicted holder was forgotten](bugs/k6-forgotten-evicted-holder.md)
- [K7: an evicted member did not find the network](bugs/k7-returner-cannot-find-network.md)
- [K8: records saved by the revoked side of a partition were lost](bugs/k8-revoked-side-loses-writes.md)
- [K9: one revocation let the other side of a partition evict lease holders](bugs/k9-revocation-splits-network.md)
- [K10: full members counted as copies of records that they had refused](bugs/k10-full-members-as-copies.md)
- [K11: one key with two positions gave two receipts](bugs/k11-one-key-two-positions.md)
- [K12: proofs came from the page cache](bugs/k12-proofs-from-page-cache.md)
- [K13: a leaver departed with an unreadable last copy](bugs/k13-leaver-with-unreadable-data.md)
- [K14: damage in a segment's last 10 s passed as a torn write](bugs/k14-torn-tail-hides-loss.md)
- [K15: rclone exited 0 with files missing](bugs/k15-rclone-omits-files.md)
- [K16: `export "CID/name "` returned the sibling `name`](bugs/k16-trailing-space.md)
- [K17: `check` reported healthy records as `low 0/7` during a join or leave](bugs/k17-check-during-a-change-of-view.md)
- [K18: a partial copy of a leaver's log passed as complete](bugs/k18-partial-log-handover.md)
- [K19: the allocation test of `Decode` failed now and then](bugs/k19-allocation-test.md)
- [K20: a network behind forwarded ports did not recover from a restart](bugs/k20-forwarded-ports-restart.md)
- [K21: large reads made a relay drop healthy members](bugs/k21-relay-windows.md)
- [K22: one paused relay failed writes on nodes that had a second one](bugs/k22-paused-relay.md)
- [K23: a node whose interface came up late was never reachable](bugs/k23-late-interface.md)
- [K24: the last public member never relayed again after a restart](bugs/k24-last-relay-restart.md)
- [K25: pairs stayed disconnected for up to 50 s after an outage](bugs/k25-dials-from-the-listening-port.md)
- [K26: small reads collapsed on a full downlink](bugs/k26-small-read-collapse.md)
- [K27: a default `put` of small files collapsed on a home uplink](bugs/k27-small-upload-collapse.md)
- [K28, the transport's part: expired requests were still handled](bugs/k28-expired-requests.md)
- [K28: an overload sustained itself (partly fixed)](bugs/k28-overload-sustains-itself.md)
- [K29: one full and one distant member blocked pruning](bugs/k29-distant-member-blocks-pruning.md)
- [K30: one unreachable peer made pruning wait for a deferred repair](bugs/k30-deferred-member-gets-no-push.md)
- [K31: a repair went on after the node had lost the cell](bugs/k31-repair-outlives-cell.md)
- [K32: a full member that was evicted once stayed joining](bugs/k32-full-returner-stays-joining.md)
- [K33: a node with a failed disk returned after each eviction](bugs/k33-failed-disk-returns.md)
- [K34: a member that could not be dialed kept newcomers joining](bugs/k34-undialable-member-blocks-joins.md)
- [K35: the founders' stable addresses were never dialed again](bugs/k35-founder-addresses-forgotten.md)
- [K36: without NAT traversal, a new IP address was never published](bugs/k36-changed-interface-address.md)
- [K37: a revocation left a ring under 7, and 2 survivors never recovered](bugs/k37-revocation-below-group-size.md)
- [K38: two concurrent evictions split the votes for good](bugs/k38-split-eviction-votes.md)
- [K39: a restarted successor refused receipts for the rest of its deferral](bugs/k39-suspended-cell-writes.md)
- [K40: an eviction cancelled an accepted leave](bugs/k40-eviction-undoes-leave.md)
- [K41: a stop at the end of a leave made the node rejoin](bugs/k41-stop-undoes-finished-leave.md)
- [K42: a damaged copy blocked a leave, or the pruning of a full node](bugs/k42-damaged-copy-blocks-pruning.md)
- [K43: a node with a dead disk downloaded its records without end](bugs/k43-failed-disk-download-loop.md)
- [K44: a node with a failed disk logged deletions that it did not perform](bugs/k44-failed-disk-logs-deletions.md)
- [K45: a full member fetched the key lists of its range without end](bugs/k45-full-member-lists-keys.md)
- [K46: a repair under an upload limit transferred 3.5 times its size](bugs/k46-repeats-under-upload-limit.md)
- [K47: one segment that did not open stopped the start](bugs/k47-segment-that-does-not-open.md)
- [K48: a flipped bit on btrfs disabled a node, or gave a lasting loss](bugs/k48-read-errors-on-btrfs.md)
- [K49: one slow holder made large reads take 1 to 4 s](bugs/k49-slow-holder.md)
- [K50: a gateway kept the rate of a link that had become slower](bugs/k50-stale-link-rate.md)
- [K51: reads stalled for 3.7 s after a packet outage had ended](bugs/k51-retransmission-backoff.md)
- [K52: memory grew without bound behind a slow disk](bugs/k52-slow-disk-memory.md)
- [K53: requests without a token took gigabytes](bugs/k53-decoded-memory.md)
- [K54: a node died when the reader of its log exited](bugs/k54-closed-log-pipe.md)
- [K55: anyone could add a forged eviction to a departed member's record](bugs/k55-forged-eviction.md)
- [K56: stalled small downloads blocked reads, and steady ones were closed](bugs/k56-stalled-downloads.md)
- [K57: `check` called healthy records `unknown` on a home downlink](bugs/k57-check-on-a-slow-downlink.md)
- [K58: another client's reads cut a running download off](bugs/k58-download-cut-short.md)
- [K59: interrupted commands left truncated files under their final names](bugs/k59-truncated-output.md)
- [K60: the audit accused a node that left, rejoined and was evicted](bugs/k60-outdated-kept-copy.md)
- [K61: `fetch --all` missed a lost log, and reported an intact one](bugs/k61-missing-deletions.md)
- [K62: one damaged kept copy failed a leaver's log](bugs/k62-damaged-kept-copy.md)
- [K63: a 412 was cacheable for a year, and a 416 was not JSON](bugs/k63-cached-errors.md)
- [K64: `export` printed a stored name's escape sequences](bugs/k64-escape-sequences.md)
- [K65: on XFS the directory exceeded its capacity](bugs/k65-xfs-exceeds-capacity.md)
- [K66: a damaged tombstone reported lost records](bugs/k66-damaged-tombstone.md)
- [K67: false rates, false live copies and too few blocked cells in the status](bugs/k67-false-rate-and-live-copies.md)
- [K67: false statements of `status`, `leave` and the dashboard](bugs/k67-operator-commands.md)
- [K68: a benchmark reported a record with no live copy](bugs/k68-no-live-copy.md)
- [K69: one lying successor caused a 404 for a saved record](bugs/k69-lying-successor.md)
- [K70: any 3 members could make a node believe any eviction](bugs/k70-three-members-forge-evictions.md)
- [K71: leases lapsed on a saturated link](bugs/k71-heartbeats-on-a-full-link.md)
- [K72: churn on 1,000 nodes, and on few cores (open)](bugs/k72-wide-churn.md)
- [K73: late pruning and late convergence](bugs/k73-late-pruning.md)
- [K74: missing keys get 503 until a revocation](bugs/k74-undecided-cells.md)
- [A complete sample kept a comparison in a busy loop](bugs/complete-sample-spins-a-comparison.md)
- [K75: exemptions of the simulator were wider than their arguments](bugs/k75-exemptions.md)
- [K76, the transport's part: one host could use up a node's sockets and buffers](bugs/k76-outsiders-and-limits.md)
- [K76: behind a proxy without a token, anyone could write](bugs/k76-proxy-without-token.md)
- [K77: three unexplained results](bugs/k77-unexplained-results.md)
- [K78: missed throughput targets (open)](bugs/k78-throughput.md)
- [K79: the documents contradicted each other in 13 places](bugs/k79-contradictions.md)
- [K80, K81, K89, K92: the node assumed what its filesystem could do](bugs/k80-filesystem-capabilities.md)
- [K82: a node was "Healthy" while every upload failed](bugs/k82-healthy-while-uploads-fail.md)
- [K83: `curl -F` stored the MIME envelope](bugs/k83-multipart-upload.md)
- [K84: a bag passed with a file that was never archived](bugs/k84-incomplete-bag.md)
- [K85: `check` passed a file that `restore` could not find](bugs/k85-check-passed-what-restore-lacked.md)
- [K88: blocked surplus had a rate, and a join counted as blocked](bugs/k88-rate-while-blocked.md)
- [K90: slow readers of the member table took 1.2 GiB](bugs/k90-member-table-memory.md)
- [K91: the member table was cut after 3 minutes despite progress](bugs/k91-large-response-cut.md)
- [K93: SIGHUP stopped a node for good](bugs/k93-sighup-stopped-a-node.md)
- [K94: addresses that nobody can dial were accepted](bugs/k94-undialable-addresses.md)
- [K95: a reverse proxy broke redirects, and hid failures](bugs/k95-reverse-proxy.md)
- [K96: uploads exhausted a limit of 256 descriptors](bugs/k96-descriptor-limit.md)
- [K97: four responses differed from their specifications](bugs/k97-header-mismatches.md)
- [K28: the first burst of comparisons, and full rounds of heartbeats](bugs/k28-first-burst.md)
- [Abandoned reservations filled every relay](bugs/abandoned-reservations.md)
- [A hand-over spent its allowance on records that the network had](bugs/allowance-spent-on-redundant-records.md)
- [An audit directory from 42cce5c failed permanently](bugs/audit-directory-without-markers.md)
- [`fetch --all` exited 0 without asking an evicted newcomer](bugs/audit-omits-an-evicted-newcomer.md)
- [`fetch --all` skipped its lease check on a leaving gateway](bugs/audit-through-a-leaving-gateway.md)
- [`fetch --all` exited 0 through a gateway with an outdated table](bugs/audit-through-a-starting-gateway.md)
- [An older `store/` passed the generation check after a disk replacement or an upgrade](bugs/backup-of-a-replaced-store.md)
- [Parts of the ballast stayed missing after a full disk](bugs/ballast-not-restored-after-a-race.md)
- [A log that nobody read could stop a node](bugs/blocked-log.md)
- [`check` said `low` for a record with 7 copies, long after an outage](bugs/check-after-outage.md)
- [`check` called records with 7 copies `low` during a latency spike](bugs/check-counts-stalled-holders-as-missing-copies.md)
- [`check` called records with 7 copies `low` on a slow link](bugs/check-counts-timeouts-as-missing-copies.md)
- [`check` called healthy records `unknown` beside undecidable keys](bugs/check-starved-by-undecidable-keys.md)
- [A circuit stalled behind other traffic in a router](bugs/circuit-behind-a-router-queue.md)
- [The Go client waited for ever on a stalled stream](bugs/client-stream-timeout.md)
- [The client's timeout ended downloads that were making progress](bugs/client-timeout-ends-slow-downloads.md)
- [A listener stayed closed after a failed accept](bugs/closed-listener.md)
- [A compaction drops the key lists that it cannot read](bugs/compaction-drops-key-lists.md)
- [A restart during a leave made most members step back at once](bugs/concurrent-steps-back.md)
- [404 after a holder with a damaged copy had vouched for evicted ones](bugs/damaged-holder-vouches-for-evictions.md)
- [The deadline of a deferred copy restarted when the successor was evicted](bugs/deferral-deadline-restarts.md)
- [A deferred member never repaired a missed write whose hint was lost](bugs/deferred-cell-misses-writes.md)
- [Admission took disk latency for a full link](bugs/disk-latency-as-a-full-link.md)
- [A displaced member was the fifth faulty holder](bugs/displaced-member-counts-as-faulty.md)
- [A dual-stack member never learned its router's new IPv4 address](bugs/dual-stack-missed-a-new-ipv4-address.md)
- [An emptied group forgot holders behind the 14 nearest members](bugs/emptied-group-forgets-distant-holders.md)
- [A killed emulator blocked every `sync` on its machine](bugs/emulator-deadlock.md)
- [`Range: bytes=-0` got an invalid 206](bugs/empty-suffix-range.md)
- [The audit passed although an evicted member could not read its log](bugs/evicted-failed-disk-audit.md)
- [An export could not finish on a slow downlink](bugs/export-fails-on-a-slow-downlink.md)
- [A write that waited for hung disks asked no member again](bugs/extended-write-asked-no-member-again.md)
- [A failed large read counted itself as load](bugs/failed-read-counted-itself-as-load.md)
- [Two filtered addresses kept a joiner with an open port joining](bugs/filtered-addresses-block-a-join.md)
- [A finished leave with corrupt copies was shown as a failure](bugs/finished-leave-shown-as-critical.md)
- [Founders with `first-start` answer 404 for the records of stopped members](bugs/first-start-forgets-later-members.md)
- [The steps of the `first-start` recovery undid revocations](bugs/first-start-forgets-revocations.md)
- [After the `first-start` recovery, a member that had rejoined leaves again](bugs/first-start-repeats-a-leave.md)
- [After the loss of every table, `first-start` waits for founders that have left](bugs/first-start-with-departed-founders.md)
- [`admit --position` put a small node on one ring too many](bugs/fixed-position-adds-ring.md)
- [A dishonest member that kept changing its state stopped pruning in its groups](bugs/flapping-member-stops-pruning.md)
- [`fetch` took a forked log of the same size for unchanged](bugs/fork-of-equal-size.md)
- [With 4 members of a group catching up, none stepped back](bugs/four-members-never-step-back.md)
- [The alarm "too full" outlasted the lack of space](bugs/full-alarm-after-a-split-cell.md)
- [A full member stayed joining after its leave was canceled](bugs/full-canceled-leaver-stays-joining.md)
- [A full member's list of former holders grew until its summaries were rejected](bugs/full-member-names-too-many-holders.md)
- [A full member caused a false possible-loss alarm](bugs/full-member-reports-old-entrants.md)
- [Full newcomers forgot the holders that they had displaced](bugs/full-newcomers-forget-holders.md)
- [A gateway waited for its own hung disk](bugs/gateway-with-hung-disk.md)
- [A backup from before a rollback passed the generation check](bugs/generation-reused-after-a-rollback.md)
- [Newcomers ended the effect of pending revocations](bugs/growth-outlasts-pending-revocations.md)
- [A revoked node cleared its alarm beside a lost or restored store file](bugs/hand-over-ignores-lost-and-restored-files.md)
- [A revoked node's alarm cleared while it had unreadable data](bugs/hand-over-with-unreadable-data.md)
- [A hole punch at a forwarded port blocked all direct dials to that member](bugs/hole-punch-at-a-forwarded-port.md)
- [Home nodes stayed on their relays after one failed hole punch](bugs/hole-punch-not-repeated.md)
- [Punched holes counted as copies](bugs/holes-counted-as-copies.md)
- [Homes keep relays that accept no new connections](bugs/homes-keep-undialable-relays.md)
- [K104: a home returned to two undialable relays every 31 s](bugs/reservations-in-lockstep.md)
- [Hung disks in one group refused uploads to all groups](bugs/hung-disks-block-other-groups.md)
- [Hung disks in one group made a gateway refuse uploads to others](bugs/hung-group-refuses-other-uploads.md)
- [An incomplete copy of a segment became a tombstone](bugs/incomplete-copy-tombstoned.md)
- [A second interruption after an unresolved eviction stopped writes until the repair ended](bugs/interrupted-repair-stops-writes.md)
- [A home with an IPv6 relay had no priority for a slot with IPv4](bugs/ipv6-relay-forfeits-priority.md)
- [A holder that is cut off from the others fails large uploads on a slow uplink](bugs/isolated-holder-fails-large-uploads.md)
- [A joiner stayed blocked among members without NAT traversal](bugs/joiner-among-founders-without-nat-traversal.md)
- [Joiners could not measure a group of 3 with 2 lost members](bugs/joiners-cannot-measure-a-short-group.md)
- [A joiner completed the absent quorum of 4 evicted lease holders](bugs/joiner-on-a-stale-side.md)
- [A copy from an earlier leave hid that a node had archived an unfetched file](bugs/kept-copy-hides-an-archived-file.md)
- [Kept copies of different logs were taken for one](bugs/kept-copy-identity.md)
- [A kept copy with a zeroed tail passed the audit](bugs/kept-copy-zeroed-tail.md)
- [Large uploads collapsed on slow disks](bugs/large-uploads-repeated-on-slow-disks.md)
- [A large read that was still downloading at its deadline got 503](bugs/late-download-reported-as-outage.md)
- [A leave was accepted on an old disk in state `leaving`](bugs/leave-accepted-on-an-old-leaving-disk.md)
- [A leave on a replaced disk was undone](bugs/leave-from-an-outdated-record.md)
- [A leaver departed with the records of a restored segment](bugs/leave-ignores-restored-segment.md)
- [`leave` took another member's failed disk for the leaver's](bugs/leave-reports-a-failed-disk.md)
- [`leave` exited 1 after a finished leave that kept a corrupt copy](bugs/leave-with-corrupt-copy-fails.md)
- [A leaver with an irreparable copy departed with restored records](bugs/leaver-with-a-kept-segment.md)
- [`fetch --all` passed without any deletion of a leaver](bugs/leaver-with-only-a-marker.md)
- [Leaves just after joins raised `possible_loss` for repaired evictions](bugs/leaves-after-old-evictions.md)
- [Leaves before the newcomers' first comparisons raise `possible_loss`](bugs/leaves-before-first-comparisons.md)
- [One liar hid a record on evicted members after the loss of their successors](bugs/liar-accounts-for-evictions.md)
- [`store list` as root locked out the node's user](bugs/lock-owned-by-root.md)
- [A `possible_loss` alarm named its members twice](bugs/loss-alarm-names-members-twice.md)
- [Lost gaps kept their segments for good](bugs/lost-gaps-keep-space.md)
- [`fetch --all` passed although a leaver's log had vanished](bugs/lost-kept-log.md)
- [A loss of just under a third can need a revocation (open)](bugs/lost-members-stay-active.md)
- [A notary that lacked space removed logs that audits require](bugs/small-notary-removes-recent-logs.md)
- [A notary missed a member that joined and left between two checkpoints](bugs/notary-misses-a-brief-member.md)
- [Lost tables were not recovered after a revocation](bugs/lost-table-never-recounts.md)
- [A keeper replaced a manifest by a smaller one](bugs/manifest-replaced-by-a-smaller-one.md)
- [A restarted successor did not vote in the keys that it already had](bugs/merged-cells.md)
- [A NAT test left a moved router's old address reachable](bugs/nat-test-old-address-reachable.md)
- [Newcomers evicted lease holders behind a partition](bugs/newcomers-evict-lease-holders.md)
- [A cascade of evictions overtook the leases behind a partition](bugs/evictions-overtake-leases.md)
- [Concurrent evictions left a ring with 6 active members](bugs/concurrent-evictions-leave-a-short-ring.md)
- [An idle store kept an obsolete tombstone log](bugs/obsolete-stamps-stay-unreclaimed.md)
- [One member kept an old address confirmed](bugs/old-address-confirmed-by-one-member.md)
- [Old evictions raised a false loss alarm after replacements and joins](bugs/old-evictions-raise-a-false-alarm.md)
- [An older `store/` beside a newer `membership/` dismissed an evicted holder](bugs/older-store-beside-a-newer-ledger.md)
- [A home with only an IPv6 relay raised no alarm](bugs/only-an-ipv6-relay-raised-no-alarm.md)
- [Home nodes chose two relays without IPv4](bugs/only-ipv6-relays.md)
- [A transient open error kept the last block of a pruned record](bugs/open-error-kept-a-dead-block.md)
- [An outage during `fetch --all` accused an honest node](bugs/outage-accuses-an-honest-node.md)
- [A restart with an updated network file canceled a leave](bugs/outdated-table-cancels-a-leave.md)
- [Open: members can vote in an outdated view](bugs/outdated-view.md)
- [Uploads to overloaded disks got 503, or a late 429](bugs/overloaded-disks-reported-as-unavailable.md)
- [The audit passed although the end of a running member's log was zeroed](bugs/own-log-zeroed-tail.md)
- [A restore failed on a slow downlink with a long round trip](bugs/parallel-connections-on-a-slow-downlink.md)
- [A full disk joined two lines of the access log](bugs/partial-access-log-line.md)
- [A healed partition raises an alarm for a repaired eviction](bugs/partition-after-a-repaired-eviction.md)
- [A killed node forgot its peers' new addresses](bugs/peer-address-lost-in-a-crash.md)
- [A node that was public only by IPv6 raised no alarm](bugs/public-only-by-ipv6-raised-no-alarm.md)
- [`put` stopped at its first 408, 413, 429 or 500](bugs/put-stops-at-first-failure.md)
- [The documented rclone command renamed and merged names with control pictures](bugs/rclone-encodes-names.md)
- [rclone exited 0 with old bytes, or with an index in place of a directory](bugs/rclone-keeps-other-bytes.md)
- [The documented rclone command left out names that differ only in Unicode normalization](bugs/rclone-omits-unicode-duplicates.md)
- [An interrupted rerun of rclone deleted complete local files](bugs/rclone-rerun-deletes-copies.md)
- [A second rerun of rclone overwrote its backups](bugs/rclone-rerun-overwrites-backups.md)
- [rclone exited 0 with files missing behind a tunnel](bugs/rclone-omits-files-behind-a-tunnel.md)
- [The documented rclone command exited 0 with empty files](bugs/rclone-writes-empty-files.md)
- [A read did not ask the former holders behind the nearby members](bugs/read-misses-distant-holders.md)
- [Reads without a part got 503 on a full downlink](bugs/reads-without-parts-reported-as-unavailable.md)
- [The redirect for an unclean path escaped it twice](bugs/redirect-escapes-path-twice.md)
- [A leaver's large log made its neighbours report that they were full](bugs/refused-log-reported-as-full.md)
- [Revocations that `revoke` had withheld and refused spread with the next newcomer](bugs/refused-revocation-spreads.md)
- [Refused uploads were replicated into the space for repairs](bugs/refused-uploads-use-repair-space.md)
- [One failed write stopped a registrar until its restart](bugs/registrar-after-a-failed-write.md)
- [The audit accused a rejoined member that had archived its oldest log file](bugs/rejoiner-archives-log.md)
- [Reads over full links took the leases of relayed nodes](bugs/relayed-leases.md)
- [A restart during a slow repair stops some writes for a minute on 32 rings](bugs/repair-delays-catch-up-on-many-rings.md)
- [A repair under a low upload limit sends several times its size](bugs/repair-repeats-under-a-low-upload-limit.md)
- [Restarts around a later eviction raise an alarm for a repaired one](bugs/restart-drops-the-history-of-a-repaired-eviction.md)
- [A restart of all members during a restore raised `possible_loss` for an old eviction](bugs/restart-during-a-restore.md)
- [A restart with empty stores raises an alarm for a repaired eviction](bugs/restart-of-empty-stores.md)
- [A restore of large records collapsed on a slow downlink](bugs/restore-collapses-on-a-slow-downlink.md)
- [`restore` gave up on files before its first read had finished](bugs/restore-gives-up-before-first-reply.md)
- [A late restore of `prune-log/` made kept logs expire early](bugs/restored-log-expires-kept-logs.md)
- [A full returner stayed joining in a network without a standard capacity](bugs/returner-with-an-oversized-share.md)
- [Open: members that missed a recovery restart the earlier generation](bugs/earlier-generation-restarts.md)
- [A recovery from an old ledger forgot stopped holders](bugs/recovery-from-an-old-ledger.md)
- [Open: returners whose eviction nobody can verify skip the join](bugs/returners-with-forgotten-signers.md)
- [Revocations and joins just after failures blocked evictions](bugs/revocation-and-joins-block-evictions.md)
- [`revoke` exited 0 when only a revoked member had confirmed it](bugs/revocation-confirmed-by-a-revoked-member.md)
- [A revocation in the network file hid the revoked member's records](bugs/revocation-in-the-network-file.md)
- [`revoke` omitted the earlier revocations of keys that had not joined](bugs/revocation-of-an-unlisted-key-not-sent.md)
- [`revoke` counted joiners that could not become active](bugs/revoke-counts-blocked-joiners.md)
- [`revoke` counted evicted members through a gateway with a replaced disk](bugs/revoke-counts-evicted-members.md)
- [`revoke` replaced working members by joiners whose filesystems were too small](bugs/revoke-counts-joiner-with-small-filesystem.md)
- [`revoke` counted joiners that no peer could connect to](bugs/revoke-counts-unreachable-joiners.md)
- [`revoke` said "nothing was revoked" although an earlier command had written the revocation](bugs/revoke-denies-a-written-revocation.md)
- [`revoke` through the revoked node succeeded and reached nobody](bugs/revoke-succeeds-without-effect.md)
- [`revoke` left 4 members if its gateway had been paused or was restarting](bugs/revoke-through-an-outdated-gateway.md)
- [A revoked key voted under its first certificate](bugs/revoked-key-at-another-position.md)
- [A revoked key could store 1/32 of each member's capacity at every start](bugs/revoked-key-stores-records.md)
- [A revoked node handed over to groups that no longer existed](bugs/revoked-node-has-a-stale-view.md)
- [A revoked node kept its `possible_loss` alarm](bugs/revoked-node-keeps-an-alarm.md)
- [`prune-log fetch` passed the lost log of a revoked node](bugs/revoked-node-lost-log.md)
- [Partly open: a revoked side is not notified if both sides have new addresses](bugs/revoked-side-has-new-addresses.md)
- [A revoked side never learned of its revocation](bugs/revoked-side-is-never-told.md)
- [The status showed `revoked` without the hand-over alarm](bugs/revoked-state-precedes-the-alarm.md)
- [Second reservations left other homes without a relay](bugs/second-reservations-starve-homes.md)
- [`verify_prune_log.py --gateway ""` skipped the digests](bugs/second-verifier-empty-gateway.md)
- [The Python verifier called a log invalid after one gateway error](bugs/second-verifier-retries.md)
- [The second verifier called a log invalid under a wrong URL](bugs/second-verifier-wrong-url.md)
- [A segment that was restored under a running node was unlinked](bugs/segment-restored-while-running.md)
- [`show` dropped the deletions that only the auditor still had](bugs/show-forked-log.md)
- [Uploads that waited for slow disks filled the gateway's budget](bugs/slow-disks-fill-the-upload-budget.md)
- [Large reads got 429 on idle links while disks were slow or hung](bugs/slow-disks-refuse-large-reads.md)
- [A slow relay between members fails large uploads](bugs/slow-relay-fails-large-uploads.md)
- [Four small faults of the clients and their documents](bugs/small-client-errors.md)
- [A newcomer that was far too small entered groups](bugs/small-newcomer-enters-groups.md)
- [A full member skipped a small record that followed many large ones](bugs/small-record-after-large-ones.md)
- [A full member skipped small records that would fit](bugs/small-records-skipped.md)
- [Small uploads overload a slow relay](bugs/small-uploads-overload-a-slow-relay.md)
- [A measured congestion outlasted its cause](bugs/stale-congestion.md)
- [An overload that starved the disk sustained itself](bugs/starved-disk-ends-leases.md)
- [A leave or an eviction can race with a step back](bugs/step-back-races-with-departures.md)
- [Restored members kept stepping back after the quorum was restored](bugs/steps-back-after-the-quorum.md)
- [A member could publish its certificate without the ring prefixes](bugs/stripped-ring-prefixes.md)
- [A newcomer that could never join cost other records their seventh copy](bugs/stuck-newcomer-costs-a-copy.md)
- [Members without IPv4 outvoted a working IPv4 address](bugs/testers-without-ipv4-outvote-an-address.md)
- [A tied eviction dispute was never resolved](bugs/tied-eviction-dispute.md)
- [Too many or too long `peers.advertise` entries made the node's record invalid](bugs/too-many-advertised-addresses.md)
- [Truncated logs that 42cce5c kept for others passed the audit](bugs/truncated-log-without-a-manifest.md)
- [Recovery forgot what a truncated file lacked](bugs/truncated-tail-forgotten.md)
- [A segment that was truncated in a record's trailing zeros counted as put back](bugs/truncated-zeros-count-as-restored.md)
- [A leaver exited although no member had its departure](bugs/unannounced-departure.md)
- [A restored segment without a catalog entry was unlinked](bugs/uncataloged-segment-restored-while-running.md)
- [404 for a saved record after its unfetchable key was forgotten](bugs/unfetchable-key-forgotten.md)
- [The audit ignored a lost log once the gateway no longer listed its leaver](bugs/unlisted-leaver.md)
- [A member with an unmounted disk served an empty log as complete](bugs/unmounted-log-audit.md)
- [Two ways to advertise addresses that some members cannot dial](bugs/unreachable-relays.md)
- [Rule 3 ignored unreadable data on a member that no ledger named](bugs/unreadable-data-of-an-unnamed-holder.md)
- [A leaver dropped unreadable kept logs without an alarm](bugs/unreadable-kept-logs-dropped.md)
- [404 for a saved record whose last copy gave read errors](bugs/unreadable-last-copy.md)
- [One unreadable log file kept the other files from auditors](bugs/unreadable-log-file-handover.md)
- [A damaged copy that could not be replaced counted as a live copy](bugs/unreplaced-copy-counts.md)
- [A member that could not save its table reported that it was ok](bugs/unsaved-member-table-raised-no-alarm.md)
- [A member missed both the join and the revocation of a newcomer](bugs/unseen-revoked-newcomer.md)
- [The upgrade on a full btrfs never started](bugs/upgrade-on-full-btrfs.md)
- [The checker took the time of a decision for that of the removal](bugs/inventory-before-removal.md)
- [A relayed miss crashed the download that followed it](bugs/relayed-miss-crashes-a-download.md)
- [An upgrade from the first release raises an alarm for a recent, repaired eviction](bugs/upgrade-soon-after-an-eviction.md)
- [An upgrade believes the history of a ledger whose store is older](bugs/upgrade-with-older-stores.md)
- [An upgrade raises an alarm for an eviction from before the newcomers' joins](bugs/upgraded-newcomers-lack-a-tombstone.md)
- [Uploads failed for 19 s after `network recover`](bugs/uploads-fail-after-a-recovery.md)
- [`voting` was true on a node that gave no absent vote](bugs/voting-without-support.md)
- [A large write was not retried after a member had needed the whole record](bugs/whole-copy-prevented-a-retry.md)
- [K103, K105: the mutations filled the disk, and any failure counted as a detection](bugs/k103-mutations-fill-the-disk.md)
- [K106: exemptions could hide a false alarm](bugs/k106-exemptions-name-their-holders.md)
- [K107: emptied members completed a cell before they had the snapshot](bugs/k107-emptied-members-outrun-the-snapshot.md)
- [K108: 404 for the records of a distant holder that the group had not listed](bugs/k108-unlisted-distant-holder.md)
- [K109: 404 for a record on an evicted disk behind 14 members](bugs/k109-evicted-holder-behind-newcomers.md)
- [K110: `/v1/check` called a refused upload saved](bugs/k110-check-ignores-write-quorum.md)
- [K111: a range of a file with both data and links had other bytes](bugs/k111-range-of-a-file-with-data-and-links.md)
- [K112: a torn copy of a changing file was saved](bugs/k112-changing-file.md)
- [K113: `import --manifest` destroyed an existing file](bugs/k113-flags-replaced-files.md)
- [K114: `import` exited 0 for blocks that it had not seen saved](bugs/k114-unsaved-blocks-of-an-import.md)
- [K115: the deposit page showed green for what it had not checked](bugs/k115-deposit-page.md)
- [K116: any 5 former members could forge a receipt](bugs/k116-forged-receipts.md)
- [K117: some saved trees got an invalid receipt, or none](bugs/k117-trees-without-a-valid-receipt.md)
- [K118: `check` called healthy records low during a join, and `--cid` took the wrong file](bugs/k118-check-during-a-change-of-group.md)
- [K119: the status believed silent members and space that does not exist](bugs/k119-status-figures.md)
- [K120: repeated uploads crashed a node with a slow disk](bugs/k120-duplicates-exhaust-threads.md)
- [K121: concurrent downloads deadlocked on the read budget](bugs/k121-downloads-deadlock-on-the-read-budget.md)
- [The CAR file of an entity lacked the file's content](bugs/entity-car-omits-content.md)
- [Denylist rules for a directory, or with a query, left files readable](bugs/denylist-directories-and-queries.md)
- [A request for an invitation never ended on a hung disk](bugs/invitation-hangs-on-a-hung-disk.md)
- [Indexes of a sharded directory took 1.4 GiB](bugs/sharded-index-memory.md)
- [K122: decoding a small block took gigabytes](bugs/k122-decoder-memory.md)
- [K122, K123: a gateway's connections, headers and listings had no bound](bugs/k123-unbounded-connections-and-listings.md)
- [K124: a full node deleted records, freed nothing, and lost outcomes](bugs/k124-full-node-frees-nothing.md)
- [K125: one hung disk delayed each confirmation by 14 s](bugs/k125-confirmation-waits-for-a-hung-disk.md)
- [K126: the denylist leaked, and blocked unrelated entries](bugs/k126-denylist-leaks.md)
- [A network on too few cores recovers slowly from many evictions](bugs/slow-recovery-on-scarce-cores.md)
- [An upgraded devnet did not start a node with a full disk](bugs/devnet-upgrade-on-a-full-disk.md)
- [The allowance file, the token list and the prune log hung requests](bugs/remaining-files-hang-requests.md)
- [K125, K127: the gateway's own files failed or hung unnoticed](bugs/k127-gateway-files-and-forwarded-ports.md)
- [K128: valid archives were truncated, refused, or imported but not exportable](bugs/k128-imported-but-not-readable.md)
- [K129: a second export removed the first one's partial file, and one edited file stopped an export](bugs/k129-exports-that-share-a-directory.md)
- [K130 to K134 and K137: open bugs at the limits](bugs/k130-k137-at-the-limits.md)
- [K135: a one-way cut counted as congestion](bugs/k135-one-way-cut-counts-as-congestion.md)
- [K136: the congestion signal vanished above 4,096 peers](bugs/k136-congestion-among-many-peers.md)
- [K137, first half: a paused process reported a failed disk](bugs/k137-pause-counts-as-failed-disk.md)
- [K138: a node without a table named the founders as former holders](bugs/k138-newcomer-names-the-founders.md)
- [K139: a member that had lost the record of its return revived an old loss](bugs/k139-restored-returner-revives-a-loss.md)
- [A clean restart with one member missing raised a lasting loss alarm (partly open)](bugs/clean-restart-raises-a-loss-alarm.md)
- [A rolling restart kept a destroyed member from being evicted (partly open)](bugs/rolling-restart-prevents-an-eviction.md)
- [K140: SIGTERM during heavy uploads was an unclean stop](bugs/k140-stop-under-load-is-unclean.md)
- [Partly open: K141, an undecided cell stopped retirement everywhere](bugs/k141-undecided-cell-stops-retirement.md)
- [K142: a clean restart after pruning read the store again](bugs/k142-restart-after-pruning-rereads.md)
- [K143: an interrupted eviction and a leave gave a ring of 6](bugs/k143-repeated-vote-leaves-six.md)
- [K144: failed uploads got an unmodified node refused for a day](bugs/k144-failed-uploads-and-allowances.md)
- [K145: duplicates used the allowance during a deferred repair](bugs/k145-duplicates-and-allowances.md)
- [K146: the recovery of an old network](bugs/k146-recovery-of-an-old-network.md)
- [K147: a recovery revoked a running member](bugs/k147-unused-certificate.md)
- [K148: one `admit` of a6acd1e corrupted an upgraded ledger](bugs/k148-old-binary-corrupts-the-ledger.md)
- [K149: a restored authority undid an accepted loss, and locked a node out](bugs/k149-restored-authority.md)
- [K150: a registrar that was revoked as stolen still admitted members](bugs/k150-stolen-registrar.md)
- [K151: the documented backup omitted three entries](bugs/k151-incomplete-backup.md)
- [K152: retired members broke the domain rule, and founders had no domain](bugs/k152-retired-members-and-domains.md)
- [K153: a killed `join` could not be repeated, and `revoke` gave wrong advice](bugs/k153-killed-join-and-wrong-advice.md)
- [K154: a removed log passed the audit once the notaries had left](bugs/k154-audit-without-notaries.md)
- [K155: `--strict` passed missing deletions after a clean stop](bugs/k155-stop-reports-no-head.md)
- [K156: a rolling restart of the notaries left deletions unverified](bugs/k156-notary-restarts.md)
- [K157: a retired eviction failed every later `fetch --all`](bugs/k157-retired-eviction.md)
- [K158: audits accused members that changed during them](bugs/k158-honest-members-accused.md)
- [An accepted loss waived later evictions](bugs/accepted-loss-waives-later-evictions.md)
- [Late founders revived an old eviction](bugs/late-members-widen-the-search.md)
- [A crash at the upgrade revives distant evictions (open)](bugs/upgrade-revives-distant-evictions.md)
- [Refused checks without a token used up the rate limit](bugs/anonymous-checks-livelock.md)
- [A batch, or an upload with a receipt, exceeded the request timeout](bugs/batches-exceed-the-request-timeout.md)
- [A node adopted a checkpoint although its table exchange had failed](bugs/checkpoint-after-failed-exchange.md)
- [Copies for paused members escaped the upload budget](bugs/copies-for-paused-members.md)
- [One damaged copy of a failed upload raised a lasting loss alarm](bugs/damaged-failed-upload-raises-an-alarm.md)
- [`network status` counted 5 live copies of records that had none](bugs/emptied-members-count-as-copies.md)
- [An export never finished at 1.5 Mbit/s or less](bugs/export-times-out-at-one-megabit.md)
- [A file got its name although its write had failed](bugs/failed-sync-blamed-other-files.md)
- [Full members with large tables confirmed no join](bugs/full-members-with-large-tables.md)
- [A notary's clock that was briefly ahead froze the audits' member table](bugs/notary-clock-ahead.md)
- [One read error dropped a node's checkpoints](bugs/read-error-drops-checkpoints.md)
- [A recovery listed running revoked members as silent](bugs/recovery-lists-running-revoked-members.md)
- [A restore into its own bag called the bag incomplete](bugs/restore-into-its-own-bag.md)
- [One restored backup failed every later audit](bugs/restored-backup-fails-audits.md)
- [Three faults of `export` and `restore` in shared and resumed directories](bugs/shared-and-resumed-output-files.md)
- [Two slow forwarders delayed uploads by 20 s, and failed them](bugs/slow-forwarders-delay-uploads.md)
- [Open: one slow holder delays a batch read by 3.5 s](bugs/slow-holder-delays-batch-reads.md)
- [`receipt verify --file` accepted a truncated file](bugs/part-of-a-file-matches-a-receipt.md)
- [The commands did not unescape the path of a deposit link](bugs/escaped-deposit-links.md)
- [Two restores on slow links made each other fail](bugs/restores-cut-each-other-off.md)
- [A steady upload through a tunnel timed out after 45 s](bugs/buffered-upload-times-out.md)
- [The deposit page failed on an uplink of 300 kbit/s](bugs/deposit-page-on-a-slow-uplink.md)
- [100 withheld records stopped every restore](bugs/withheld-records-stop-a-restore.md)
- [Anyone could write through a tunnel to a default gateway](bugs/writes-through-a-tunnel.md)
- [After a recovery, the search for holders ended at 64 founders](bugs/recovery-search-radius.md)
- [A table counted as current without the tombstones](bugs/tombstones-given-up.md)
- [Joins after an outage left no source of tombstones](bugs/joins-leave-no-tombstone-source.md)
- [The checker excused two kinds of late eviction](bugs/checker-excuses-late-evictions.md)
- [K130: a lagging node received each member record many times](bugs/k130-repeated-member-records.md)
- [K130 and K134: the summaries, steps and waits of a wave of arrivals](bugs/k130-summaries-in-a-wave.md)
- [K131: background work does not yield the processor](bugs/k131-background-work-keeps-the-processor.md)
- [K131: the dials of a starting node do not yield](bugs/k131-dials-of-a-starting-node.md)
- [K132: reads got 429 on an idle link](bugs/k132-scheduling-delay-refuses-reads.md)
- [K133: most audits counted as failed](bugs/k133-failed-audits.md)
- [K134: activations, steps and evictions beside paused members](bugs/k134-activations-and-evictions.md)
- [K136: a slow disk read for requests that had expired](bugs/k136-expired-requests-reach-the-disk.md)
- [K137: a blocked cell failed `/readyz`, and an alarm advised to write off a slow member](bugs/k137-blocked-cell-and-early-advice.md)
- [Tests and benchmarks left their nodes' files in /dev/shm](bugs/boot-markers-left-behind.md)
- [A pruner's crash left its last deletions unverified](bugs/crashed-pruner-leaves-groups-unverified.md)
- [`TestFreedSpaceReturnsToFilesystem` failed now and then on btrfs](bugs/flaky-freed-space-on-btrfs.md)
- [An invited node's network file trusted revoked notaries](bugs/invited-node-lacks-revocations.md)
- [A loss behind a crashed group raises an alarm (open)](bugs/loss-behind-a-crashed-group.md)
- [Cut-off members miss their evictions after a restore of the others (a limit for recent backups)](bugs/cut-off-members-miss-their-evictions.md)
- [Outdated tables hide an evicted holder from an emptied group (open)](bugs/outdated-tables-hide-an-evicted-holder.md)
- [Under 80% of a reachable half can vote (open)](bugs/half-has-too-few-voters.md)
- [Restored founders hid an evicted successor](bugs/restored-founders-hide-a-successor.md)
- [A kept answer hid the last copy of a record](bugs/kept-answers-hide-a-copy.md)
- [Slow downloads of files with large chunks were cut off](bugs/large-chunks-outgrow-their-admission.md)
- [A fork's head replaced a head that the notary had accepted](bugs/pending-head-replaced.md)
- [A restored authority could undo the voiding of a registrar's certificates](bugs/plain-revocation-undoes-a-voiding.md)
- [Peer connections took every descriptor under a low limit](bugs/peers-exhaust-descriptors.md)
- [A second chain after a leave fails every audit](bugs/second-chain-after-a-leave.md)
- [The scrub repaired a record that a test had altered](bugs/scrub-repairs-a-tampered-record.md)
- [A node gave receipts for a copied store that was not on its disk yet](bugs/copied-segments-are-not-synced.md)
- [Pruning collapsed beside busy loops](bugs/pruning-beside-busy-loops.md)
- [A read waited behind dials to silent peers](bugs/reads-wait-for-hung-dials.md)
- [A recovery ended the notarization of old receipts](bugs/recovery-ends-notarization.md)
- [After two snapshots, a recovery did not see running members](bugs/recovery-misses-members-after-snapshots.md)
- [`--gateway` did not complete a restored authority's statements](bugs/restored-authority-lacks-statements.md)
- [An unused second certificate kept a recovered network at 503](bugs/unused-certificate-blocks-a-recovery.md)
- [Two ways in which `revoke --admitted-by` did more than was meant](bugs/admitted-by-revokes-too-much.md)
- [A registrar gave late starters the same gaps](bugs/registrar-forgets-late-starters.md)
- [Small reads widened the read window](bugs/small-reads-widen-the-read-window.md)
- [A starting node closed its connections to its neighbours](bugs/starting-node-evicts-neighbors.md)
- [Anonymous visitors got every volunteer's address](bugs/k167-addresses-of-volunteers.md)
- [K159: a deposit published private keys and tokens](bugs/k159-deposits-publish-secrets.md)
- [K160: an empty list widened a revocation](bugs/k160-empty-lists.md)
- [K163: a power loss removed the name of an output](bugs/k163-unsynced-output-names.md)
- [K164: an export to exFAT stopped at a link, and merged directories](bugs/k164-export-to-exfat.md)
- [K172: commands refused the gateway's own URLs](bugs/k172-tree-urls.md)
- [K169: `verify` accused a paused member](bugs/k169-unfetched-member-accused.md)
- [K161: `import` trusted timestamps that do not show every write](bugs/k161-writes-without-timestamps.md)
- [K162: three ways in which a denylist silently withheld too little](bugs/k162-denylist-without-effect.md)
- [K173: repairs of damaged copies left no trace, and blocked cells had no cause](bugs/k173-damage-without-a-trace.md)
- [K171: a node with a read-only access log started as healthy](bugs/k171-read-only-access-log.md)
- [K166: a clean restart counted as a crash](bugs/k166-clean-restart-counts-as-crash.md)
- [Two scripts that depended on their seeds](bugs/two-scripts-depend-on-their-seeds.md)
