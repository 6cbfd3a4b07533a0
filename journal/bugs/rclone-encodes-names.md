# The documented rclone command renamed and merged names with control pictures

- **Found by** a tester, a model that did not write the code. 42cce5c has it too. `‛quoted’` became `‛‛quoted’`. Of `Icon\r` and `Icon␍` one file remained, in one run with the other's bytes. rclone 1.60 exited 0.
- **Cause.** rclone converts the names of the gateway's index to its local encoding, and the conversion is not one-to-one. The index is right.
- **Fix.** The documented command has `--local-encoding Slash,Ctl,Del,Dot`, with which every tested name stays unchanged.
- **Failed attempts.** `None`, `Slash,Dot`, `Slash,Dot,Ctl` and `Slash,Ctl,Del,Dot,InvalidUtf8` all change names.
- **Test.** `TestDocumentedRcloneCommandCopiesEveryName`.
- **Cost.** The flag is not for Windows, where rclone has to replace forbidden characters. `fenwick export` does not use rclone's encoding.
