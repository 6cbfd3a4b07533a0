# K69: one lying successor caused a 404 for a saved record

- **Found by** simulator seed 97084295 at 1c66dc2, after which the check and the threat model were loosened. A tester, a model that did not write the code, listed it at 42cce5c.
- **Cause.** Rule 1 completed a cell on 3 complete sources. Two had missed the write, and the third had entered the group afterwards and lied.
- **Fix.** Each report names the entrants: the members that have entered the group since the source's last complete comparison. Rule 1 does not count up to 2 of those. Rule 2 had the same mistake with a lying newcomer,
  so an entrant dismisses no holder. The simulator's check is as it was before it was loosened.
- **Failed attempts.** Requiring 5 complete sources passed 6,000 seeds, but a tester found that an emptied disk, which names every old eviction, and 2 failed members then left cells incomplete for good.
  An entrant was at first allowed to dismiss a holder that is a source, to avoid a false alarm in seed 3000530 on 32 rings: a member displaced 4 s before 2 losses and 2 restarts counted as the fifth.
  But a lying newcomer could then dismiss an emptied holder, and hide a record whose other 4 holders were unreachable. The liar can send exactly what an honest newcomer sends in that seed, so both runs get the same answer, which must be 503.
- **Tests.** `TestLyingSuccessorsHideNoRecord`, with one liar and with two, `TestLyingNewcomerHidesNoRecord`, `TestLyingNewcomerAndAnEmptiedHolderHideNoRecord`, `TestEntrantDismissesNoHolder`, `TestOldEvictionsDoNotBlockEmptyDisks`.
- **Cost.** Reports have a further field (protocol 5), and each view change lists the entries into groups as well as the exits. With 5 faulty holders, a recent entrant may not be the third complete source.
  For [1 to 2 s after a join](displaced-member-counts-as-faulty.md), a displaced member that is suspect can count as the fifth faulty holder, which gives 503 and an alarm.

## A liar that gave a receipt

That is open, and `TestKnownBugLiarWithAReceiptHidesARecord` is expected to fail. In a group A to G, let A to D be unreachable, and E to G complete without a key.

1. Nothing was written, and E is honest.
2. A to E gave receipts, and E lies.

Every message is the same. So the only other rule is 503 in both, for every key of a group that has lost 4 members. That rule would move the limit to 2 liars and 3 unreachable members, and none removes it: 5 liars can acknowledge a write that nobody has.

### Independent check: refuted as a limit

A model that did not write the argument checked it. The two histories are indistinguishable, but no promise requires 404 in the first: P2 covers 2 members that are down, and P3 allows 503.

| Prototype | The test's read |
| --- | --- |
| Rule 1 needs 4 sources, and rule 2 allows 3 faulty holders | Still 404: the liar is one of the 3 nearer continuous sources that dismiss holders. |
| The same, and 4 such sources | 503 |

The second passed the 8 short seeds. In a partial run of the scripts it failed 5 that require an answer without an operator, among them `TestDestroyedMemberNeedsARevocationOnlyAfterFourRestarts` and `TestCatchUpNeedsThreeCompleteSources`.
One destroyed member beside 3 restarts would need the authority, and a returner with 3 sources would give no receipts. It was not adopted, and the row stays an open bug.

### Second check: still no limit

A third model repeated the argument. A rule that answers 404 with *u* members of a group lost, and no authority, is deceived by 5 - *u* liars. Today *u* is 4, so with these writes the choice is between one liar and healing 4 losses.

But the two histories are the same only because a write tells nobody else. Suppose that an acknowledgement also needed a sixth member, in the group or just behind it, to save the **key**, and that a comparison with 4 faulty holders asked those members.
One honest member would then know the key in the second history, and none in the first. Every upload would wait for its sixth reply, and a store would need keys without bytes. That was not built, and the row stays an open bug.

