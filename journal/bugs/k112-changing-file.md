# K112: a torn copy of a changing file was saved

- **Found by** a tester, a model that did not write the code, at aa26e3ce (`import_of_changing_file.py`). `import` exited 0 with a state that the file never had. `put` read in the same way.
- **Cause.** Nothing compared the file before and after the read.
- **Fix.** Both read through `inputfile.NewReader`, also from a redirected stdin. Another size or modification time fails the file. If its change time is new, or under a minute old, it is read again and the hashes must agree.
- **Rejected.** Timestamps alone: they miss a write in the same tick, to a dirty mapped page, or with a restored time, and a new hard link would fail. Always reading twice: that doubles the disk's work for an archive of old files.
- **Limit.** Writes to a mapped page that has been dirty for over a minute, as on tmpfs, leave no trace. The blocks read before the failure stay saved, without a root.
- **Test.** `TestReaderFailsOnlyIfTheContentChanges`, `TestChangingFileIsNotSaved`, `TestImportFailsForAFileThatChanges`.
- **Cost.** With 12 nodes on 3 cores and files that had just been written, 50,000 files of 1 KB and one of 100 MiB took 3.9 and 4.4 s, against 3.3 and 3.8 s. One file of 400 MiB took 6.2 and 6.6 s, against 5.7 and 5.8 s.
  Those runs were mostly noise. In 12 alternating pairs of `--parent` on the first tree, the client takes 1.39 to 1.66 CPU-seconds, and 1.12 to 1.40 without any check. The difference of 0.3 is 3% of a first import's CPU time, and the second read is about half of it. It was left as it is.
