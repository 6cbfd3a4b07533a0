# Slow downloads of files with large chunks were cut off

- **Found by** a model that did not write the code. Of 30 downloads at 250 kB/s of a file of 40 MiB with chunks of 1 MiB, one ended after 11 MiB.
- **It was no wrong answer.** The response had its `Content-Length`, and the client got an unexpected EOF.
- **Cause.** A file was admitted with the memory for chunks of 256 KiB, and took 12 MiB only as its read-ahead grew, after its first bytes. The last ones admitted then waited for memory, which the others held for longer than the 2 minutes of that wait.
- **Fix.** A file's first chunk reserves the whole read-ahead for chunks of its size, so a refusal is a 429.
- **Result.** With an in-memory node and real HTTP clients, 3 runs cut off 6, 1 and 1 downloads before, and none after. 16 or 17 were complete, against 15 to 18, and the others got 429.
- **Test.** `TestFileReservesItsReadAheadBeforeItsFirstByte`.

## Responses that grow after their start

- **Found by** another model that did not write the code. At 128 KiB/s, 15 of 32 downloads of a file whose later chunks are larger were cut off, 4 of a closed range, 2 of a CAR file, and 9 of 48 of the CAR file of a plain import with 5,000 files.
- **Cause.** No reservation at the start can know these needs. A refused response waited for a whole read-ahead, for at most 2 minutes, while the others kept theirs until they ended.
- **Fix.** A read-ahead is optional memory. Above 192 MiB, or while a response waits, every started one drains to 1 block and releases the rest. It resumes when that fits again. New requests leave the released memory free.
  A refused response waits only for what it needs with 1 block, and without a timeout.
- **Why each finishes.** A waiting response holds nothing, and needs at most 192 of 224 MiB. Each holder ends, or is closed as stalled, and new requests leave its need free for 2 minutes.
  A continued response widens only if that fits on top of its refused need, so it is not refused at the same block again unless others have grown.
- **Rejected.** Only removing the timeout: in the test, responses then pause for 192 s, which proxies do not wait for. Taking turns among responses: each turn repeats a CAR file's walk from its start.
- **Test.** `TestSteadyDownloadsReduceTheirReadAheadAndFinish`, `TestStartedResponseWaitsForMemoryAsLongAsItsClient`, `TestReducedReadAheadIsWithinItsReservationAndRecovers`. On real nodes, none of the four cases cuts off a download, and the slowest takes 13 s longer than the fastest. With later chunks of 4 MiB, whose needs exceed the budget, all 32 finish, in 209 to 490 s.
- **Cost.** While memory is short, a download takes one round trip for each block. If even the needs with 1 block exceed the budget, some responses pause until others end.

## One waiting response refused every new request for a tree

- **Found by** a third model that did not write the code, as a regression of the wait without a timeout. Beside 32 readers of 4 MiB records, a CAR file that needed 115 MiB never continued,
  and 228 of 229 requests for a file of 100 kB got 429.
- **Cause.** Reads of records did not leave the need of a waiting response free, so they overtook it for ever. Requests for trees did, for as long as it waited.
- **Fix.** Reads of records together leave that need free too, but always may take 32 MiB, so that waiting responses do not lock them out.
  All new requests yield to one wait for at most 2 minutes, as long as the wait lasted before it lost its timeout. That exceeds the 80 s of the largest record at the minimum rate.
  With 3 slow readers of that CAR file, two continued responses held 223 MiB, and even records of 100 kB got 429 for 171 s. Reads of up to 256 KiB now have a share of 16 MiB beyond these limits.
- **Test.** `TestNewRecordReadsYieldToAWaitingResponse`, `TestWaitingResponseRefusesNewTreeRequestsForABoundedTime`, `TestRecordReadsKeepAShareBesideWaitingResponses`,
  `TestSmallReadsSucceedWhileStartedResponsesFillTheBudget`.
- **Cost.** During those 2 minutes, as few as 8 records of 4 MiB are read at a time. After them the response has no priority, and continues once the load leaves its memory free.

## Slow CAR downloads refused files under a path

- **Found by** a fourth model that did not write the code. Beside 3 slow readers of that CAR file, an imported file of 256 KiB, or of 100 kB among 1,000 entries, got 429 for 150 s. One CAR client got no status line for 170 s.
- **Cause.** The share for small reads counted the path's directories, and applied neither to decoding nor to any stream. A started response waited with its header in the buffer of net/http.
- **Fix.** Every reservation can use the share of its `readClass`: reads of up to 256 KiB, lookups of up to 4 MiB, and any read of up to 8 MiB. Their limits descend, so slow streams cannot take the part of lookups, nor those the part of small reads. A started response flushes before it waits.
- **Why each still finishes.** The 32 MiB of medium reads fit beside the largest need of 192 MiB. The other classes exceed that only for responses of one block.
- **Rejected.** Limiting all large responses to 192 MiB together, which makes more of them wait and repeat their walk. One larger class for small reads, which 16 slow readers of 1 MiB would fill.
- **Test.** `TestTreesAreReadBesideLargeDownloads`, `TestEachReadClassKeepsAPartOfTheBudget`, `TestStartedResponseSendsItsStatusBeforeItWaits`. In the tester's case all 2,032 reads succeed.
- **Cost.** A large CAR response can now start in the medium share and then pause, where it got 429. With every class full, requests of up to 64 KiB have no part of their own. Enough slow clients still fill any class, and reads above 8 MiB get 429 while large responses fill the budget.
