# K54: a node died when the reader of its log exited

- **Found by** a tester, a model that did not write the code, at 42cce5c. `closed_log_pipe.py`: SIGPIPE at the next log line, which systemd counts as a clean exit.
- **Cause.** The Go runtime ends a process that writes to a broken standard error, unless it ignores SIGPIPE.
- **Fix.** `node` ignores it, and loses the log lines.
- **Test.** `TestNodeOutlivesReaderOfItsLog`.
- **Cost.** None.
