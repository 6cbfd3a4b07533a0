# K154: a removed log passed the audit once the notaries had left

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** After the three founding notaries had left, a member removed its prune log. `fetch --all` and `verify` exited 0, and the health was "ok".
- **Cause.** A notary's logs left with it, and an audit without network logs skipped the check of heads, with only a notice from the fetch.
- **Fix.** `fetch --all` fails unless it has the log of a notary that attests now, and names those notaries in `.running-notaries`. Both verifiers fail for such a directory without one of their logs. Members warn with `no_notary`. A leaving notary ends its log and hands each file to 2 keepers, from which auditors fetch it.
- **Rejected.** To refuse the last notary's leave would bind a volunteer, and not help after a crash. To fail every `verify` without network logs would break the check of one node's directory. One kept copy of all of a notary's logs would exceed most keepers' allowances.
- **Cost.** A leaving notary uploads its logs twice: 368 MB per day of logs at 40,000 members, by arithmetic. Keepers from aa26e3ce refuse them, which can delay that leave by an hour. A listing has one more field.
- **Tests.** `TestRepeatedAuditsWhileMembersAndNotariesChange`, `TestLeavingNotaryHandsItsLogsOver`, `TestNetworkWithoutANotaryIsNotHealthy`, and the "running notary" cases of `TestVerifyNotarizedLog`.

## Bugs of this fix

A model that did not write the fix found both on real processes. Their cause is that a listing has kept network logs after the node's own.

- **404 after a recovery.** `network recover` took the greatest name in a notary's listing for its latest log, which could be a departed notary's. It then accepted an outdated ledger, and 74 of 74 records on the forgotten holders got 404. Test: `TestLoggedMembersComeFromTheLatestOwnLog`.
- **A rejoined notary failed every fetch after an eviction.** It kept a copy of its own old log, which came last and so counted as its latest. Test: `TestKeptCopiesDoNotReorderTheLogsOfARejoinedNotary`.

Both now read one function, which selects the node's own logs, sorts them and drops repeated names. The listing is unchanged.
