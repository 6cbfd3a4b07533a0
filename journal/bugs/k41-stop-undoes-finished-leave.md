# K41: a stop at the end of a leave made the node rejoin

- **Found by** a tester, a model that did not write the code, at 42cce5c.
- **Symptom.** A node that was stopped between its departure and the file `left` joined again. So did one that had left under the first release, which wrote no such file (part of K67).
- **Cause.** A start took every `departed` record of its own for an eviction.
- **Fix.** The departure is saved before it is published. A start that finds it announces it again, writes `left` and exits, unless it has `--rejoin`.
- **Test.** `TestFinishedLeaveLastsUntilRejoin`.
- **Cost.** One fsync per leave. Deleting `left` no longer stands in for `--rejoin`.
