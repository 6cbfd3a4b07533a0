# An export could not finish on a slow downlink

- **Found by** a tester, a model that did not write the code, at 9f7c061. At 3 and 5 Mbit/s, `export` of 40 files of 8 MiB exited with 429 after about 6 minutes.
- **Cause.** It has over 320 requests in progress, of which the gateway admits a few dozen, in no order. The client counted the 429s of a request that was 5 minutes old, although others succeeded.
- **Fix.** The commands have no such bound, because their work is finite: a 429 counts only after 30 s without any success. That also covers `put`, `import` and `restore`. The Go client keeps its default of 5 minutes.
- **Test.** `TestCommandRetriesARefusedRequestWhileItsOthersSucceed`. On processes, the export at 5 Mbit/s finished (1 run).
- **Cost.** A request that the gateway always refuses is reported only once the command's others have ended.
