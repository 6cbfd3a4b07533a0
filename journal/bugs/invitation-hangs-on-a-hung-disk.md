# A request for an invitation never ended on a hung disk

- **Found by** a model that did not write the code. With a frozen filesystem, `POST /v1/invitations` had no answer after 60 s.
- **Cause.** The handler waited for the ledger's fsync, and later handlers for the ledger's mutex, without a timeout.
- **Fix.** The call goes through the gateway's `diskCalls`: 503 after 5 s, and at once while that call is overdue. An invitation that is saved later admits nobody, because its secret was never returned.
- **Test.** `TestInvitationIsRefusedWhileTheDiskHangs`.
- **Cost.** A disk whose fsync takes over 5 s creates no invitation.

## Redemptions

`fenwick join` gives up on its own timeout, but each of its attempts left a handler of the registrar waiting for the same mutex. A redemption now waits 5 s for it, and is then answered "busy", which the command repeats. The one call that is in the fsync stays there; repeating it returns the same certificate. `TestRedemptionIsRefusedWhileTheDiskHangs` shows it.
