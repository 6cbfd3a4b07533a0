# K155: `--strict` passed missing deletions after a clean stop

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** While a member was stopped, `verify --strict` passed without 71 of its 71 deletions. After its return they were unverified for good.
- **Cause.** A clean stop did not report the head, and `--strict` looked only at unverified groups.
- **Fix.** The stop reports the head after the last deletion has ended. A report before that missed 3 of 45 deletions. `--strict` also fails for a lost or unconfirmed deletion, and without a network log.
- **Cost.** A stop takes up to 1 s longer if a notary lacks the head and does not answer.
- **Tests.** `TestCleanStopReportsTheHead`, `TestStrictVerificationRefusesWhatHasNoVerdict`.

## Two losses that `--strict` still passed

A model that did not write the fix found both on real processes. Both verifiers have the same fixes.

- **A member removed its recent files, and left.** Its 129 deletions counted as expired, which nothing does within 30 days. If a departed member's first file or a head before it is recent, the deletions before that file are now lost. Some of them may have expired. Tests: the "of a lost node" cases of `TestVerifyNotarizedLog`.
- **A restored member pruned the same 75 records again, and was evicted.** The missing head had the log's last count, so nothing counted as lost. Such a head now counts as 1. So does an honest one of a file that an evicted member began after the last fetch: the audit cannot tell the two apart. Test: the case "fork with an equal count".
