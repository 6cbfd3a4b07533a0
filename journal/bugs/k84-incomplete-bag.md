# K84: a bag passed with a file that was never archived

- **Found by** `bag_with_short_manifest_passes.py`, at a6acd1e.
- **Cause.** Only `manifest-sha256.txt` was read. BagIt 0.97 lets a file be in just one of several manifests, and a file may be added after bagging.
- **Fix.** `check` and `restore` process every listed file, and then fail if `data/`, another manifest, `fetch.txt` or the file count of `Payload-Oxum` shows a further one. Names are compared in NFC. They are held in memory, for bags only.
- **Test.** `TestBagWithUnlistedPayloadFails`.
