package identity

// flagHiddenFromRevoked is a bit of the first byte of Member.Extension.
const flagHiddenFromRevoked = 1

// IsHiddenFromRevoked reports that the member became active while a quorum of an earlier group in its range was revoked or silent.
// That group may have gone on saving records without it.
func (m *Member) IsHiddenFromRevoked() bool {
	return len(m.Extension) > 0 && m.Extension[0]&flagHiddenFromRevoked != 0
}

// SetHiddenFromRevoked replaces the Extension of m, which the caller then signs.
func (m *Member) SetHiddenFromRevoked(isHidden bool) {
	m.Extension = nil
	if isHidden {
		m.Extension = []byte{flagHiddenFromRevoked}
	}
}
