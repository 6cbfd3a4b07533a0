package store

// SyncDirectory makes the unlinks of reclaimed segments durable. Open repeats any that a power loss undoes,
// so only a caller that will never open the store again needs it.
func (s *Store) SyncDirectory() error { return s.disk.syncDirectory() }
