# K16: `export "CID/name "` returned the sibling `name`

- **Found by** a tester, a model that did not write the code, at 42cce5c. `trailing_space_path.py`: exit 0 with another entry's content. `check` had the same fault.
- **Cause.** Both commands trimmed the whole argument, so that a pasted CID would work.
- **Fix.** `trimSource` trims the end only of an argument that has no path.
- **Test.** `TestPathKeepsTrailingSpace`.
- **Cost.** `CID/PATH` with a stray carriage return is now "no such entry".
