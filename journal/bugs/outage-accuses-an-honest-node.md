# An outage during `fetch --all` accused an honest node

- **Found by** a tester, a model that did not write the code, at 3940a40. It was a regression of [the comparison of kept copies](kept-copy-identity.md).
- **Symptom.** After a failed download the output called a log rewritten, and a `.conflict-` file stayed. After failed listings it called a log discarded. The exit status of 1 was right.
- **Cause.** A kept copy was compared with the mirror's outdated file, and a copy that could not be listed counted as missing.
- **Fix.** A copy that only extends a file whose download has failed is no branch. A failed listing is reported as that alone.
- **Tests.** `TestOutageAccusesNoNode`. `TestOwnFileThatIsShorterThanAKeptCopyIsReported` is its control.
- **Cost.** None.
