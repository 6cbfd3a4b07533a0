package identity

// maxContactCount contacts include one that is still a member with a probability of 99% after three quarters of a network have left.
const maxContactCount = 16

// Admission is the content of a certificate file.
type Admission struct {
	Certificate
	// Contacts are members that were active when the issuer last saw the network. A newcomer asks them for the member table,
	// because the founders may have left. They need no signature: member records authenticate themselves.
	Contacts []Contact `json:"contacts,omitempty"`
}

// Contact is a member to dial.
type Contact struct {
	_         struct{}  `cbor:",toarray"`
	PublicKey PublicKey `json:"public_key"`
	// Addresses are multiaddresses without a /p2p component.
	Addresses []string `json:"addresses"`
}

// DrawContacts returns up to maxContactCount random active members, and overwrites members.
// drawIndex returns a random number below its argument.
func DrawContacts(members []*Member, drawIndex func(int) int) (contacts []Contact) {
	for len(members) > 0 && len(contacts) < maxContactCount {
		index := drawIndex(len(members))
		member := members[index]
		members[index], members = members[0], members[1:]
		if member.GetState() == StateActive && len(member.Addresses) > 0 {
			contacts = append(contacts, Contact{PublicKey: member.Certificate.PublicKey, Addresses: member.Addresses})
		}
	}
	return contacts
}
