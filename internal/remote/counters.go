package remote

// RecordReceived adds downloaded records to the counters and to the progress. It is safe for concurrent use.
func (s *Server) RecordReceived(objectCount int, byteCount int64) {
	s.objectCount.Add(int64(objectCount))
	s.dataBytes.Add(byteCount)
	s.receivedDataBytes.Add(byteCount)
	s.ReportProgress(byteCount, 0)
}

// Counters are the totals of a transfer.
type Counters struct {
	// ObjectCount and DataBytes count the records that were sent or received.
	ObjectCount int64 `json:"object_count"`
	DataBytes   int64 `json:"data_bytes"`
	// IndexBytes counts every other byte received.
	IndexBytes   int64 `json:"index_bytes"`
	RequestCount int64 `json:"request_count"`
	RetryCount   int64 `json:"retry_count"`
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.ObjectCount += other.ObjectCount
	c.DataBytes += other.DataBytes
	c.IndexBytes += other.IndexBytes
	c.RequestCount += other.RequestCount
	c.RetryCount += other.RetryCount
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

// Subtract returns the growth of c since earlier.
func (c Counters) Subtract(earlier Counters) Counters {
	return Counters{
		ObjectCount:  c.ObjectCount - earlier.ObjectCount,
		DataBytes:    c.DataBytes - earlier.DataBytes,
		IndexBytes:   c.IndexBytes - earlier.IndexBytes,
		RequestCount: c.RequestCount - earlier.RequestCount,
		RetryCount:   c.RetryCount - earlier.RetryCount,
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
