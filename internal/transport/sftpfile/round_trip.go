package sftpfile

import (
	"time"

	"github.com/cuvela/bkv/internal/transport"
)

var _ transport.RoundTripTimer = (*Transport)(nil)

// GetRoundTripTime implements transport.RoundTripTimer, with Features.RoundTripTime.
func (t *Transport) GetRoundTripTime() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.session == nil {
		return 0
	}
	select {
	case <-t.session.ready:
		return t.session.roundTripTime
	default:
		return 0
	}
}
