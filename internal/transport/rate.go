package transport

import "time"

// EstimateRate returns the bytes per second of a link that has moved byteCount bytes in elapsed. latency is the time
// that an empty transfer would take.
func EstimateRate(byteCount int64, elapsed, latency time.Duration) float64 {
	return float64(byteCount) / GetTransferTime(elapsed, latency).Seconds()
}

// GetTransferTime returns elapsed without latency. That varies, so it never counts for all of a short transfer.
func GetTransferTime(elapsed, latency time.Duration) time.Duration {
	return max(elapsed-latency, elapsed/4, time.Microsecond)
}
