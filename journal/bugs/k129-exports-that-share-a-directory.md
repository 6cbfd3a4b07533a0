# K129: a second export removed the first one's partial file, and one edited file stopped an export

- **Found by** a tester, a model that did not write the code, at aa26e3ce (`second_export_removes_partial_file.py`, `export_stops_at_edited_file.py`).
- **Cause.** A temporary file that was too small to resume, or locked, was removed as a leftover. Only missing and withheld entries let an export continue.
- **Fix.** A temporary file is locked until it has its name, and a locked one stays. Small files wait for their shared sync without a descriptor, so their writer writes them again if they vanish. A file that another run has finished is compared. `restore` does the same. An export continues past any error of one entry, and otherwise says that it stopped early.
- **Rejected.** A lock on the output directory: it misses a run in a subdirectory, and would refuse unrelated exports. A process ID in the name: containers share those.
- **Test.** `TestSecondWriterKeepsTheTemporaryFileOfTheFirst`, `TestRunsThatShareAnOutputDirectorySucceed`, `TestExportContinuesPastEntriesWithOtherContent`.
- **Cost.** Two more system calls for each file above 64 KiB.
