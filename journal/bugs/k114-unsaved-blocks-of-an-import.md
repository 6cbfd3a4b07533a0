# K114: `import` exited 0 for blocks that it had not seen saved

- **Found by** a tester, a model that did not write the code, at aa26e3ce (`import_trusts_unsaved_parent.py`, `truncated_car_part_accepted.py`).
- **Cause.** `--parent` counted every block below a readable directory as saved, although only the top of an import waits for its children. go-car reports a file that ends after a section's length, or between the blocks of version 2, as a clean end.
- **Fix.** The uploader has no way left to skip a record without a confirmation. `--parent` only names the keys to ask for, instead of a sample. `ImportCAR` compares the offset of the end with that of the last block and with the header.
- **Rejected.** Saving each directory after its children: anyone can store a directory block, and earlier releases have.
- **Limit.** Version 1 has no length, so a part without links that is cut exactly between two blocks is a valid file.
- **Test.** `TestImportSendsTheUnsavedBlocksOfItsParent`, `TestTruncatedCARIsRefusedWithoutLinks`. `TestImportWithParentSendsOnlyChanges` no longer bounds the confirmations, which was the fault.
- **Cost.** `--parent` with 1% of 50,000 files changed takes 1.7 s, as a plain rerun does, against 0.5 and 0.6 s (2 runs each, 12 nodes on 3 cores). That is 0.4 of the first import, and misses the target of 0.2. A block of the parent that the gateway withholds now fails the import, as it does without `--parent`.

## Winning some of it back

The same tree, with 12 nodes and the client on 2 cores, in 2 alternating clusters of each build with 3 runs each. The first import took 5.3 to 5.9 s.

| `--parent` | Seconds | CPU-seconds of the nodes | Of the client |
| --- | --- | --- | --- |
| Before | 1.90 to 2.12 | 2.03 to 2.33 | 1.4 to 1.6 |
| Adjacent keys of one cell share a group's digest, a ranking and a holder's decision | 1.71 to 2.12 | 1.61 to 1.93 | 1.5 to 1.7 |

A holder decides for a run of keys at once only if their whole range is one cell with the named group, in which it may give receipts. That implies the rule for each key, which decides every other run (`TestRunOfABatchGetsTheReceiptsOfItsKeys`, with three mutations).

**The target is still missed, at 0.33.** It allows 2.1 CPU-seconds. The client needs 1.5, and the holders' reads of 5 copies 0.6, before any message. Answering from the index would confirm damaged copies, and a local list of saved trees would miss an accepted loss.
