# The Python verifier called a log invalid after one gateway error

- **Found by** a tester, a model that did not write the code.
- **Symptom.** With `--gateway`, one 503 gave `invalid:` and exit status 1.
- **Cause.** Every failed download counted as a verdict, and a truncated body as other bytes.
- **Fix.** It retries transient failures, and then exits 2. Only a 404 or wrong bytes make the log invalid.
- **Test.** `TestSecondVerifierRetriesTransientFailures`.
- **Cost.** An unreachable gateway is reported after 2 minutes, unless `--retry-timeout` is lower.
