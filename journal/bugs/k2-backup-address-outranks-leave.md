# K2: a new address from a backup outranked a leave

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** A leaver that started from a backup with a new address was `active` again without a join, and a partition then gave 404 for saved records.
- **Cause.** Addresses and states shared one sequence number, so a record signed from an old table could reach or pass that of a later state.
- **Fix.** The upper 32 bits of the sequence number count addresses, and are compared after the lower 32. Saved records keep their order, because their upper bits are zero. A node that learns of its finished leave from a peer returns as `leaving`.
- **Rejected.** Publishing addresses only under a lease: a node whose address has changed may need the new one to get a lease.
- **Test.** `TestNewAddressOutranksNoLaterState`, with a step back, a leave and a finished leave.
- **Cost.** As for K1.
