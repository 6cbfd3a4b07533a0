# K15: rclone exited 0 with files missing

- **Found by** a tester, a model that did not write the code, at 42cce5c. `rclone_omits_files.py`: up to two thirds of the files, on a busy or briefly cut-off gateway.
- **Cause.** rclone sends a `HEAD` for each file and omits the file after any failure. A `HEAD` reserved 4 MiB like a download, and failed at the first refusal.
- **Fix.** A `HEAD` under `/ipfs` reserves only what it reads, and retries "busy" and "unavailable" for 20 s. No answer of a gateway that stays cut off makes rclone report the file,
  short of a false 200, so the documented command also has `--http-no-head`, with which every failure is that of a `GET`.
- **Test.** `TestTreeHeadOutlastsTemporaryFailures`.
- **Cost.** A `HEAD` under `/ipfs` gets its 429 or 503 after 20 s.
