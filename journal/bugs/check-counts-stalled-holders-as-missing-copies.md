# `check` called records with 7 copies `low` during a latency spike

- **Found by** a model that did not write the code, testing [the earlier fix](check-counts-timeouts-as-missing-copies.md).
- **Symptom.** Once the round trip between 8 real processes rose from 20 ms to 4.4 s, all 30 records were `low 0/7` or `low 1/7`, in 2 of 2 runs.
  With the fix they were `unknown`, in 2 of 2 runs and in all 18 checks of a spike of 3 minutes.
- **Cause.** A round neither challenges nor awaits a stalled holder, and the check took every stalled holder for down.
- **Fix.** Such a holder counts as unfinished until `rpc.Client.IsDown` holds: its connection or a dial has failed, or a timeout is 30 s old, and no reply has followed. Only the check's result uses this.
- **Limit.** A holder that is too slow for any reply in 30 s, or for a dial, looks like one that is down.
- **Tests.** `TestCheckDoesNotCountStalledHoldersAsMissingCopies`, `TestCheckCountsDownHoldersAsMissingCopies`.
- **Cost.** Holders that stop without closing their connections give `unknown` before `low`. With 3 paused holders, records were `unknown` after 25 s and `low` after 33 s. With 3 killed ones, they were `low` at once. Both verdicts exit 1.
