package membership

// ReportLostRecords must precede Start. It states that the store may lack records that the node has acknowledged.
func (s *Service) ReportLostRecords() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateStanding(func(standing *Standing) { standing.Established, standing.HasLostData = nil, true })
}
