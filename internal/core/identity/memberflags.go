package identity

import (
	"bytes"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// The indexes of the fields of Member.Extension, which omits trailing zeros.
const (
	flagsIndex = iota
	extentIndex
)

// flagHiddenFromRevoked is a bit of the byte at flagsIndex.
const flagHiddenFromRevoked = 1

func (m *Member) getExtensionByte(index int) byte {
	if index >= len(m.Extension) {
		return 0
	}
	return m.Extension[index]
}

// setExtensionByte copies Extension, which a published record may share.
func (m *Member) setExtensionByte(index int, value byte) {
	extension := make([]byte, max(len(m.Extension), index+1))
	copy(extension, m.Extension)
	extension[index] = value
	m.Extension = append([]byte(nil), bytes.TrimRight(extension, "\x00")...)
}

// IsHiddenFromRevoked reports that the member became active while a quorum of an earlier group in its range was revoked or silent.
// That group may have gone on saving records without it.
func (m *Member) IsHiddenFromRevoked() bool {
	return m.getExtensionByte(flagsIndex)&flagHiddenFromRevoked != 0
}

// SetHiddenFromRevoked changes the Extension of m, which the caller then signs.
func (m *Member) SetHiddenFromRevoked(isHidden bool) {
	flags := m.getExtensionByte(flagsIndex) &^ flagHiddenFromRevoked
	if isHidden {
		flags |= flagHiddenFromRevoked
	}
	m.setExtensionByte(flagsIndex, flags)
}

// GetExtent returns the bound that the member states for its stored keys and its range, or placement.UnboundedExtent.
func (m *Member) GetExtent() placement.Extent {
	return placement.Extent(m.getExtensionByte(extentIndex))
}

// SetExtent changes the Extension of m, which the caller then signs.
func (m *Member) SetExtent(extent placement.Extent) { m.setExtensionByte(extentIndex, byte(extent)) }
