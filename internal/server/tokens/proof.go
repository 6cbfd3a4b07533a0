package tokens

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// A request for /healthz with ChallengeHeader gets ProofHeader, if it comes from the node's machine.
const ChallengeHeader, ProofHeader = "Fenwick-Challenge", "Fenwick-Proof"

// ComputeProof shows that the server of a TCP connection has the token secret, without revealing it.
// A listener that relays the challenge to that server gets the proof of another connection.
func ComputeProof(secret, challenge, clientAddress, serverAddress string) string {
	digest := hmac.New(sha256.New, []byte(secret))
	fmt.Fprintf(digest, "fenwick gateway proof 1 %q %q %q", challenge, clientAddress, serverAddress)
	return hex.EncodeToString(digest.Sum(nil))
}
