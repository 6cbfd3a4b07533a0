# K1: a founder's new address outranked its eviction

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** An evicted founder that started with another address was `active` at once. Behind a partition both sides voted, and answered 404 for each other's records.
- **Cause.** Only the authority could sign incarnation 0, so a founder's first own record had incarnation 1, and kept the state.
- **Fix.** A founder signs its later records at incarnation 0. Only a return, or a lease rule, raises an incarnation.
- **Same kind.** A returned founder has incarnation 1, and rule 3 took it for a newcomer without records. It now counts as returning (`TestReturnedFounderIsListedAsReturning`).
- **Test.** `TestNewAddressOutranksNoLaterState/eviction`.
- **Cost.** `membership/` format 4 and peer protocol 5.
