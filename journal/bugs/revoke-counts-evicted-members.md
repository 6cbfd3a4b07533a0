# `revoke` counted evicted members through a gateway with a replaced disk

- **Found by** a tester, a model that did not write the code, on real processes at 6979674.
- **Symptom.** Right after the gateway's start, the revocation of 3 of 7 members succeeded, and 0 of 16 uploads were saved.
- **Cause.** The gateway could not verify evictions whose signers had left, and polled its panel about them in the background. `SyncMembers` returned before the result.
- **Fix.** `SyncMembers` waits for the evictions that each member has reported. An exchange whose evictions stay unconfirmed has failed. One successful exchange still suffices, so a forged eviction blocks no revocation while an honest member answers.
  In a rerun, 8 of 8 commands were refused with the right count.
- **Test.** `TestSyncMembersWaitsForDisputedEvictions`.
- **Cost.** An unconfirmed eviction adds 5 s to an exchange. If every member that answers reports one, the command needs another gateway.
