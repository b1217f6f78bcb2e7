package push

import (
	"context"
	"math"
	"strconv"
	"strings"

	"github.com/docker/go-units"

	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/transfer/upload"
)

const (
	// MaxSizeSetting is the setting of the snapshot that bounds the stored bytes of one push. It may have a binary unit, and 0 is no limit.
	MaxSizeSetting = "max-push-size"
	// DefaultMaxSize applies while the setting is absent or malformed.
	DefaultMaxSize = 5 << 30
	// MinFreeSetting is the space that a push of more than smallPushSize must leave on each server: a size, or a percentage.
	MinFreeSetting = "min-free-space"
	// DefaultMinFree applies while the setting is absent or malformed.
	DefaultMinFree = "5%"

	smallPushSize = 1 << 20
)

// getMaxSize returns the limit of this push. A recovery sends only what the remote has had.
func (p *push) getMaxSize() int64 {
	size, err := units.RAMInBytes(p.session.GetSnapshot().Settings[MaxSizeSetting])
	if err != nil {
		size = DefaultMaxSize
	}
	if size == 0 || p.AllowsLarge || p.IsRecovery {
		return math.MaxInt64
	}
	return size
}

// ParseMinFree returns the bytes that a value of MinFreeSetting means on a file system of totalBytes.
func ParseMinFree(value string, totalBytes int64) (byteCount int64, isValid bool) {
	if number, isPercentage := strings.CutSuffix(value, "%"); isPercentage {
		percent, err := strconv.ParseFloat(number, 64)
		return int64(percent / 100 * float64(totalBytes)), err == nil && percent >= 0 && percent <= 100
	}
	byteCount, err := units.RAMInBytes(value)
	return byteCount, err == nil && byteCount >= 0
}

// ReadAvailableBytes returns the free bytes of m beyond MinFreeSetting, which is negative below it. It is math.MaxInt64 without a limit.
func ReadAvailableBytes(ctx context.Context, session *replica.Session, m *replica.Member) (int64, error) {
	space, err := m.Client.ReadSpace(ctx)
	minFree, isValid := ParseMinFree(session.GetSnapshot().Settings[MinFreeSetting], space.TotalBytes)
	if !isValid {
		minFree, _ = ParseMinFree(DefaultMinFree, space.TotalBytes)
	}
	if space.TotalBytes == 0 || minFree == 0 {
		return math.MaxInt64, err
	}
	return space.FreeBytes - minFree, err
}

// measureRoom returns the bytes that plan may add, and the URL of the server that limits them. A small plan needs no request. A server
// that does not report its space sets no limit.
func (a *attempt) measureRoom(ctx context.Context, plan *upload.Plan, servers []*server) (room int64, url string) {
	room = math.MaxInt64
	if byteCount, err := plan.CountBytes(ctx, a.local, smallPushSize); err != nil || byteCount <= smallPushSize || a.IsRecovery {
		return room, ""
	}
	for _, s := range servers {
		_ = s.RunMonitored(ctx, func(ctx context.Context, m *replica.Member) error { // the upload meets any failure again
			available, err := ReadAvailableBytes(ctx, a.session, m)
			if available = max(available, smallPushSize); available < room {
				room, url = available, m.URL
			}
			return err
		})
	}
	return room, url
}

// mayExceed reports whether the clone stores more than limit bytes. Otherwise a push needs no count, which is a second walk.
func (a *attempt) mayExceed(limit int64) bool {
	if store, hasSize := a.local.Store.(interface{ GetCommittedSize() (int64, error) }); hasSize {
		size, err := store.GetCommittedSize()
		return err != nil || size > limit
	}
	return limit < math.MaxInt64
}
