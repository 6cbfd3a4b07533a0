# The audit passed although the end of a running member's log was zeroed

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061. 42cce5c has it too.
- **Symptom.** The last blocks of a node's newest log file turned to zeros. `fetch --all` and `verify` exited 0 without about half of its deletions.
- **Cause.** A running node recounted its deletions only if the file had shrunk, and zeros after the last commit marker look like a torn tail.
- **Fix.** It also recounts if the file does not end in a commit marker. `verify` reports any damage before one.
- **Test.** `TestZeroedTailOfTheOpenLogIsALoss`.
- **Cost.** A read of 16 bytes for each listing.
