//go:build !linux

package denylist

func findWriters(string) writerState  { return writersUnknown }
func isLinkCountReliable(string) bool { return false }
