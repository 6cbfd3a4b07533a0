# `restore` gave up on files before its first read had finished

- **Found by** a tester, a model that did not write the code, at f30fe8d. At 6 Mbit/s, 4 of 8 files of 4 MiB failed with 429. 42cce5c has it too.
- **Cause.** A 429 was backpressure only after a success, and the 5 retries ended before the first large read did.
- **Fix.** In a request's first 30 s, another pending request of the client also makes it backpressure.
- **Test.** `TestRefusalsAreNotCountedBehindTheFirstRequest`.
- **Cost.** Concurrent requests to a gateway that refuses everything can take 30 s longer to fail.
