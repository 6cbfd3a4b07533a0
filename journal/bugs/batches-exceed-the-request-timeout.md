# A batch, or an upload with a receipt, exceeded the request timeout

- **Found by** a tester, a model that did not write the code, on real processes at 4e29e7c6.
- **Symptom.** With hung fsyncs on 3 of a group, `POST /v1/batch` answered after 28.5 s, and a single write after 25.0 s.
- **Cause.** The single requests that follow a batch's first attempt each started a new timeout. So did the collection of a receipt after an upload, which could take 50 s in all.
- **Fix.** One deadline runs from the start of the request. An upload whose receipt is late gets 503, which says that the record is saved.
- **Tests.** `TestBatchWriteEndsWithinTheRequestTimeout` and `TestBatchReadEndsWithinTheRequestTimeout` in the simulator, and `TestUploadAndReceiptShareOneTimeout`.
- **Cost.** The single requests of a batch have up to 4.5 s less.
