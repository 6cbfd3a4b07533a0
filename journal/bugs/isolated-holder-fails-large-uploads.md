# A holder that is cut off from the others fails large uploads on a slow uplink

- **Found by** a tester, a model that did not write the code, on real processes at c878e73 (8 of 8 uploads; 4 of 4 at 42cce5c).
- **Symptom.** A gateway with 6 Mbit/s reaches all 7 holders, but one of them reaches no other. Each upload of 4 MB gets 503 or 429 after 25 s, and takes 6 s without that fault.
- **Cause, by reading.** `HandleWritePart` answers OK for a part that it has delivered to nobody. No member can assemble the record, so the gateway sends 7 whole copies at once.

**Fix.** Such a relay answers "incomplete", and its parts go to others. If 3 relays do, each member gets a whole copy. `TestLargeUploadOnASlowUplinkSurvivesAnIsolatedHolder`.
