# A restore failed on a slow downlink with a long round trip

- **Found by** a tester, a model that did not write the code, at 6979674. At a round trip of 40 ms, a default `restore` failed for 8 or 9 of 12 files of 3.1 MB at 2.5 Mbit/s, and for 21 to 23 of 32 at 4 Mbit/s.
- **Cause.** Each read kept up to 84 parts pending on parallel connections, whatever the link's rate. The link carried about twice the files' size, and admitted reads reached their deadline. Packet loss was not measured.
- **Fix.** For 30 s after the downlink has been measured below 4.8 Mbit/s, a read uses the main connections and a third of that window.
- **Test.** `TestReadsUseNoParallelConnectionsOnASlowDownlink`. On processes, 7 of 7 restores at 2.5 to 4 Mbit/s were complete, with at most 1.32 times their size received.
- **Cost.** On such a link, a lost packet delays a holder's later parts too.
- **Failed attempt.** With only a client that waits 90 s instead of 30 s for its first success, 3 of 4 restores of 12 files still failed.
- **Limit.** The first reads start before the rate is known, so the first file can take over 40 s.
