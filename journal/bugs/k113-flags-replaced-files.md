# K113: `import --manifest` destroyed an existing file

- **Found by** a tester, a model that did not write the code, at aa26e3ce (`import_manifest_overwrites_input.py`, `failed_import_leaves_passing_manifest.py`). The flag emptied a bag's manifest, or the input itself, and a failed import left a partial list that `check` passed.
- **Cause.** The file was truncated before anything else. `get -o`, `bench --timeline` and `--upload-log` also replaced whatever was at their path. A second tester lost a file to a failed `get -o` in a set-group-ID directory (`get_overwrites_in_place.py`).
- **Fix.** `outputfile.CheckOverwrite` allows only an absent or empty file, a device, a pipe, or the command's own output, which for `--manifest` is a list of blocks. The list is collected in an unnamed file, and written once every block is saved. Where a rename cannot stand for the file, as for a link, the file is extended first, so that a full disk leaves it as it was.
- **Rejected.** Refusing every existing manifest: nightly imports reuse one path. `get -o` refused other content for a short time, but overwriting is its documented and released behaviour, so it only got the safer write in place.
- **Limit.** A kill or an I/O error within that last write in place can mix two lists.
- **Test.** `TestManifestReplacesOnlyAnEarlierOneAfterSuccess`, `TestFailedReplaceKeepsTheFile`, `TestFailedGetKeepsOutputFile`.
- **Cost.** A manifest needs twice its space for a moment.
