# A steady upload through a tunnel timed out after 45 s

- **Found by** a tester, a model that did not write the code, at c80ea2a7. Through a tunnel with a window of 2 MiB and 64 KiB/s, every attempt to `put` 4 MiB ended with "timeout awaiting response headers".
- **Cause.** The transport's `ResponseHeaderTimeout` starts when the body is in the socket's buffer, not when the gateway has it.
- **Fix.** Each request has its own timeout: 45 s, plus its body's transfer at the gateway's minimum of 32 KiB/s.
- **Test.** `TestResponseTimeoutIncludesTheTransferOfABufferedUpload`, which failed before the fix. The tester's case passes in 65 s.
- **Cost.** An upload of 4 MiB notices a silent gateway after 173 s instead of 45 s. A request makes 4 more allocations (86 for a small `Get`).
