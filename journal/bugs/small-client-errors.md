# Four small faults of the clients and their documents

- **Found by** a tester, a model that did not write the code, at 42cce5c. `restore` called a correct file above 4 MiB "other content". A gateway URL under `/ipfs/` gave `ErrNotFound`. The documented curl commands saved an error's body and exited 0. rclone left out symbolic links.
- **Cause.** `restore` did not hash such a file, and the client trusted the code `not_found` whatever it was about.
- **Fix.** `restore` hashes a file of any size. `Get` returns `ErrNotFound` only if the message names the key. The commands have `--fail`.
  rclone's HTTP backend has no symbolic links, and serving a link as a file would give wrong content, so the manual states that.
- **Test.** `TestRestoreAcceptsLargeExistingFile`, `TestWrongURLUnderTreeIsNotErrNotFound`.
- **Cost.** None.
