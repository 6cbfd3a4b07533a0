# K155: `--strict` passed missing deletions after a clean stop

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** While a member was stopped, `verify --strict` passed without 71 of its 71 deletions. After its return they were unverified for good.
- **Cause.** A clean stop did not report the head, and `--strict` looked only at unverified groups.
- **Fix.** The stop reports the head after the last deletion has ended. A report before that missed 3 of 45 deletions. `--strict` also fails for a lost or unconfirmed deletion, and without a network log.
- **Cost.** A stop takes up to 1 s longer if a notary lacks the head and does not answer.
- **Tests.** `TestCleanStopReportsTheHead`, `TestStrictVerificationRefusesWhatHasNoVerdict`.
