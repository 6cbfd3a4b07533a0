# Recognizing a restored snapshot

Holders that came back with a snapshot or an empty disk could vote a saved record absent. [join-confirmation.md](join-confirmation.md) has the scripts and their failure counts.

| Option | Verdict |
| --- | --- |
| Wait for every member of the group, without 3 complete ones | Built. Alone it ends with the eviction of the holders. |
| Wait until they return or are revoked | Exact, but a restart of the whole network that one member does not survive would end 404 in its 7 cells. Not built. |
| Compare inode numbers or change times | Misses block-level and filesystem snapshots. Not built. |
| A progress mark that the panel remembers | Built. One append per heartbeat interval while records arrive, and nothing when idle. |

The mark is not tied to the sequence number of the member record, because a restore with a new address raises that before the first heartbeat.
With 5 empty disks the old code raised the alarm, and then cleared it: a node counted as empty only while it was catching up, which ends with the incomplete reconciliation. The loss is now saved until the node is complete.

Each part was removed in turn. Without the wait, the 2 short outages fail. Without the mark, or without the saved loss, the 5 long ones do.
