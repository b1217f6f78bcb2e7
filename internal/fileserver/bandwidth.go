package fileserver

import (
	"sync"
	"time"
)

const (
	// maxPieceSize is the unit of body I/O. A body up to minPieceSize is always one piece, so a
	// small append is one write(2) and does not interleave with others.
	maxPieceSize = 128 << 10
	minPieceSize = 4 << 10
	// piecesPerSecond sets the piece size under a bandwidth limit.
	piecesPerSecond = 200
	// maxPriorityBodySize is the largest body that does not queue behind larger ones.
	maxPriorityBodySize = 16 << 10
	// maxCatchUp is how much scheduling delay a running transfer may recover. An idle link earns no credit.
	maxCatchUp = 20 * time.Millisecond
)

type linkKey struct {
	client   string
	isUpload bool
}

// link is one direction of one client's simulated connection to the server.
type link struct {
	busyUntil         time.Time // when every reserved byte has been transmitted
	priorityBusyUntil time.Time // the same for small bodies alone
}

// linkTable schedules the bodies of all clients. Transfers reserve one piece at a time, so
// concurrent transfers share a link equally.
type linkTable struct {
	mutex     sync.Mutex
	links     map[linkKey]link
	sweepSize int // the table size at which idle links are removed
}

// transfer is one request or response body.
type transfer struct {
	key        linkKey
	bandwidth  int64
	size       int64
	hasStarted bool
}

func (t *transfer) getPieceSize() int64 {
	if t.bandwidth == 0 {
		return maxPieceSize
	}
	return min(maxPieceSize, max(minPieceSize, t.bandwidth/piecesPerSecond))
}

// reservePiece returns the time at which the next byteCount bytes of t have been transmitted.
func (table *linkTable) reservePiece(t *transfer, byteCount int, now time.Time) time.Time {
	duration := time.Duration(int64(byteCount) * int64(time.Second) / t.bandwidth)
	earliestStart := now
	if t.hasStarted {
		earliestStart = now.Add(-maxCatchUp)
	}
	t.hasStarted = true

	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.links) >= table.sweepSize {
		table.removeIdleLinks(now)
	}
	state := table.links[t.key]
	state.busyUntil = getLaterTime(state.busyUntil, earliestStart).Add(duration)
	end := state.busyUntil
	if t.size <= maxPriorityBodySize {
		state.priorityBusyUntil = getLaterTime(state.priorityBusyUntil, earliestStart).Add(duration)
		end = state.priorityBusyUntil
	}
	table.links[t.key] = state
	return end
}

func (table *linkTable) removeIdleLinks(now time.Time) {
	active := map[linkKey]link{}
	for key, state := range table.links {
		if now.Sub(state.busyUntil) < maxCatchUp {
			active[key] = state
		}
	}
	table.links, table.sweepSize = active, 2*len(active)+1024
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
