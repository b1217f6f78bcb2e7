package packstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/reliable"
)

// ErrDisplaced means that an acknowledged append does not count: the slice is not at its address, or the pack has or may have had a seal.
var ErrDisplaced = errors.New("the pack has been sealed or changed by another writer")

const concurrentStallShift = 3

// AppendOptions tune the transfer of a slice, as the fields of transport.Request do.
type AppendOptions struct {
	BytesPerSecond int64
	WindowSize     int
	// IsConcurrent is set if the append shares the link with others of its upload. Its file then grows at longer intervals, so the
	// time after which it counts as stalled is multiplied by 2 to the power of concurrentStallShift.
	IsConcurrent bool
	// Sizer, if not nil, receives the result of the transfer.
	Sizer *WriteSizer
	// OnAppend, if not nil, receives the modification time of the pack after an acknowledged append.
	OnAppend func(modTime time.Time)
}

// Append sends a slice to its pack once, in one round trip. A slice at offset 0 creates the pack and its lock. After
// nil, the slice is durable, and no rollback removes it. After any error, the caller must never append to that pack again.
func (s Store) Append(ctx context.Context, next *slice.Slice, options AppendOptions) error {
	address := next.Address
	dataPath, isNew := s.GetPackPath(address.Pack, DataSuffix), address.Offset == 0
	requests := []transport.Request{{
		Operation: transport.OperationAppend, Path: dataPath, Offset: address.Offset, Data: next.Data,
		CreatesParent: isNew, MustExist: !isNew, HasDurableEntry: !isNew, DurableDirectory: s.DurableDirectory, SyncsEachHandle: true,
		IsBulk: true, BytesPerSecond: options.BytesPerSecond, WindowSize: options.WindowSize,
	}}
	// The index file is derived, so a failure of its append is ignored.
	index := transport.Request{Operation: transport.OperationAppend, Path: s.GetPackPath(address.Pack, IndexSuffix), Data: next.EncodeIndex(), IsUnsynced: true}
	checks := []transport.Request{
		transport.NewReadRequest(dataPath, address.Offset, slice.MarkerSize),
		// A rollback seals before it reads, and this append was whole before the stat, so the order of the reads is free.
		{Operation: transport.OperationStat, Path: s.GetPackPath(address.Pack, SealSuffix), IsOptional: true},
		transport.NewStatRequest(dataPath),
	}
	if s.Client.CanPipeline() {
		requests = slices.Concat(requests, []transport.Request{index}, checks)
	}
	var group errgroup.Group
	if isNew {
		// The lock is sent concurrently, since an interrupted append would prevent a later request of its batch.
		group.Go(func() error {
			return s.Client.RunWrite(ctx, transport.Request{Operation: transport.OperationCreateFile, Path: s.GetLockPath(address.Pack)})
		})
	}
	if isNew && !s.Client.CanPipeline() { // Unlike the append, the mkdir can be repeated. The append reports a refusal.
		if err := s.Client.Mkdir(ctx, path.Dir(dataPath)); errors.Is(err, failure.ErrUnreachable) {
			return fmt.Errorf("append %s: %w", address, cmp.Or(err, group.Wait()))
		}
		requests[0].CreatesParent = false
	}
	start, stallShift := time.Now(), 0
	if options.IsConcurrent {
		stallShift = concurrentStallShift
	}
	replies, err := s.Client.RunBatch(ctx, stallShift, requests...)
	if options.Sizer != nil && len(replies) > 0 {
		s.recordSuccess(options.Sizer, len(next.Data), start)
	} else if options.Sizer != nil && reliable.IsInterruption(err) && ctx.Err() == nil {
		options.Sizer.recordInterruption(len(next.Data), start)
	}
	if isNew && len(replies) == 0 && len(requests) > 1 && len(next.Data) >= minCheckedCopySize && reliable.IsInterruption(err) {
		// The batch may not have begun, and the side file would be sent before its directory is found to be missing.
		if mkdirErr := s.Client.Mkdir(ctx, path.Dir(dataPath)); errors.Is(mkdirErr, failure.ErrUnreachable) {
			err = mkdirErr
		}
	} else if len(replies) > 0 && len(requests) == 1 {
		group.Go(func() error {
			_, _ = s.Client.RunBatch(ctx, 0, index)
			return nil
		})
	}
	if len(replies) > len(checks)+1 {
		replies = replies[2:]
	} else if len(replies) > 0 {
		replies, err = s.Client.RunBatch(ctx, 0, checks...)
	}
	if err = cmp.Or(err, group.Wait()); err != nil {
		return fmt.Errorf("append %s: %w", address, err)
	} else if options.OnAppend != nil {
		options.OnAppend(replies[2].Info.ModTime)
	}
	// After a pause, a restore in place may have removed the seal of a rollback whose truncate is still in transit.
	mayBeSealed := !replies[1].IsAbsent || s.Client.HasPausedSince(start)
	// Between the marker at its offset and that size, there is no room for another writer's bytes.
	if !bytes.Equal(replies[0].Data, slice.EncodeMarker(address)) || replies[2].Info.Size != address.GetEnd() || mayBeSealed {
		return fmt.Errorf("append %s: %w", address, ErrDisplaced)
	}
	return nil
}

// recordSuccess counts no pipelined write as a survivor of an interruption: those share a connection, so only its checks were in flight.
func (s Store) recordSuccess(sizer *WriteSizer, size int, startTime time.Time) {
	if s.Client.CanPipeline() {
		startTime = time.Now()
	}
	sizer.recordSuccess(size, startTime)
}

// replaceFile replaces a file of a pack, and creates its directory if necessary. A file that root has made append-only
// cannot be replaced, and need not be if it has the same bytes.
func (s Store) replaceFile(ctx context.Context, filePath string, data []byte) error {
	return s.replaceFileWhile(ctx, filePath, data, func() error { return nil })
}

func (s Store) replaceFileWhile(ctx context.Context, filePath string, data []byte, onInterruption func() error) error {
	err := s.Client.ReplaceWhile(ctx, filePath, data, onInterruption)
	// A rollback of the disk can remove the new directory again.
	for attemptCount := 0; attemptCount < 3 && errors.Is(err, fs.ErrNotExist); attemptCount++ {
		if err = s.Client.Mkdir(ctx, path.Dir(filePath)); err == nil || errors.Is(err, fs.ErrExist) {
			err = s.Client.ReplaceWhile(ctx, filePath, data, onInterruption)
		}
	}
	if errors.Is(err, transport.ErrRejected) && s.hasDurableFile(ctx, filePath, data) {
		return nil
	}
	return err
}

// hasDurableFile reports whether filePath durably has exactly data. Its writer may have died before the fsync of the directory,
// and the read follows that fsync, since a power loss before it can undo the rename.
func (s Store) hasDurableFile(ctx context.Context, filePath string, data []byte) bool {
	if s.SyncDirectory(ctx, path.Base(path.Dir(filePath))) != nil {
		return false
	}
	stored, err := s.Client.ReadImmutable(ctx, filePath, 0, int64(len(data))+1)
	return err == nil && bytes.Equal(stored, data)
}
