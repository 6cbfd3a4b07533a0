# Recovering a network from the authority's ledger

## Problem

After the loss of most member tables, operators wrote `first-start` by hand, which declared the network file to be the current view. That file names only the founders, and every incarnation began again at 0. Testers found four faults:
[wrong 404s](../bugs/first-start-forgets-later-members.md), [lost revocations](../bugs/first-start-forgets-revocations.md), [a repeated leave](../bugs/first-start-repeats-a-leave.md) and [a wait for departed founders](../bugs/first-start-with-departed-founders.md).
No node has what would fix them. The authority's ledger does.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the generation? | In the high 32 bits of the incarnation. Eviction votes, former holders, lease bases and kept logs already order by that, so no format changed. | A field of the member record: each of those formats would need it too. |
| Who is active? | The members that answer the authority's gateway. | Every certificate: in an old network most have departed, so no panel has a quorum. Nobody, with everyone joining: two sides could activate without confirming each other. |
| For which keys is a silent member a possible holder? | All. | Those within 14 or 64 active members: the lost tables may have had far fewer active members, so distance proves nothing. With 5% silent, a bound of 64 blocks 96% of the keys anyway (1 - 0.95^64). |
| What is an answer? | The member's own record in the generation, which it signs once the snapshot is durable and its lease has ended. | The reply to the probe: the member may then miss the snapshot, and keep its lease. `TestRecoveryWaitsForALeasedSide` fails without the wait. |
| Does a revocation replace an answer? | Only with an accepted loss or a finished hand-over. | Any revocation: the disk may have the last copy. |
| How does a later node learn the answer of a member that has departed or been revoked since? | It asks its panel for that record, and checks only the signature. | The pull of tombstones: it waits for a catch-up, which waits for the answer. |
| How is the old generation fenced? | No lease while 5 members are unanswered, because fewer are no quorum. | A separate round that stops every member before the authority decides: a refusal would then leave a working network stopped. |
| Who may rely on the snapshot as a table? | The process that it names. | Any listed member: years later, founders with replaced disks would start a second network, as in [K4](../bugs/k4-emptied-founders-start-a-network.md). An expiry would make that depend on wall clocks. |
| How does it spread? | A record of a later generation makes the receiver fetch it. A record of an earlier one is answered with a current one. No message gained a field. | In the network file: every operator would have to install it, and it could name no process. |
| How does a restored authority avoid an old number? | It takes the Unix time, or one more than any signed header that a member shows. | A counter: a generation that only stopped members are in would be reused, or would outrank the new one. |
| How is the old recovery ended? | `first-start` holds a signature of the node's key, which only `fenwick init` writes. | Removing the steps from the manual: they would still give a wrong 404. |

In an old network 5 members are always silent, so `--assume-stopped` is the usual case there. It is a claim that no node can check, like `revoke --accept-loss`.
If it is false, or [stops being true](../bugs/earlier-generation-restarts.md), the side that is cut off answers 404 for the new generation's records until the two meet. The new generation answers none.

## Results

- The fault "recovery from the ledger" removes any number of tables, and signs generations under load, behind partitions and with power losses, beside up to 2 other faults. 2,000 seeds with 2,337 recoveries passed.
- `TestRecoverAfterTheLossOfEveryTable` follows the manual on real processes, and repeats it from an old backup of the authority.
- A wrong guess: the test of [an old ledger](../bugs/recovery-from-an-old-ledger.md) first showed no 404. Its removal of the tables was not durable, and a table that survives names the omitted members as former holders.
- The mutation that drops a node's revocations first survived, because the revoked node itself supplied the revocation again.
- A tester, a model that did not write the code, found four faults on real processes, each where the recovery met a feature that was built beside it. A revocation without `--accept-loss` ended the wait, which gave 404 for 13 of 64 saved records.
  Such revoked members were not listed as silent. The authority's statements were not delivered to replaced disks, so a void certificate became active. A silent registrar's invitees were left out.

## Costs

- Each member that ever left must be revoked with `--accept-loss` before any key gets 404. An old record of its leave proves nothing, because it may have rejoined.
- A snapshot lists every certificate that is not declared lost, in 32 bytes, and is limited to 64 MiB: about a million departures beside 40,000 members. [Retirement](retirement.md) would remove both costs.
- The command probes 256 members at a time, and waits 5 s for silent ones: by arithmetic, 13 minutes for 40,000.
- Once a member has answered, the ordinary rules decide for which keys it is a possible holder, with their bounds on distance.
- If most founders restart between the probe and the snapshot, the generation cannot start, and the command must be repeated. One of 600 later seeds showed that, because the fault had counted votes of the old generation as success.
  A nonce on disk in place of the process ID would avoid it, but a restored disk would bring it back.
- A recovery cancels unfinished leaves, and makes running joiners active.
