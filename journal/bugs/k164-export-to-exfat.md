# K164: an export to exFAT stopped at a link, and merged directories

- **Found by** `export_to_exfat.py`, also with `--case`, at 216cdb68.
- **Fix.** `ENOSYS`, `EOPNOTSUPP` and `EMLINK` concern one entry. If `mkdir` finds an entry, `export` and `restore` require its exact name in the parent's listing.
- **Options.** Inode numbers do not show an alias on FUSE, which may give each spelling its own. Folding the names ourselves would need each filesystem's rules, and would refuse such trees where they are valid.
- **Limit.** Two files with such names and the same content become one without a message. Either name then gives the right bytes.
- **Tests.** `TestExportReportsWhatExFATCannotTake`, `TestDirectoryUnderAnotherSpellingIsRefused`.
