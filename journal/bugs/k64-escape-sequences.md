# K64: `export` printed a stored name's escape sequences

- **Found by** a tester, a model that did not write the code, at 42cce5c. `export_escape_sequence.py`.
- **Cause.** Filesystem errors contain the raw path.
- **Fix.** `export` quotes the name, and the final error of every command and the messages of the archive commands have their control characters escaped.
- **Test.** `TestExportQuotesStoredNames`.
- **Cost.** None.
