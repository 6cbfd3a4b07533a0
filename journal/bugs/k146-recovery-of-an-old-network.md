# K146: the recovery of an old network (partly fixed)

- **Found by** a model that did not write the code, with `recovery_of_old_network_blocks_revocations.py`.
- **Cause.** A recovery needs one revocation of 1 kB for every member that ever left. From 33,500 on, they exceeded one request, and every later `revoke` sent them again. From 60,500 on, the network file exceeded the 64 MiB that its readers accept.
- **Fixed.** Revocations are sent in pages of 4,096, the named ones first. No JSON file is written above the size that its reader accepts, so `revoke` fails and changes nothing.
- **Open.** More than about 60,000 former members still cannot be declared lost, and 30,000 keep the nodes busy for minutes. That needs one statement for all silent members of a generation, which changes the membership rules and needs a feature level. It was not attempted.
- **Tests.** `TestRevocationsAreSentInPages`, `TestUnreadableNetworkFileIsNotWritten`, and `TestKnownBugOldNetworkCannotDeclareItsFormerMembersLost`.
