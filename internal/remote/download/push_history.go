package download

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/remote"
)

const (
	// minBackwardWindow is the length of a PushHistory's first read of the length record. Later ones double.
	minBackwardWindow = 32 << 10
	// maxMirroredPushCount is the number of pushes to both servers after which the backward scan ends. Maintenance has
	// had the time to replicate any earlier push.
	maxMirroredPushCount = 1024
)

// Upload describes a slice, and the push that has committed it.
type Upload struct {
	Slice lengthlog.Slice
	// IsSingleCopy is set if the record shows that the push did not reach the other server of a pair, or if the push lacks
	// its receipt or any update.
	IsSingleCopy bool
	// IsProvisional is set unless some client has reported the push's last entry as durable.
	IsProvisional bool
}

// pushSummary summarizes the entries of one push.
type pushSummary struct {
	// start is the offset of its first entry, and last has the token and offsets of its last entry.
	start int64
	last  lengthlog.Ref
	flags remote.PushFlags
	// A push without an annotation has no flags, so isSingleCopy infers them from the other fields.
	isAnnotated, isRepair, hasPeerPosition, startsWithDurablePosition bool
	// isSaved is set by a receipt with remote.ReceiptSaved.
	expectsReceipt, isSaved bool
	// isUploadOnly is set if no entry of the push has an update, as after a refusal or a kill. Such a push need not have
	// learned whether the other server has its slices.
	isUploadOnly bool
}

func (p *pushSummary) isSingleCopy() bool {
	if p.expectsReceipt {
		return !p.isSaved
	}
	if p.isAnnotated {
		return p.flags&remote.FlagSingleCopy != 0 || p.isUploadOnly
	}
	// A push that has reached the other server records a peer position, unless it knows no durable position at all.
	// That is the case for a clone's first push to a remote without a checkpoint.
	return !p.hasPeerPosition && !p.isRepair && p.startsWithDurablePosition
}

// PushHistory finds the pushes that have stored commits on a server. It reads the length record backward
// from the end that Load has read, and only as far as necessary.
type PushHistory struct {
	server *remote.Server
	finder *Finder

	remote.BackwardScan
	pushes        map[pushKey]*pushSummary
	slicesByPack  map[lengthlog.ID][]scannedSlice
	mirroredCount int
	// barriers has the nonces of the scanned barriers, which include the receipts.
	barriers map[lengthlog.ID]bool
}

type pushKey struct {
	number uint64
	author string
}

type scannedSlice struct {
	lengthlog.Slice
	push *pushSummary
}

// NewPushHistory follows Load. It performs no I/O.
func NewPushHistory(server *remote.Server) *PushHistory {
	return &PushHistory{
		server: server, finder: NewFinder(server),
		BackwardScan: remote.BackwardScan{ScannedOffset: server.GetSummary().Position.Offset, Window: minBackwardWindow},
		pushes:       map[pushKey]*pushSummary{}, slicesByPack: map[lengthlog.ID][]scannedSlice{}, barriers: map[lengthlog.ID]bool{},
	}
}

// LocateCommits returns some committed locations of each of commits, and none for a commit that the server lacks.
func (h *PushHistory) LocateCommits(ctx context.Context, commits []object.Hash) ([][]objectindex.Location, error) {
	// An argument other than nil makes getCatalog check the index's cursor against the length record.
	current, err := h.finder.getCatalog(ctx, &catalog{})
	if err != nil {
		return nil, err
	}
	locations, gap, err := current.locate(ctx, h.finder, commits, false, nil)
	if err == nil {
		err = h.dropUncommitted(ctx, locations)
	}
	isAbsent := func(found []objectindex.Location) bool { return len(found) == 0 }
	if err != nil || !slices.ContainsFunc(locations, isAbsent) {
		return locations, err
	}
	unsearched, err := current.listUnsearched(ctx, gap)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(unsearched, sliceBatchSize) {
		found, err := h.finder.searchTables(ctx, batch, commits)
		if err == nil {
			err = h.dropUncommitted(ctx, found)
		}
		if err != nil {
			return nil, err
		}
		for index := range found {
			locations[index] = append(locations[index], found[index]...)
		}
		if !slices.ContainsFunc(locations, isAbsent) {
			break
		}
	}
	return locations, nil
}

