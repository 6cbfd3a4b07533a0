# K70: any 3 members could make a node believe any eviction

- **Found by** a tester, a model that did not write the code, by reading 42cce5c. A test confirmed it.
- **Cause.** An eviction whose votes do not verify was adopted on the word of 3 peers, wherever they were and whatever the others said.
- **Fix.** A report starts a poll of the node's own panel, which colluders cannot choose. The eviction is adopted only if at least 3 have it and they outnumber those with another record.
  If a minority keeps it, the subject is told and raises its incarnation, at most once per lease, and catches up if 3 of its panel have the eviction. Honest minorities arise when revoked members have evicted a running one.
- **Rejected.** A fixed quorum of the panel: a newcomer's table has only the founders, and most of its panel may be evicted ones that never answer. So silent members do not object.
- **Failed attempts.** With a majority alone, a tester found that 10 evicted founders which returned together to 7 members outvoted each other's evictions for good. Letting 6 agreeing members outweigh any objections let 6 colluders do the same.
  They now do so only if the eviction's valid signers, of any panel and in any state, outnumber the objectors or are 11. The node fetches their certificates from the reporters.
  The first of k evictions left at least 7 members, so it has 2/3 of k + 6 votes or 11, which is enough. Its adoption removes one objector, and the next one follows.
- **What remained, and the argument at the time.** Colluders that outnumber the honest members which a node reaches on its panel can deceive it: 9, or 3 if it is cut off from nearly all.
  With 5 or more, no rule avoids that. The others may really have been evicted one by one, until 5 signers were enough, and a node that returns then gets exactly these messages. If it refused, its panel would stay one of departed members, and it would never get a lease.
  Requiring 5 signers would stop 3 or 4 colluders. It was rejected because earlier releases dropped the signers' certificates with their tombstones, so honest old evictions would fail.
- **Tests.** `TestThreeMembersCannotForgeAnEviction`, `TestSixMembersCannotForgeAnEviction`, `TestReturnersDoNotOutvoteTheirEvictions`, `TestDisputeTally`.
- **Cost.** One request to at most 19 members per 64 such evictions. One member can make any other raise its incarnation once per lease; before, only the 16 whose panels it is on. Three on its panel can make it catch up as often. Returners that outnumber the members cannot adopt an eviction whose signers every node forgot before the upgrade.

## Independent check: refuted

A model that did not write the argument checked it. The messages are not the same. If the silent members were really evicted one by one, the first of those evictions had the others on its panel, and tombstones no longer expire. Five colluders cannot show one with that many signers.

- **Fix.** A node that hears from less than half of the members that it asks also needs valid signers that are 2/3 of the other silent ones. Each adoption leaves fewer of those, so a returner adopts a real history in order.
  A node that reaches half of them needs no signers, which keeps most evictions with forgotten signers adoptable.
- **Gain.** Deceiving a cut-off node takes 6 admitted keys in place of 3.
- **Cost, by reading.** A node whose panel consists mostly of members that were evicted by forgotten signers, under 42cce5c or earlier, cannot adopt those evictions until the members are revoked.
- **What remained.** Six could still sign 2/3 of the 9 other silent members, 5 outvote 3 where a node reaches just half of its panel, and 9 outvote all of it. Evictions that the authority countersigns would end each, so this is no limit of the fault model.

## Second check: the signers are on the panel too

A third model read the rule. It required 2/3 of the silent members, but the panel of a real first eviction had those **and its own signers**. Six colluders and 9 silent members are a panel of 15, which needs 10.

- **Fix.** Without a majority of all members that were asked, an eviction needs twice as many signers as there are panel members that have not signed, do not agree, and were active before it. The cap is 11.
  That replaces the separate cases for a cut-off node and for a large minority. Keys that are revoked as stolen, and void certificates, no longer count as signers: the count took them "in any state".
- **Which members were active before it.** Those on the panel of the node's last lease, and founders that have never changed state. Counting every silent member was rejected by reading:
  a newcomer to a small network whose founders were evicted could then adopt neither those evictions nor that of a later member that had just died, because each would count against the other.
- **Gain.** Against a member that has held a lease, 6 or 8 colluders behind a partition, and 5 beside 3 honest members, now fail: `TestHalfOfAPanelCannotDeceiveACutOffMember`.
- **Changed test.** `TestReturnersDoNotOutvoteTheirEvictions` gave its evictions 5 to 11 signers that had joined for the purpose, but sized each panel without them, which no network can do. It now has both real histories: 11 such signers, or the fewest founders.
- **Cost.** An eviction whose signers were forgotten under 42cce5c needs a majority of the members asked, where a majority of half of them sufficed.
- **What remained.** A majority of the panel needed no signers. For a new node that is a limit, because forgotten signers give the same messages.
  For a node with a lease it is none, but requiring signers there would leave it for good with a member that the others have evicted. Votes carry no time, so any 11 admitted keys, also of departed members, look like a past panel.

