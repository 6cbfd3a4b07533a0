# Truncated logs that 42cce5c kept for others passed the audit

- **Found by** a model that read the code, and its variants by one that tested the first fix.
- **Symptom.** On real processes, members of 42cce5c with 36 MB kept 524,288 of the 800,967 bytes of a leaver's log. After the upgrade, `fetch --all` and `verify` exited 0, with notices, although 6,072 of 12,216 deletions were missing.
- **Cause.** Those copies have no [manifest](k18-partial-log-handover.md), and any prefix of a log is valid.
- **First fix, replaced.** The fetch failed if such a copy ended with a torn tail or a seal. That missed a copy that ended exactly between two entries, and a truncated second leave behind a longer mirror (11,401 of 34,203 deletions missing) or a longer first leave (9,617 of 28,851).
  We concluded that no fix existed, because each stricter check also failed some complete log. That assumed that a complete log must pass.
- **Fix.** The rule asked for evidence of truncation; it now asks for evidence of completeness. Only a manifest of the last leave is that, so a copy without one is saved and fails the fetch. So does a departed node whose files have no marker.
  This removed the check of the last file, the search for deletions that only a leaver makes, and two notices.
- **Tests.** `TestCopyWithoutManifestFailsTheFetch`, `TestFinalMarkerOfACopyWithoutManifestIsReset`, `TestDepartedNodeWithoutMarkerNeedsAKeptLog`.
- **Cost.** Audits of a network with such a copy exit 1 until it expires, even if it is whole.
