# A large write was not retried after a member had needed the whole record

- **Found by** a model that read the code. In the simulator, one member could not assemble the record. The write then got 503 after 25 s if 3 other replies were lost, and after 6 s if the copy took that long and 3 members had been busy once.
- **Cause.** Sending the whole record moved the attempt's deadline from 4 s to the end of the request, for good.
- **Fix.** The earlier deadline applies again once every whole copy has its reply.
- **Test.** `TestWriteIsRetriedAfterAWholeCopy`. It was not reproduced on processes.
- **Cost.** None measured.
- **Limit.** No request is repeated while a whole copy is unanswered.
