# K91: the member table was cut after 3 minutes despite progress

- **Found by** `members_download_truncated.py`: 9.5 of 12.5 MB arrived.
- **Cause.** `WriteTimeout` is absolute, and JSON documents were sent in one write.
- **Fix.** Every large response uses the writer of record downloads, which renews the deadline for each chunk. That replaces a second writer for streams.
- **Test.** `TestLargeDocumentLastsWhileItProgresses`.
