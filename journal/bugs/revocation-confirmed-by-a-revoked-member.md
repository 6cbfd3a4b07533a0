# `revoke` exited 0 when only a revoked member had confirmed it

- **Found by** a tester, a model that did not write the code, at cbdbe8e. 42cce5c has it too. 2 of 12 members were cut off and revoked. A third was revoked through one of them, and kept voting once those 2 were killed.
- **Cause.** The gateway accepts a confirmation from any member on its panel, and the command sent only its own revocations. So the gateway did not know that the other member was revoked.
- **Fix.** The command also sends each revocation of the network file whose member has another state in the gateway's table. Those members leave the panel before it is asked.
  Such revocations count as targets in the check of the ring sizes, so this cannot deliver one that the check would refuse.
- **Tests.** `TestRevokedMemberConfirmsNoRevocation` in `test/cluster`, and `TestUndeliveredRevocationsAreListedAndChecked`. `TestRevokeFailsAfterAFailedImport` covers a gateway that gives no table.
- **Cost.** While an undelivered revocation would leave a ring with fewer than 7 members, `revoke --gateway` refuses every target.