A cheaper variant was rejected by reasoning: the entry node could pass the key to a nearby member after its acknowledgement, and only when two members have missed the write. That costs other uploads nothing,
but the entry node can be the liar, as in the test, or one of the 4 that are lost. Only a witness that replies before the acknowledgement closes that.

### No fix within the promises

Both checks above rest on "no promise requires 404 in the first history". Since [K106](k106-exemptions-name-their-holders.md), P2 does: an unwritten key must get 404 once the group has been calm for 30 minutes, unless 5 of its holders have had a fault.
With 4 destroyed members, P2 requires 404 in the first history, P3 forbids it in the second, and every message is equal. So no rule of a read or a comparison is a fix. What remains changes the write:

| Option | Cost | What it leaves |
| --- | --- | --- |
| 503 after 4 losses | P2 gets weaker, and one destroyed member beside 3 crashes needs the authority. | 2 liars and 3 losses |
| 6 receipts | Writes fail with 2 members down: in 4.4% of the groups if 5% are paused, against 0.4% (calculated). | 1 liar and 5 losses, unless 5 losses give 503 |
| A sixth member outside the group saves the key first | Each upload waits for its sixth reply, and those 4.4% for a timeout, a round trip and an fsync more. Keys without bytes need storage, hand-over and expiry, and each miss must ask for them. | The same. Also a lying entry node, which acknowledges without that member. |

None removes the case, because the client trusts one entry node, which can be the liar. No prototype was built this time. The row stays open.

### A prototype of the sixth copy

After 5 receipts the entry node waited 50 ms for a sixth. Without one, it stored the whole record on the nearest member outside the group, and only then acknowledged. That needs no keys without bytes: the copy is surplus. In the simulator, with links of 1 ms and an honest entry node:

| | Today | Prototype |
| --- | --- | --- |
| A write to a healthy group | 5 ms | 5 ms |
| A write with 2 members down | 5 ms | 61 ms |
| The read after 1 liar and 4 losses | 404 | The record |
| The same, if the member with the sixth copy is lost too | 404 | 404 |

It covered only single writes of whole records, and members accepted copies outside their ranges. It was not adopted: it moves the case by one loss, and changes every path of an upload.

**No change of the write removes the case of a lying entry node.** The first form of this argument claimed the same for an honest one, which the check below refutes. Take any protocol that acknowledges while F and G are unreachable, as "2 of a group cannot stop writes" requires. Let W be the members outside the group that have learned of the write by then.
Directly after the acknowledgement, A to D and W stop for good, and E lies by behaving as if it had heard nothing. No honest running node can tell that from a run without the write, in which A to D and W are destroyed.
If W is empty, only 4 holders are destroyed there, so the key must get 404.
If the entry node is the liar, as in the expected-to-fail test, it leaves W empty whatever the protocol says.

The run is also outside the [fault model](../../docs/protocol.md#fault-model): E, F and G are 3 members that lack a saved record while they claim to be complete.

### Independent check: holds for a lying entry node, not for an honest one

A model that did not write the argument checked it, by reading unless a run is named. If the liar is the entry node, as in the expected-to-fail test, no change of the write helps. The run is also outside the fault model as that is worded: E, F and G are 3.

**Gap.** With an honest entry node, the argument needs "the key must get 404" after A to D and W are destroyed. P2 counts the holders up to the 7th nearest member **that was a member throughout**, which are more than the group.
With A to D gone they reach the 11th nearest, so they include a W directly behind the group, which is where the prototype puts its copy. Then 5 holders have had a fault and one is gone for good, and P2 permits 503.

**The fix that this leaves.** The sixth copy, and a comparison that counts its holder as a fifth possible holder although 3 continuous sources are nearer. The prototype changed only the write, which explains the 404 in its last row.
One liar could then hide no record that an honest entry node has acknowledged. It costs the prototype's delay, and an alarm after those 5 losses. The exception of P3 would have to say "holders", as P2 does. It changes every path of an upload, and is left to try. The row stays open.
