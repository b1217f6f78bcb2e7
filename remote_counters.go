package bkv

import "github.com/cuvela/bkv/internal/backend"

// TransferCounters are the totals of an operation on all servers.
type TransferCounters struct {
	// ObjectCount and DataBytes count the objects that were sent or received, and their compressed size.
	ObjectCount int64 `json:"object_count"`
	DataBytes   int64 `json:"data_bytes"`
	// IndexBytes counts every other byte received.
	IndexBytes   int64 `json:"index_bytes"`
	RequestCount int64 `json:"request_count"`
	RetryCount   int64 `json:"retry_count"`
}

// Add adds other to c.
func (c *TransferCounters) Add(other TransferCounters) {
	(*backend.Counters)(c).Add(backend.Counters(other))
}

// Subtract returns the growth of c since earlier.
func (c TransferCounters) Subtract(earlier TransferCounters) TransferCounters {
	return TransferCounters(backend.Counters(c).Subtract(backend.Counters(earlier)))
}
