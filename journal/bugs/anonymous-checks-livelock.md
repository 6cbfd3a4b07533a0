# Refused checks without a token used up the rate limit

- **Found by** a model that did not write the code. With 100 clients that honoured `Retry-After`, an idle gateway answered no check and refused 1,550 in 30 s.
- **Cause.** Each request took one key before its body, against slow bodies, and kept it when it was refused. The retries took all that the shared bucket gained.
- **Fix.** That key is returned once the body has arrived and is valid.
- **Option that failed, by reasoning.** Charging it only to the client's own bucket leaves the same fault for clients behind one address.
- **Test.** `TestCheckWithoutTokenIsLimited`.
- **Cost.** A check costs its keys, without the further one.
