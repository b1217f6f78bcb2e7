package replica

import "log/slog"

// TracePhase logs the start of a phase of a healing, with the cumulative counters of s. BKV_TRACE shows it.
func TracePhase(s *Session, phase string) {
	var requestCount, receivedBytes int64
	for _, m := range s.Members {
		counters := m.Client.GetCounters()
		requestCount, receivedBytes = requestCount+counters.Requests, receivedBytes+counters.ReceivedBytes
	}
	slog.Debug("healing phase", "phase", phase, slog.Group("counters", "requests", requestCount, "received_bytes", receivedBytes))
}
