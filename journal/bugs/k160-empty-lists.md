# K160: an empty list widened a revocation

- **Found by** `empty_except_file_revokes_all.py`, at 216cdb68.
- **Fix.** `--except` must list a member, and is read before anything else happens.
- **The same kind.** An empty flag value selected the default: another node for `leave --data-dir ""` and `--gateway ""`, all nodes for `devnet partition --from ""`, no receipt for `--receipt ""`, no digests for `prune-log verify --gateway ""`. The authority's list of such flags is replaced by one check on every command, with a list of exceptions, so that a new flag is covered.
- **Left as they are.** An empty `--file`, `--silent` or `--accept-losses` file makes its command do less. A `--registrar-dir` without a ledger was already an error. A list that is cut short after a whole line cannot be told from a short one.
- **Tests.** `TestExceptFileWithoutEntriesIsRefused`, `TestEmptyFlagValueIsRefused`.
