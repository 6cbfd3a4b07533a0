# A finished leave with corrupt copies was shown as a failure

- **Found by** a model, by reading the fix of the `leave` command. The status said `no_lease`, and the dashboard "Not responding".
- **Cause.** Since the fix of K42 a leaver may keep corrupt copies, and both still required an empty store.
- **Fix.** `health.HasLeft` is the one rule of the status and of `fenwick leave`.
- **Test.** `TestEvaluate`.
- **Cost.** None.
