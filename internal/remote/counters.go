package remote

// RecordReceived adds downloaded records to the counters and to the progress. It is safe for concurrent use.
func (s *Server) RecordReceived(objectCount int, byteCount int64) {
	s.objectCount.Add(int64(objectCount))
	s.dataBytes.Add(byteCount)
	s.receivedDataBytes.Add(byteCount)
	s.ReportProgress(byteCount, 0)
}

// GetCounters returns the session's totals. It is safe for concurrent use.
func (s *Server) GetCounters() Counters {
	counters := s.Client.GetCounters()
	return Counters{
		ObjectCount:  s.objectCount.Load(),
		DataBytes:    s.dataBytes.Load(),
		IndexBytes:   counters.ReceivedBytes - s.receivedDataBytes.Load(),
		RequestCount: counters.Requests,
		RetryCount:   counters.Retries,
	}
}

// ReportProgress calls Environment.OnProgress. It is safe for concurrent use.
func (s *Server) ReportProgress(transferredBytes, plannedBytes int64) {
	s.environment.OnProgress(transferredBytes, plannedBytes)
}

// RecordSent adds uploaded records to the counters. It is safe for concurrent use.
func (s *Server) RecordSent(objectCount int, byteCount int64) {
	s.objectCount.Add(int64(objectCount))
	s.dataBytes.Add(byteCount)
}

// RecordHashed excludes bytes that were read only to be hashed from Counters.IndexBytes. It is safe for concurrent use.
func (s *Server) RecordHashed(byteCount int) { s.receivedDataBytes.Add(int64(byteCount)) }
