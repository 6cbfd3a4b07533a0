# A recovery ended the notarization of old receipts

- **Found by** a model that did not write the code, by reading. A unit test repeats it.
- **Symptom.** After the documented recovery, every receipt whose notaries had all departed was "not notarized" under the current network file. Its date cannot be obtained again.
- **Cause.** A recovery needs `revoke --accept-loss` for every former member, and any revocation of a notary ended its countersignatures.
- **Fix.** If the last recovery has listed an unrevoked notary, that command first signs a statement of kind 6, and says so. The notary then counts exactly as before the recovery, until its role is revoked or its key declared stolen.
- **Rejected.** Letting every notary with a lost disk count: a notary that was revoked for lying would count again after `--accept-loss`, and so would each that a release up to a6acd1e has revoked.
- **Limit.** Audits still ignore such a notary's logs, so deletions that only it has confirmed become unverified. That is no wrong verdict, and those logs expire within 90 days.
- **Cost.** One statement for each such notary. Older nodes relay it as an unknown kind.
- **Test.** `TestRecoveryKeepsTheCountersignaturesOfLostNotaries`, with four mutations.
