# K70: any 3 members could make a node believe any eviction

- **Found by** a tester, a model that did not write the code, by reading 42cce5c. A test confirmed it.
- **Cause.** An eviction whose votes do not verify was adopted on the word of 3 peers, wherever they were and whatever the others said.
- **Fix.** A report starts a poll of the node's own panel, which colluders cannot choose. The eviction is adopted only if at least 3 have it and they outnumber those with another record.
  If a minority keeps it, the subject is told and raises its incarnation, at most once per lease, and catches up if 3 of its panel have the eviction. Honest minorities arise when revoked members have evicted a running one.
- **Rejected.** A fixed quorum of the panel: a newcomer's table has only the founders, and most of its panel may be evicted ones that never answer. So silent members do not object.
- **Failed attempt.** With a majority alone, a tester found that 10 evicted founders which returned together to 7 members outvoted each other's evictions for good. So 6 agreeing members, more than a third of a panel, outweigh any objections.
- **What remains.** 6 colluders suffice if 3 are on the node's panel. 3 colluders can still deceive a node that reaches at most 2 honest members of its panel. That node sees what it would see after a long absence. Telling the two apart needs the whole ordered history of panels, which no node keeps.
- **Tests.** `TestThreeMembersCannotForgeAnEviction`, `TestReturnersDoNotOutvoteTheirEvictions`, `TestDisputeTally`. `TestSixMembersCannotForgeAnEviction` is expected to fail.
- **Cost.** One request to at most 19 members per 64 such evictions. One member can make any other raise its incarnation once per lease; before, only the 16 whose panels it is on. Three on its panel can make it catch up as often.
