# One failed write stopped a registrar until its restart

A tester, a model that did not write the code, filled a registrar's filesystem during a `join` at e6934d51. After space was freed, every `join` and `invite` failed with "EOF", and health was "ok".

**Cause.** The ledger counted a new slot before it had written it, and each admission reads the latest slots. After a failed fsync, a repeated request would also have got a certificate that was not durable.

**Fix.** A slot counts once its fsync has succeeded.

**Test.** `TestRegistrarRecoversFromAFailureAtEveryStep`. The earlier test followed each failure with a restart. **Cost.** None.
