# The redirect for an unclean path escaped it twice

- **Found by** a tester, a model that did not write the code. 42cce5c has it too. rclone asks for a top-level name with a colon as `/ipfs/CID/./scan%2012:30.jpg`, was redirected to `scan%252012:30.jpg`, and got 404. If a sibling had the escaped name, the client got that file's bytes with 200. So did `curl -L` with `//` in the URL.
- **Cause.** `http.ServeMux` of Go 1.26 cleans the escaped path, and then escapes the result again for `Location`.
- **Fix.** The gateway redirects an unclean path itself, before the `ServeMux` sees it. A directory with one `.` segment is served in place, with links that keep the segment as `%2E`.
- **Failed attempt.** With the redirect alone, rclone copied nothing from `Volume 1: Letters/` and exited 0. It ignores links that do not resolve below the path that it requested, and resolution removes an unescaped `.`.
- **Test.** `TestRedirectToCleanPathKeepsEscaping`, `TestIndexLinksResolveBelowDotSegment` and `TestDocumentedRcloneCommandCopiesEveryName`.
- **Cost.** None.
