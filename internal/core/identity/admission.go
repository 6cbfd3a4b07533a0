package identity

// Admission is the content of a certificate file.
type Admission struct {
	Certificate
	// Contacts are members that were active when the authority last saw the network. A newcomer asks them for the member table,
	// because the founders may have left. They need no signature: member records authenticate themselves.
	Contacts []Contact `json:"contacts,omitempty"`
}

// Contact is a member to dial.
type Contact struct {
	PublicKey PublicKey `json:"public_key"`
	// Addresses are multiaddresses without a /p2p component.
	Addresses []string `json:"addresses"`
}
