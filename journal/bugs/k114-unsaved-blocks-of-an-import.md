# K114: `import` exited 0 for blocks that it had not seen saved

- **Found by** a tester, a model that did not write the code, at aa26e3ce (`import_trusts_unsaved_parent.py`, `truncated_car_part_accepted.py`).
- **Cause.** `--parent` counted every block below a readable directory as saved, although only the top of an import waits for its children. go-car reports a file that ends after a section's length, or between the blocks of version 2, as a clean end.
- **Fix.** The uploader has no way left to skip a record without a confirmation. `--parent` only names the keys to ask for, instead of a sample. `ImportCAR` compares the offset of the end with that of the last block and with the header.
- **Rejected.** Saving each directory after its children: anyone can store a directory block, and earlier releases have.
- **Limit.** Version 1 has no length, so a part without links that is cut exactly between two blocks is a valid file.
- **Test.** `TestImportSendsTheUnsavedBlocksOfItsParent`, `TestTruncatedCARIsRefusedWithoutLinks`. `TestImportWithParentSendsOnlyChanges` no longer bounds the confirmations, which was the fault.
- **Cost.** `--parent` with 1% of 50,000 files changed takes 1.7 s, as a plain rerun does, against 0.5 and 0.6 s (2 runs each, 12 nodes on 3 cores). That is 0.4 of the first import, and misses the target of 0.2. A block of the parent that the gateway withholds now fails the import, as it does without `--parent`.
