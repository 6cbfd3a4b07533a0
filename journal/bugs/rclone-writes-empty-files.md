# The documented rclone command exited 0 with empty files

- **Found by** a tester, a model that did not write the code, at f30fe8d. After an outage of 70 s, 2 or 3 of 300 files had no bytes, and a rerun kept them.
- **Cause.** The gateway sent 200 before it had read the first block, and then closed the connection. With `--http-no-head`, from the fix of [K15](k15-rclone-omits-files.md), rclone does not know the size, and takes an unexpected end within its first 100 KiB for the end of a small file.
- **Fix.** The status waits for the first byte, so that failure is a 503. The documented command also has `--streaming-upload-cutoff 0`, with which rclone reports every broken connection.
- **Test.** `TestUnreadableFirstChunkIsAnErrorResponse`.
- **Cost.** None.
