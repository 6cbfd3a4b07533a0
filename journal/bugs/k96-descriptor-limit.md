# K96: uploads exhausted a limit of 256 descriptors

- **Found by** `put_exhausts_descriptors.py`: `put` saved 769 of 3,000 files, because its 256 connections left no descriptor for them.
- **Fix.** A command's connections take under half of the limit, and the concurrency of uploads and of `restore` follows. All 3,000 are saved.
- **Test.** `TestArchiveCommandsFitTheDescriptorLimit`, with a limit of 64.
