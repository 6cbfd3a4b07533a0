# A recovery from an old ledger forgot stopped holders

- **Found by** the model that wrote [the recovery](../decisions/network-recovery.md), as its remainder.
- **Symptom.** The authority's directory is from a backup, and every table that named the later members is lost or stopped. Records that only those members have get 404 until they start.
- **Why no rule can tell.** The ledger, the running disks and the messages are those of a network that never admitted those members, where 404 is right.
- **What narrows it.** `network recover` refuses a ledger that lacks any member of the gateway's table or whose registrars are silent, and a table that survives names the omitted members as former holders.

## Independent check: a limit only if the disks are lost

A model that did not write the argument checked it. If the running members have empty disks, and the authority's machine is restored whole, every byte and message equals those of a network that never admitted the holders. No rule can tell.
But the test removes only `membership/`. A notary's network log still names every member, and a prune log names its provers, so a rule that reads those narrows the trigger.

- **Narrowed.** The command reads the latest network log of each running notary, and refuses a ledger that lacks one of its members: `TestRecoverRefusesALedgerThatLacksALoggedMember`. A log has no certificates, so it cannot complete the ledger.
- **Not built.** Earlier network logs, and the provers in every member's prune log. Both can be gigabytes. They would narrow the trigger further.
- **Rejected, by reading.** Provers in the prune logs would not close the row either: a founder that has pruned nothing since the holders joined has no entry that names them.

## Fix: the ledger is not taken to be current

Since no rule can tell, the default was wrong: the command signed "these are all members" without evidence. The snapshot now says that it may omit members (key 6), and nodes count those as one unanswered member. Missing keys get 503, with an alarm.
That ends with `network accept-loss --unlisted`, or never starts with `network recover --assume-current-ledger`. Either is the authority's acceptance of that loss, as P3 requires. `--force` accepts none, and cancels the assumption if the ledger is seen to lack members.

- **Cost.** One more flag or command in every recovery. Nodes of aa26e3ce ignore the key, and 5 of them in a group answer 404 as before. A false declaration still gives 404 until the holders start.
- **Tests.** `TestRecoveryFromAnOldLedgerWaitsForUnlistedHolders`, which fails with its mutation, and `TestForcedRecoveryFromAnOutdatedLedgerMayOmitMembers`.

## Beside nodes of aa26e3ce

- **Found by** a model that did not write the fix, on real processes. With 5 old nodes in a group, all 32 records of the unlisted holders got 404 through an upgraded gateway, although the command had promised 503. Those nodes ignore `MayOmitMembers`.
- **Fix.** A member's probe reply says whether it waits for unlisted members, and `network recover` refuses while 5 do not, unless the ledger is declared current. An old gateway relays no such reply, so it is refused too.
- **Limits.** The command cannot see old nodes that start later. With up to 4 old nodes, missing keys keep their 503 until those are upgraded if `silent.txt` has a position without a certificate, because only a revocation ends their wait.
- **Test.** `TestRecoverRefusesAQuorumThatTakesTheLedgerForComplete`.

## Snapshots through a node of aa26e3ce

- **Found by** a model that did not write the fix, on real processes, at 702b80dc. With 4 old nodes, which the command permits, two snapshots through one of them turned the 503 into 404, also on upgraded nodes.
- **Cause.** A node ended the whole wait once the departures could be retired, because no checkpoint would cover the marker before every member had answered. Old nodes write such checkpoints without waiting for the unlisted members.
- **Fix.** The retirement ends only the wait for listed members. The other ends with the authority's statement, which nodes keep for good.
- **Test.** `TestOnlyTheAuthorityEndsTheWaitForUnlistedMembers`, with a mutation. The tester's script passes.
- **Cost.** A node keeps the recovery's list of positions until that statement.