## Third fix: a majority needs signers, and supported members have a veto

- **Cause.** An objection from a member with a lease weighed as much as one from an evicted returner, which knows nothing. And 9 of 16 were believed without signers, although an eviction takes 11.
- **Fix.** Only 2/3 of the members asked need no signers. A smaller majority needs twice as many as there are non-signers, which now include the asker: 10 colluders had passed for 2/3 of 15.
  Each reply says whether its sender has support. 3 such objectors veto the eviction, whatever its signers, and its subject raises its incarnation.
- **Why a real eviction passes.** Evicted returners have no support. Supported members get each eviction by gossip, or collect fresh votes, which verify in their own views.
- **Gain.** 9 or 10 colluders fail, also against a cut-off member: `TestMajorityOfAPanelCannotForgeAnEviction`. With 11 keys of departed members, 4 to 10 fail if the victim reaches 3 honest members: `TestSupportedMembersVetoAnEvictionByDepartedKeys`.
- **Cost.** One optional field, which aa26e3ce does not send, so its members have no veto. An eviction whose signers were forgotten under 42cce5c needs 2/3 of the members asked. 3 liars on a node's panel can delay its adoption of an unverifiable eviction until 2/3 have it.
- **Open.** `TestKnownBugDepartedKeysDeceiveACutOffMember`: the victim reaches under 3 honest members. Let the 11 signers really have joined during its absence, evicted its silent panel, and left.
  A returner then gets the same certificates, votes and replies, and must adopt the eviction, or it never gets a lease. A time in each vote would be the colluders' own word. Only a countersignature of the authority, which may be offline, separates the two.

## A prototype with a veto of one

One supported objector, in place of 3, vetoed the eviction. With 11 departed keys:

| Colluders | Honest members that the victim reaches | Today | Prototype |
| --- | --- | --- | --- |
| 3 | 2 | Deceived | Not deceived |
| 3 | 1 | Not run | Not deceived |
| 3, 4 or 6 | 0 | Not run | Deceived |

No other test of the package `membership` failed. It was not adopted, by reading: support is the replier's own word, so one liar on a returner's old panel could keep it from ever adopting the real evictions of that panel, and so from a lease.
The prototype's gain needs a partition that spares 1 or 2 honest members, and its cost only one dishonest member.

**No rule protects a victim that reaches no honest member.** Each remainder has an honest twin with the same messages, in which a refusal leaves the node without a lease for good, against P7.

| Remainder | Honest twin |
| --- | --- |
| 11 admitted keys | They joined during the victim's absence, signed the evictions of its silent panel, and left. |
| 5 or 6 keys against a node that has had no lease | They were 2/3 of a small network, and the silent members of the node's table joined after that eviction. |
| 2/3 of its panel, beside under 3 objectors | The subject has really stopped. |

Colluders can withhold their grants and wait for any time, so neither the victim's lease nor the length of its absence separates the twins. Their keys sign whatever an honest member's would, so no further field does.
With 1 or 2 honest objectors, the twin is a real eviction and as many liars, which the fault model tolerates.

### Independent check: holds for under 3 honest members, and leaves one case

A model that did not write the argument checked it, by reading unless a run is named. The twins hold for a victim that reaches no honest member: 11 keys can also act as the new panel. They hold for 1 or 2 objectors too, which is the expected-to-fail test.

**Gap.** The row's first trigger, 2/3 of the panel, did not need a cut-off victim, and no twin covers 3 or more objectors. `DisputeTally.IsConfirmed` skipped the veto once 2/3 agree.
In `deceiveWithDepartedKeys(t, 11, 5)` the victim reached 5 honest members with support, the subject among them, and adopted the eviction. Its twin needs 3 liars, which is more than the veto assumes elsewhere.

## Fourth fix: the veto also holds against 2/3

- **Fix.** `DisputeTally.IsConfirmed` applies the veto to both of its cases, as that check proposed.
- **Test.** `TestSupportedMembersVetoAnEvictionByDepartedKeys` has 11 colluders beside 5 honest members, and a mutation.
- **Honest networks.** 400 fresh and 100 aged seeds pass. In 8 scripted runs, 4 to 6 of 12 to 24 members were restored from before 1 to 3 evictions whose signers had joined and left since.
  They could have vetoed each other, but had every eviction within 250 ms, as without the fix.
- **Cost.** 3 liars on a node's panel can block its adoption of an unverifiable eviction by a poll, where they only delayed it. By reading, fresh votes still end that if the subject's panel in its view is running.
- **Open.** Colluders that are 2/3 of the subject's own panel sign a valid eviction.
