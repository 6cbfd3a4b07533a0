# The audit accused a rejoined member that had archived its oldest log file

- **Found by** a tester, a model that did not write the code, at 42cce5c. After a leave and `--rejoin`, the operator moved a sealed file out. `fetch --all` reported a rewrite, or fetched a log that `verify` rejected.
- **Cause.** Copies were merged by file name, so the unsealed prefix from the leave stood in for the archived file. A second leave had the same effect.
- **Fix.** A kept file that is intact and as long as its manifest says, but unsealed although a later file exists, is left out together with its predecessors.
- **Test.** `TestCopyFromEarlierLeaveDoesNotReplaceArchivedFiles`.
- **Cost.** Each fetch downloads that one file again.
- **Failed attempt.** That rule alone also dropped a *truncated* file of a leaver, so a second tester got a damaged log through the audit. A file that one hand-over lists before another is now never left out
  (`TestTruncatedFileOfLeaverIsNotTakenForAnEarlierLeave`), and a second leave removes the older names from the manifest. If that keeper then leaves too, the names return and `verify` rejects the old prefix.
