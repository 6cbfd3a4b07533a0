# A notary that lacks space removes logs that audits require (open)

**Found** by seed 503 with `-sim.departures 24` at 6e49002d, whose notary restarts with a full quota. The audit reported that it had withheld a network log.

**Cause.** A notary removes its oldest logs once they take 3/4 of a twentieth of its capacity. Audits require every witnessed log of the last 25 days. At 182 MB a day, the two conflict below about 125 GB.

**Not attempted.** The notary should keep recent logs, and stop attesting with an alarm once they fill its share.
