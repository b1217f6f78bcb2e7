package replica

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/transport"
)

// A server has two reserves. Any client deletes the first to write a snapshot, and maintenance to write a seal, after which other writes
// take its space. The second is left to a collection that will free more than it uses, so that a full server can always be freed.

// defaultReserveSize is room for a few thousand seals.
const defaultReserveSize = 256 << 10

// reservedRecordSize is twice the two fences that `remote gc` appends to a record.
const reservedRecordSize = 4 * (commitlog.WindowSize + commitlog.AnchorSize)

// blockSizeDivisor divides the size of the reserve into that of a file system's block. A fence may need a new block for each record.
const blockSizeDivisor = 64

// maxGrowthFactor times the size of the reserve is the most that one call adds to the collection reserve.
const maxGrowthFactor = 2

// reserveAccess says which reserves UseReserve may free.
type reserveAccess int32

const (
	accessesReserve reserveAccess = iota
	accessesNoReserve
	accessesBothReserves
)

// reserveState is the part of an endpoint that UseReserve needs.
type reserveState struct {
	access atomic.Int32
	// turn is held while a write frees space for itself.
	turn sync.Mutex
}

func (m *ServerFiles) setReserveAccess(access reserveAccess) (restore func()) {
	previous := m.reserve.access.Swap(int32(access))
	return func() { m.reserve.access.Store(previous) }
}

func (m *ServerFiles) getReserveSize() int {
	return cmp.Or(m.session.Config.Environment.Sizes.Reserve, defaultReserveSize)
}

// RestoreReserve writes the reserve file if a full disk has used it up, or if its writer was interrupted.
func (m *ServerFiles) RestoreReserve(ctx context.Context) error {
	return m.RestoreReserveForRecords(ctx, 0)
}

// RestoreReserveForRecords is RestoreReserve with further room for what `remote gc` appends to each of recordCount records.
func (m *ServerFiles) RestoreReserveForRecords(ctx context.Context, recordCount int) error {
	reservePath, size := m.GetPath(ReservePath), m.getReserveSize()
	// The reserve doubles, so that it is rarely written.
	for size < reservedRecordSize*recordCount {
		size *= 2
	}
	if info, err := m.Client.Stat(ctx, reservePath); failure.Ignore(err, fs.ErrNotExist) != nil || info.Size >= int64(size) {
		return err
	}
	// A compressing file system would reserve no room for a repeated byte.
	reserve := make([]byte, size)
	m.Random.fill(reserve)
	isExtended, err := m.Client.ReplaceOrExtend(ctx, reservePath, reserve)
	if isExtended && errors.Is(err, transport.ErrNoSpace) {
		return errors.Join(err, m.Client.Delete(ctx, reservePath)) // it has taken the last free bytes
	}
	return err
}

// GrowCollectionReserve appends to the collection reserve, until that has a block for each of recordCount records. What it has written
// stays after any error, so the calls add up on any link.
func (m *ServerFiles) GrowCollectionReserve(ctx context.Context, recordCount int) error {
	reservePath, baseSize := m.GetPath(CollectionReservePath), m.getReserveSize()
	size := baseSize
	for size < max(baseSize/blockSizeDivisor, reservedRecordSize)*recordCount {
		size *= 2
	}
	info, err := m.Client.Stat(ctx, reservePath)
	if failure.Ignore(err, fs.ErrNotExist) != nil || info.Size >= int64(size) {
		return err
	}
	added := make([]byte, min(size-int(info.Size), maxGrowthFactor*baseSize))
	m.Random.fill(added)
	return m.Client.ExtendFile(ctx, reservePath, info.Size, added, int64(len(added)))
}

// AllowCollectionReserve lets UseReserve free the collection reserve of each member, until forbid is called. It does so only if a
// collection of garbageBytes frees more than it appends to recordCount records, since nothing else restores that reserve on a full disk.
func (s *Session) AllowCollectionReserve(garbageBytes int64, recordCount int) (forbid func()) {
	var restores []func()
	for _, m := range s.Members {
		if garbageBytes >= int64(recordCount)*reservedRecordSize/2 {
			restores = append(restores, m.Files.setReserveAccess(accessesBothReserves))
		}
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

// UseReserve runs write, and again after deleting the reserve file if the disk is full.
func (m *ServerFiles) UseReserve(ctx context.Context, write func() error) error {
	err, access := write(), reserveAccess(m.reserve.access.Load())
	if !errors.Is(err, transport.ErrNoSpace) || access == accessesNoReserve {
		return err
	} else if err := m.Client.Delete(ctx, m.GetPath(ReservePath)); err != nil {
		return err
	} else if err = write(); !errors.Is(err, transport.ErrNoSpace) || access != accessesBothReserves {
		return err
	}
	return m.useCollectionReserve(ctx, write)
}

// useCollectionReserve shortens the collection reserve until write succeeds. Concurrent pushes take some of each piece, and would take
// all of the file.
func (m *ServerFiles) useCollectionReserve(ctx context.Context, write func() error) error {
	const maxPieceCount, pieceDivisor = 64, 16
	m.reserve.turn.Lock()
	defer m.reserve.turn.Unlock()
	reservePath, err := m.GetPath(CollectionReservePath), write()
	for pieceCount := 0; errors.Is(err, transport.ErrNoSpace) && pieceCount < maxPieceCount; pieceCount++ {
		info, statErr := m.Client.Stat(ctx, reservePath)
		if statErr = failure.Ignore(statErr, fs.ErrNotExist); statErr != nil || info.Size == 0 {
			return cmp.Or(statErr, err)
		}
		pieceSize := max(info.Size, int64(m.getReserveSize()))/pieceDivisor + 1
		if err := m.Client.Truncate(ctx, reservePath, max(info.Size-pieceSize, 0)); err != nil {
			return err
		}
		err = write()
	}
	return err
}
