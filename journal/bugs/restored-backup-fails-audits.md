# One restored backup failed every later audit

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** A member was restored from a backup without its last deletions. `verify` exited 1 from then on, also after its leave and its revocation.
- **Cause.** A missing head was fatal at any age, and for a departed member too once its log had passed that count.
- **Fix.** One rule for every missing head: it is fatal if it is recent and the member is present, as A6 promises. Otherwise it counts as expired or lost, and a loss fails `--strict`.
- **Limit.** The member still fails audits for 25 days or until it departs. Its deletions are missing, and nothing tells it from a member that has removed them.
- **Cost.** A member that removed entries over 25 days ago, or forked its log and departed, passes a default audit with a `lost_log` notice.
- **Tests.** The "backup" cases of `TestVerifyNotarizedLog`. `TestKnownBugRestoredBackupFailsTheAudit` shows the limit.

## A bug of this fix: one wrong clock aged every head

- **Found by** a model that did not write the fix, on real processes.
- **Symptom.** The only notary started once with its clock 30 days ahead. A present member then removed its log, and both verifiers exited 0.
- **Cause.** A notary's dates never go back, so the audit took heads that were seconds old for 30 days old.
- **Fix.** The fetch saves its own time in `.fetched-at`. A missing head after the start of a member's files is fatal unless it is old on that clock too.
- **Rejected.** The verifier's clock would change the verdict on unchanged files. The same rule for earlier heads would require expired files while a notary's dates are ahead.
- **Cost.** While they are ahead, a restored member fails audits for that much longer, unless it departs or that notary's role is revoked.
- **Tests.** The case "removed log and the only clock ahead", and `TestFetchSavesItsTime`.

## No audit of a large network could pass

- **Found by** reading: among 40,000 volunteers some disk is replaced every day, and each failed audits for 25 days.
- **No verifier can pass it unaided.** A dishonest member can copy its directory, delete records, and return to the copy's `prune-log/`. It then sends the same bytes as an honest one after a restore. Any statement of the member, and any state that a notary can observe, is available to both.
- **Fix.** The problem proposes a line with the node and the date of its last missing head or witnessed checkpoint. With that line in `--accept-losses`, both verifiers count the loss and pass. A later missing head fails again, and `--strict` always does. So every loss fails at least one audit of each auditor.
- **Rejected, by reasoning.** A loss that the member declares, or that a rejoin excuses: a dishonest member would pass without anyone's decision, against A6. A statement of the authority: it may be offline, and knows no more than the auditor.
- **On processes.** A member and a notary got empty disks, and another member a backup. The audit named exactly those, and both verifiers then passed with 199 lost deletions. 58 of the backup stayed unverified, probably because only lost heads covered them.
- **Not tried.** Continuous copies of each log on 2 keepers, which alone would prevent the loss. They triple the logs' space, and a restored member needs a new chain that names the end of the old one.
- **Cost.** An accepted line also covers heads up to its date that the node removes later. `fetch --all` reports that to an auditor who has those entries.
- **Tests.** `TestAcceptedLossExcusesOnlyEarlierHeadsOfItsNode`, `TestAcceptedLossExcusesOnlyEarlierNetworkLogs`, and the end of `TestRepeatedAuditsWhileMembersAndNotariesChange`.

## An accepted loss was understated

- **Found by** a model that did not write the code, on real processes: a chain with 19 deletions was lost, and both verifiers counted 1.
- **Cause.** One head covered them all, and the new chain had reached its count. Nothing shows where the chains fork.
- **Fix.** Both verifiers say "at least". The number and the JSON fields are unchanged.
- **Not tried.** Counting from the last found head gives an upper bound.
- **Test.** The cluster audits require the wording of the second verifier, and `TestLostLogNoticeStatesAMinimum` that of the first.
