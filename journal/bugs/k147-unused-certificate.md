# K147: a recovery revoked a running member

- **Found by** a model that did not write the code, with `unused_certificate_revokes_running_member.py`.
- **Cause.** A `join` that is repeated with another code gives one key two certificates. The recovery listed the unused one as silent. The command revoked positions, and the network excludes keys.
- **Fix.** A recovery omits a silent certificate whose key has answered at another position: that key's data directory is the one that answered. `revoke` refuses a position if its key has another that is neither named nor revoked.
- **Found in the fix.** A tester showed that such a member then had no plain revocation, because its unused position looked retired. A position that the table lacks beside a listed one of its key now needs none (`TestMemberWithAnUnusedCertificateHasAPlainRevocation`).
- **Not built.** One registrar could refuse a key of its own ledger, but that would block the repetition, and two issuers would still give two certificates.
- **Limit.** If both certificates are silent and the member starts later, the unused one keeps missing keys at 503 until another recovery.
- **Test.** `TestUnusedCertificateExcludesNoRunningMember`, with two mutations.
