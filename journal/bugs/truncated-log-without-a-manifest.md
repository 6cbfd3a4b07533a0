# Truncated logs that 42cce5c kept for others passed the audit

- **Found by** a model that read the code.
- **Symptom.** On real processes, members of 42cce5c with 36 MB kept 524,288 of the 800,967 bytes of a leaver's log. After the upgrade, `fetch --all` and `verify` exited 0, with notices, although 6,072 of 12,216 deletions were missing.
- **Cause.** Those copies have no [manifest](k18-partial-log-handover.md), and any prefix of a log is valid.
- **Fix.** `fetch --all` fails if such a copy of a leaver's log ends with a torn tail or a seal. 42cce5c stopped only after a chunk of 512 KiB or after a file, and a complete log ends with neither.
  This also applies after a revocation of the leaver, which a tester found the first fix to miss.
- **Limit.** A chunk that ends exactly between two entries looks complete, so the notice stays. No fix exists, because the files equal those of a shorter log: `TestKnownBugCopyTruncatedBetweenEntriesPasses` is expected to fail.
- **Tests.** `TestTruncatedCopyWithoutManifestIsIncomplete`, `TestRevocationDoesNotHideATruncatedCopy`.
- **Cost.** Audits of a network with such a copy exit 1, as for any partial copy.
