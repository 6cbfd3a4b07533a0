# K37: a revocation left a ring under 7, and 2 survivors never recovered

- **Found by** a tester, a model that did not write the code, at 42cce5c. `revoke` succeeded although only 4 members remained. With 5 of 7 members lost, replaced and revoked, nobody ever voted again.
- **Cause.** The command counted certificates, including those of members that had left. A comparison needs 3 other sources, and one that failed never asked beyond its group and former holders.
- **Fix.** With a gateway, the command counts the active and joining members of each ring that it reduces. A comparison that fails with at most 2 silent holders goes on to the nearby members, joining ones included. The rules for a verdict are unchanged.
- **Tests.** `TestRevokeCountsOnlyActiveAndJoiningMembers`, `TestFewSurvivorsRecoverAfterARevocation`.
- **Cost.** Replacements must be running, not only admitted, before a revocation that needs them. Without a gateway the command still counts certificates, because it has nothing else.
