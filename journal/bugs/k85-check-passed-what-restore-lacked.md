# K85: `check` passed a file that `restore` could not find

- **Cause.** `import` stores a file above 256 KiB as blocks. `check` derived their keys from the local file, which is gone when `restore` is needed. So a pass did not show that the manifest sufficed.
- **Fix.** Both commands find such a file only through `--cid`, with the same code, and verify it against the manifest's checksum. A local copy now only saves `check` the download.
- **Rejected.** No record can map a checksum to a CID, because its key is its own hash. Storing each file whole as well doubles the space, and ends at 4 MiB.
- **Same kind.** Unlike `put`, `import` stored its own unfinished output if that was inside the directory, and had neither `-` nor `--skip-special`.
- **Tests.** `TestCheckPassesOnlyWhatRestoreCanWrite`, `TestImportTreatsInputAsPutDoes`.