// dropUncommitted deletes the locations beyond their packs' committed lengths. Such a location is in a slice of
// a void entry, which a rollback removes.
func (h *PushHistory) dropUncommitted(ctx context.Context, locations [][]objectindex.Location) error {
	var packs []lengthlog.ID
	for _, location := range slices.Concat(locations...) {
		packs = append(packs, location.Pack)
	}
	state, err := h.server.Resolve(ctx, lengthlog.Selection{Packs: packs})
	if err != nil {
		return err
	}
	isUncommitted := func(location objectindex.Location) bool { return location.Offset >= state.Packs[location.Pack].Data }
	for index := range locations {
		locations[index] = slices.DeleteFunc(locations[index], isUncommitted)
	}
	return nil
}

// FindUpload returns the upload that contains location, or nil if that is older than maxMirroredPushCount
// pushes that were sent to both servers.
func (h *PushHistory) FindUpload(ctx context.Context, location objectindex.Location) (*Upload, error) {
	for {
		slice, push := h.findScannedSlice(location)
		isScanComplete := h.ScannedOffset == 0 || h.mirroredCount >= maxMirroredPushCount
		if push == nil && isScanComplete {
			return nil, nil
		}
		// Without annotations the first entry of the push matters too, and may precede the scanned ones.
		if push != nil && (isScanComplete || push.isAnnotated || push.start-h.ScannedOffset >= minBackwardWindow) {
			isDurable := h.server.IsReportedDurable(push.last, lengthlog.Position{})
			return &Upload{Slice: slice, IsSingleCopy: push.isSingleCopy(), IsProvisional: !isDurable}, nil
		}
		if err := h.scanWindow(ctx); err != nil {
			return nil, err
		}
	}
}

func (h *PushHistory) findScannedSlice(location objectindex.Location) (lengthlog.Slice, *pushSummary) {
	for _, scanned := range h.slicesByPack[location.Pack] {
		if offset := location.Offset - scanned.DataOffset; offset >= 0 && offset < scanned.DataLength {
			return scanned.Slice, scanned.push
		}
	}
	return lengthlog.Slice{}, nil
}

// ReadUploadSize returns the data length of slice and its parts.
func ReadUploadSize(ctx context.Context, server *remote.Server, slice lengthlog.Slice) (int64, error) {
	header, err := server.ReadHeader(ctx, slice)
	if err != nil {
		return 0, err
	}
	size := slice.DataLength
	for _, link := range header.Dependencies {
		if link.Commit.IsZero() {
			size += link.DataLength
		}
	}
	return size, nil
}

// scanWindow adds the commit entries of the next window.
func (h *PushHistory) scanWindow(ctx context.Context) error {
	records, err := h.ReadWindow(ctx, h.server)
	for index := len(records) - 1; index >= 0; index-- {
		switch records[index].Kind {
		case lengthlog.KindCommit:
			h.addRecord(&records[index])
		case lengthlog.KindBarrier:
			h.barriers[records[index].Nonce] = true
		}
	}
	return err
}

// addRecord adds a commit entry that precedes all those added so far.
func (h *PushHistory) addRecord(record *lengthlog.Record) {
	key := pushKey{remote.GetPushNumber(record.Push), record.Author}
	push, isKnown := h.pushes[key]
	if !isKnown {
		push = &pushSummary{last: record.GetRef(lengthlog.Update{}), isUploadOnly: !remote.IsCopyAuthor(record.Author)}
		h.pushes[key] = push
	}
	stamp, isAnnotated := remote.DecodeAnnotation(record.Push)
	push.flags |= stamp.Flags
	push.isAnnotated, push.isUploadOnly = isAnnotated, push.isUploadOnly && len(record.Updates) == 0
	if remote.ExpectsReceipt(record.Nonce) {
		isScanned := func(nonce lengthlog.ID) bool { return h.barriers[nonce] }
		push.expectsReceipt = true
		push.isSaved = push.isSaved || slices.ContainsFunc(remote.ListReceiptNonces(record.Nonce, remote.ReceiptSaved), isScanned)
	}
	push.isRepair = push.isRepair || remote.HasRepairLabel(record)
	push.hasPeerPosition = push.hasPeerPosition || record.Peer.Offset > 0
	push.start, push.startsWithDurablePosition = record.Start, record.Durable.Offset > 0
	for _, slice := range record.Slices {
		h.slicesByPack[slice.Pack] = append(h.slicesByPack[slice.Pack], scannedSlice{slice, push})
	}
	if !isKnown && len(record.Updates) > 0 && !push.isSingleCopy() && !remote.IsCopyAuthor(record.Author) {
		h.mirroredCount++
	}
}
