package store

import "github.com/fenwick-commons/fenwick/internal/platform/quota"

// GetUploadBytes returns the quota that is left for uploads. It never blocks.
func (s *Store) GetUploadBytes() int64 { return s.account.GetAvailableBytes(quota.PriorityClient) }
