# K56: stalled small downloads blocked reads, and steady ones were closed

- **Found by** a tester, a model that did not write the code, at 42cce5c. `stalled_small_downloads.py`, `steady_download_closed.py`.
- **Cause.** Only downloads above 64 KiB could be closed, and the coalesced write of a small one was not timed. The measure was one blocked write, but Linux wakes a writer only after a third of the send buffer has drained.
- **Fix.** Every download can be closed, and every write is timed. `TCP_NOTSENT_LOWAT` makes writes follow the client, and a client may be two chunks ahead of the minimum rate, because a receiver reopens its window in large steps.
- **Test.** `TestStalledSmallDownloadIsClosed`, `TestWritesFollowProgressOfClient`.
- **Cost.** A map entry for each read. A download that stalls after a fast start is closed after up to 15 s, not 5.
