package push

import (
	"math"

	"github.com/docker/go-units"
)

const (
	// MaxSizeSetting is the setting of the snapshot that bounds the stored bytes of one push. It may have a binary unit, and 0 is no limit.
	MaxSizeSetting = "max-push-size"
	// DefaultMaxSize applies while the setting is absent or malformed.
	DefaultMaxSize = 5 << 30
)

// getMaxSize returns the limit of this push. A recovery sends only what the remote has had.
func (a *attempt) getMaxSize() int64 {
	size, err := units.RAMInBytes(a.session.GetSnapshot().Settings[MaxSizeSetting])
	if err != nil {
		size = DefaultMaxSize
	}
	if size == 0 || a.AllowsLarge || a.IsRecovery {
		return math.MaxInt64
	}
	return size
}
