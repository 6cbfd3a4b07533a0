# Slow downloads of files with large chunks were cut off

- **Found by** a model that did not write the code. Of 30 downloads at 250 kB/s of a file of 40 MiB with chunks of 1 MiB, one ended after 11 MiB.
- **It was no wrong answer.** The response had its `Content-Length`, and the client got an unexpected EOF.
- **Cause.** A file was admitted with the memory for chunks of 256 KiB, and took 12 MiB only as its read-ahead grew, after its first bytes. The last ones admitted then waited for memory, which the others held for longer than the 2 minutes of that wait.
- **Fix.** A file's first chunk reserves the whole read-ahead for chunks of its size, so a refusal is a 429.
- **Result.** With an in-memory node and real HTTP clients, 3 runs cut off 6, 1 and 1 downloads before, and none after. 16 or 17 were complete, against 15 to 18, and the others got 429.
- **Limit.** A CAR file, a range with an end, and a file whose later chunks are larger still grow after their start, and can wait as documented.
- **Test.** `TestFileReservesItsReadAheadBeforeItsFirstByte`.
