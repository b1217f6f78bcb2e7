package upload

// ordinaryWindowSize is the transport.Request.WindowSize of an ordinary push.
//
// A kept connection may still have large TCP windows, and hundreds of those at once overflow the queue in front of
// a server. journal/storm-tail.md has the measurements.
const ordinaryWindowSize = 128 << 10

// getWindowSize returns the transport.Request.WindowSize for an append of length bytes after attemptCount failed
// attempts. A large upload has no window, as it needs the whole link. Nor has a repetition, which is already late.
func (p *partSizer) getWindowSize(length int64, attemptCount int) int64 {
	if !p.isUnsplit.Load() || length >= minMeasuredAppendSize || attemptCount > 0 {
		return 0
	}
	return ordinaryWindowSize
}
