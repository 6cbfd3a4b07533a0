# `Range: bytes=-0` got an invalid 206

- **Found by** a tester, a model that did not write the code, by reading. The reply had `Content-Range: bytes 25-24/25`; so had any suffix of an empty record.
- **Cause.** `http.ServeContent` accepts a suffix of no bytes.
- **Fix.** The gateway answers 416, or 200 for empty content.
- **Test.** `TestReadHeaders`.
- **Cost.** None.
