# K150: a registrar that was revoked as stolen still admitted members

- **Found by** a model that did not write the code, with `stolen_registrar_admits_members.py`.
- **Cause.** `revoke --stolen` ignored roles. Only `--admitted-by` voids a registrar's certificates.
- **Fix.** With a gateway, `--stolen` signs the revocation of a present or former registrar, which keeps exactly the certificates in the ledger and the table. It first imports the gateway's statements, since a restored directory may lack the delegation. A notary needs nothing: the verifiers ignore the log of a revoked key.
- **Tried first.** Refusing `--stolen` without `--admitted-by`. That blocks an urgent command, also for the other keys in it, and broke `restored_authority_undoes_accepted_loss.py`.
- **Cost.** An invited node that has not started, and a retired one that the ledger never saw, need a new key. A tester showed that the latter's signatures in receipts stop counting too, so `revoke` takes `--registrar-dir`, and says what it voids. Counting void signers that a notary has countersigned would count the thief's own members. Without a gateway nothing is voided, because an old ledger lacks most honest members.
- **Test.** `TestStolenRegistrarAdmitsNoFurtherMember`, with a mutation.
