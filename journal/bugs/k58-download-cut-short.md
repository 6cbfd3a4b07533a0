# K58: another client's reads cut a running download off

- **Found by** a tester, a model that did not write the code, at 42cce5c. `download_cut_by_restore.py`.
- **Cause.** Each block passed the link's admission again, and "busy" ended the response like an unreadable block.
- **Fix.** Once a file or an index is admitted, a busy block is retried for up to 2 minutes. An unavailable one still closes the connection.
- **Test.** `TestBusyLinkDoesNotCutDownloadShort`.
- **Cost.** An admitted download keeps its reservation while it waits.
