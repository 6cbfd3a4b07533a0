# The second verifier called a log invalid under a wrong URL

- **Found by** a model that read the code.
- **Symptom.** With a wrong path in `--gateway`, `tools/verify_prune_log.py` printed "invalid" and exited with 1 for a valid log.
- **Cause.** It took every 404 for the network's answer that the record is absent.
- **Fix.** As in the Go client, only a body with the code `not_found` and the record's key is that answer. Any other 404 gives exit code 2 and no verdict.
- **Second case.** A tester, a model that did not write the code, used a URL with a fragment or query, under which the dashboard came back with 200. Bytes with another hash now give no verdict either.
- **Test.** `TestSecondVerifierRetriesTransientFailures`. Its case "absent" now sends a gateway's body in place of a bare 404.
- **Cost.** A proxy that replaces error bodies turns the verdict on a lost record into "no verdict".
