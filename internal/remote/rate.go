package remote

import "time"

const (
	// A part should take minPartDuration plus partRoundTripCount round trips, including those of upload.getPartLatency.
	minPartDuration    = 200 * time.Millisecond
	partRoundTripCount = 6
	// LossDivisor is the ratio of a long transfer's work to the work that a kill may lose.
	LossDivisor = 50
)

// GetPartDuration returns how much work a kill may lose of a transfer that began at startTime.
func (s *Server) GetPartDuration(startTime time.Time) time.Duration {
	roundTripTime := s.Client.GetTiming().GetRoundTripTime()
	duration := max(minPartDuration+partRoundTripCount*roundTripTime, time.Since(startTime)/LossDivisor)
	return min(duration, s.GetLockTimeout()/4)
}

// GetUploadRate returns the bytes per second of the last large append, or 0. It is safe for concurrent use.
func (s *Server) GetUploadRate() int64 { return s.uploadRate.Load() }

// SetUploadRate sets the result of GetUploadRate. It is safe for concurrent use.
func (s *Server) SetUploadRate(bytesPerSecond int64) { s.uploadRate.Store(bytesPerSecond) }

// GetRetryTimeout returns Environment.RetryTimeout.
func (s *Server) GetRetryTimeout() time.Duration { return s.environment.RetryTimeout }
