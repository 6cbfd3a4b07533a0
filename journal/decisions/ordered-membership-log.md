# Rejected: membership as one ordered log

Cassandra (CEP-21) and Ceph order membership in a log, and the first plan after a6acd1e did the same. A model check, and a review by a model that wrote none of the code, ended that plan. [Range checkpoints](range-checkpoints.md) and [clean stops](clean-stops.md) were built instead.

- **The draft was wrong.** The model gave 9 counterexamples. The corrected rules below passed 4 million random walks at 7/5/3/6, and exhaustive searches of up to 47 million states with smaller quorums and at most one membership change.
  Each of 25 guards is needed. 100,000 walks missed 8 of those cases, which only written traces found: **random seeds are weak evidence for rules of this kind.**
- **It gains little.** By argument it removes 5 of the first 25 known issues of a6acd1e, and narrows 8.
- **It costs much.** Disks that roll back and members that lie rule out Raft, so it needs a Byzantine agreement. Three council members could then affect every range, and a fork never merges.
  A council outage stops all pruning, and an even split leaves neither side a quorum 28% of the time. Cut-off members would acknowledge writes indefinitely.
- **It misses the bottleneck.** The measured collapse is made of audit polls and comparisons, not of eviction votes.
- **It stalls as a whole.** A committee of 16, of which 11 commit, stalls with a probability of 0.3%, 8%, 34% and 89% once a random 10%, 20%, 30% and 50% of the nodes are lost (binomial). With panels those odds apply to each member separately.
- **A plain mark does not replace checkpoints.** "Forget an evicted member once 5 have repaired its range", as Ceph's last clean epoch does, gave a wrong 404 or absent vote in 24 of 40 simulator runs.

Worth keeping without a log: key sets apart from bytes; a durable watermark inside the store; the second-highest claim against one liar; statuses before key lists; and no comparison that counts within a write's lifetime of a restart.

## The corrected rules

[`models/epochs.go`](../models/epochs.go) checks Lease through Properties: `go run journal/models/epochs.go`. Log and Upgrade rest on argument.

### Log

Membership is a hash-chained log of **epochs**, which determine placement. It is never truncated.

A **council** of n members (at most 31, changed one at a time) orders it with signed prevotes, durable locks and precommits, as in Tendermint. Its quorum is ceil((n+3)/2). A signer validates each change itself, probes before an eviction, and limits the rate of evictions and of each member's changes. Each seat has its own key, stored only with the locks and erased afterwards, so an empty disk cannot sign. Certificates carry a recent epoch's hash.

If the quorum is lost, the authority signs a **recovery epoch**, which outranks any branch. The new council waits L. A node that abandons a branch resets every range, clears its watermarks and keeps its records. On any other fork, nodes stop voting and raise an alarm.

For one key, an **interval** is a maximal run of epochs with one group, named by its first epoch. A node applies every epoch in order and acts in the interval of its **head**. The rules are per key; run them on ranges that no boundary in the relevant epochs divides.

### Lease

A node sends a nonce and its head. A quorum confirms, after receiving the nonce, that it has precommitted no later epoch. The lease lasts L from sending. Clocks are monotonic and count suspend.

### State

- **Key set** (durable): stored keys, plus the **missing set** of keys whose bytes are absent or damaged.
- **Watermark** (durable, inside the store): the interval of the last sync. Save it only after the key set; a full disk keeps both in memory.
- **Synced** (memory): set by a sync; cleared by a reset or by leaving the group.

A **reset** is a process start, or any removal from the key set: pruning or data loss. A removal first clears the watermark. A reset draws a random **generation**. The node then gives no receipt or status until it obtains a new lease, and starts no sync for T.

A node is **intact** in intervals that begin after that lease's head, and in all intervals once it has synced since the reset.

### Sync

Every member syncs after a reset and in each new interval. A synced member keeps voting meanwhile.

1. Collect statuses (generation, watermark, intact intervals) from present and former members, itself included. Count only those whose head is in the asker's interval.
2. Take the second-highest watermark, or the first interval if there is none. From there through the present interval, require either:
   - 3 intact members of every interval; or
   - all members of every interval, except those that are departed or lost at the asker's head.
3. Only then, merge the key set of every node counted. Count all that answered in time.
4. Become synced, and set the watermark.

Start again if the interval changes, or a generation changes before its key set is merged. While blocked, raise an alarm that names the missing members.

### Votes

A quorum consists of members of one interval, with their heads in it.

- **Receipt:** the record is durable, and the head is checked afterwards. The member is synced, or this process has known for L that it is in the group. 5 receipts, all requested within the last T, acknowledge a write.
- **Absent:** synced, leased, and the key is not in the key set. 5 votes, and no reply with the key, give 404; otherwise 503. Reads and repair also ask former members for bytes.
- **Proof:** it has the bytes. A leased non-member deletes on 6 proofs, under the existing exclusion rule.

Periodic comparisons and P7's catch-up remain as policy.

### Removal

- A former member keeps its key set until 6 members have synced in the present interval, or a departure timeout has passed. Then it may prune and drop its missing set.
- A leaver is **departed** once it has done so everywhere and the log records that. The request names its leave's epoch. Rejoining ends that state.
- The authority may declare a member **lost**, permanently. The council commits that only after the member has been in no group for L. A revocation is an eviction followed by this declaration.

### Properties

**P3.** A read that starts after a write's acknowledgement never gets 404, unless:

- at some moment since, no member of any group since the write, excluding lost ones, had the key in its key set; or
- its last receipt came from a member already declared lost.

**Liveness.** With the council up and faults over, every running member syncs, unless a member is destroyed and 5 members of one recent interval are faulty. Recent intervals start at the last in which 6 synced. Faulty means destroyed, lost, or reset and not synced since; pruning after 6 synced does not count. Declaring the destroyed members lost ends every stall.

### Upgrade

Stop all nodes while every cell is complete. The authority signs epoch 0 from their merged tables. Nobody has a watermark. An artificial first interval, in which nobody is intact, contains each key's members as far as the 14th nearest active one, evicted ones included.
