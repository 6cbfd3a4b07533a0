# `verify_prune_log.py --gateway ""` skipped the digests

- **Found by** a model.
- **Symptom.** With an empty URL, as from an unset shell variable, the script printed "valid" without fetching a record.
- **Cause.** It treated an empty option as an absent one.
- **Fix.** It exits with 2 and a usage error.
- **Test.** The case "empty URL" of `TestSecondVerifierRetriesTransientFailures`.
- **Cost.** None.
