# A recovery ended the notarization of old receipts

- **Found by** a model that did not write the code, by reading. A unit test repeats it.
- **Symptom.** After the documented recovery, every receipt whose notaries have all departed is "not notarized" under the current network file. Its date cannot be obtained again.
- **Cause.** A recovery needs `revoke --accept-loss` for every former member, and any revocation of a notary ends its countersignatures.
- **Tried and undone.** In 4311b37c that command signed a statement of kind 6 for each unrevoked notary that the last recovery had listed, which then kept counting. Another model found two faults on real processes:
  - "Unrevoked" meant "in this directory". An authority from a backup signed kind 6 for notaries that it had revoked earlier, even as stolen, and receipts that only those had countersigned verified again.
  - The revocation was imported and delivered without its kind 6, so a restore or an invited node's file still ended the notarization.

  A forged receipt that verifies is worse than a valid one that needs renewing. No release has kind 6, and nodes ignore one that exists.
- **Rejected.** Letting every notary with a lost disk count: a notary that was revoked for lying would count again after `--accept-loss`, and so would each that a release up to a6acd1e has revoked.
- **Fix.** A recovery needs no revocation: [`network accept-loss --silent`](k146-recovery-of-an-old-network.md) declares disks lost and says nothing about keys. What a revocation means is unchanged, so no revoked notary can count again.
  With a gateway, `revoke --accept-loss` refuses a notary that was silent in the directory's last recovery, unless it gets `--force`.
- **Cost.** Such a notary counts as one that has left does, until `network delegate --revoke` or a revocation. Notaries that an earlier recovery has revoked stay so.
- **Tests.** `TestRecoveryKeepsNotarization`. `TestRestoredAuthorityRevivesNoRevokedNotary` fails with kind 6.
