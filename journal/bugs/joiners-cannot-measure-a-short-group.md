# Joiners could not measure a group of 3 with 2 lost members

- **Found by** simulator seed 9000318 at f9a6f465. A model classified it from its log.
- **Symptom.** 2 of 13 active members are lost, and 10 others start to leave within 50 ms. 3 are then active, so the leavers cancel. They and 9 newcomers stay `joining`, and every write fails.
  No record is lost. The lost members are not evicted, because no eviction starts with under 7 active members.
- **Cause.** Without a standard capacity, `measureCell` needs the sizes from 2 members of the group, and only 1 can answer. Every piece is unanswered, so `checkFit` restarts the join before it copies anything.
  The exception for short groups applies below 3 members only.
- **A regression** of 275db3c3, which [stopped one false size from keeping a newcomer out](small-newcomer-enters-groups.md). The same script passes on a6acd1e.
- **Wrong guesses.** The panel quorum of a short network, and the 3 sources of a comparison. Neither is reached.
- **Health.** The seed's statuses say `ok`, but only because the simulator starts no monitor. With monitors, the script's joiners are `critical` with `no_quorum`, and name both lost members.
  The one running active member is `critical` with `isolated`, whose advice about its firewall is wrong here: it probes only the members that share its keys.
- **What ends it.** A revocation of the lost members, after which the script converges. A network with `standard_capacity_bytes` does not stall.
- **Tests.** `TestJoinersMeasureAGroupOfThree` and `TestSilentGroupOfThreeAdmitsNoSmallNewcomer`. The control is `TestCanceledLeaversJoinAGroupWithOneResponsiveMember`.

| Option | Result |
| --- | --- |
| Extend the exception to groups of at most 3, `len(cell.Group) <= quorum.Intersecting` | Tried in a copy of the source. The seed and the script converge, and 6 tests of small newcomers, false sizes and canceled leaves pass. In such a group, one false size can again keep a newcomer out. |
| Ask nearby members, as the copy does, when under 2 of the group answer | Not built. It keeps the 2 answers, but a nearby member may hold only a part of the cell. |
| Skip the check of the capacity while under 7 members are active | Not built. A newcomer that is too small could then enter groups. |

The first was applied in d03ccb28, and was wrong: it also took no answer at all for a size of zero. A model that did not write it made a newcomer that was too small active in 3 of 3 runs on processes, while the 3 members were down or cut off.
Now a group of 3 needs one answer instead of 2, with which the newcomer stayed out in 2 of 2 runs. One false size can keep a newcomer out of such a network.
