# `revoke` omitted the earlier revocations of keys that had not joined

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061.
- **Symptom.** An admitted key was revoked without a gateway before its first start. A later `revoke --gateway` of another key exited 0. The first key then joined and gave receipts.
- **Cause.** `ListUndelivered` returned only the revocations of members that the gateway listed in another state.
- **Fix.** It returns every revocation that the gateway does not list.
- **Test.** `TestRevocationOfAnUnlistedKeyIsUndelivered`.
- **Cost.** None.
