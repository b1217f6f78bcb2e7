package closure

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/fetch"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/remote/download"
	"github.com/cuvela/bkv/internal/sliceutil"
)

const (
	// minWindowSize and MaxWindowSize bound the part of a record that is read at once.
	minWindowSize = 2 << 10
	MaxWindowSize = 512 << 10
)

// ReadBatch returns the next records of server whose slices have about batchSize bytes.
func ReadBatch(ctx context.Context, server *remote.Server, from lengthlog.Summary, endOffset, batchSize int64,
) ([]lengthlog.Record, error) {
	records, err := server.ReadRecordWindow(ctx, from, endOffset, GetWindowSize(batchSize))
	var byteCount int64
	for index, record := range records {
		if byteCount >= batchSize {
			return records[:index], err
		}
		for _, slice := range record.Slices {
			byteCount += slice.GetSize()
		}
	}
	return records, err
}

// HashedBatch is what consecutive records commit, after its slices have been hashed.
type HashedBatch struct {
	server  *remote.Server
	Updates []lengthlog.Update
	Infos   []*download.SliceInfo
	// tables has the objects that each slice lists, intact or not.
	tables map[lengthlog.Slice][]Entry
	// Corrupt are the slices with a corrupt table or record, in order.
	Corrupt []lengthlog.Slice
	// deltas are those of each slice that pass their checksums.
	deltas map[lengthlog.Slice][]pack.Delta
}

// HashBatch hashes the slices that records commit, according to state, and calls visit concurrently for each.
func HashBatch(ctx context.Context, server *remote.Server, state lengthlog.Tables, records []lengthlog.Record,
	visit func(*download.CheckedSlice) error,
) (batch *HashedBatch, err error) {
	batch = &HashedBatch{server: server, tables: map[lengthlog.Slice][]Entry{}, deltas: map[lengthlog.Slice][]pack.Delta{}}
	var committed []lengthlog.Slice
	for index := range records {
		if state.HasCommitted(&records[index]) {
			committed = append(committed, records[index].Slices...)
			batch.Updates = append(batch.Updates, records[index].Updates...)
		}
	}
	committed = sliceutil.RemoveDuplicates(committed)
	batch.Updates = slices.DeleteFunc(batch.Updates, func(update lengthlog.Update) bool { return update.Slice.Pack.IsZero() })
	if batch.Infos, err = download.ReadSliceInfos(ctx, server, committed); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	batch.Corrupt, err = ListCorruptSlices(ctx, server, committed, func(checked *download.CheckedSlice) error {
		entries, deltas := ListEntries(checked.Records), listDeltas(checked.Records)
		mutex.Lock()
		batch.tables[checked.Slice], batch.deltas[checked.Slice] = entries, deltas
		mutex.Unlock()
		return visit(checked)
	})
	return batch, err
}

func listDeltas(records []download.ObjectRecord) (deltas []pack.Delta) {
	for _, next := range records {
		if delta, err := pack.DecodeDelta(next.Record); err == nil {
			deltas = append(deltas, delta)
		}
	}
	return deltas
}

// FindWrongDeltas decodes the deltas of the batch, of which HashBatch verifies only the checksums. It returns the
// targets of the wrong ones, and adds their slices to Corrupt.
func (b *HashedBatch) FindWrongDeltas(ctx context.Context, checker *fetch.DeltaChecker) (map[lengthlog.Slice][]object.Hash, error) {
	var deltas []pack.Delta
	var owners []lengthlog.Slice
	for _, info := range b.Infos {
		deltas = append(deltas, b.deltas[info.Slice]...)
		owners = append(owners, slices.Repeat([]lengthlog.Slice{info.Slice}, len(b.deltas[info.Slice]))...)
	}
	results, err := checker.FindWrongDeltas(ctx, deltas)
	targets := map[lengthlog.Slice][]object.Hash{}
	for index, isWrong := range results {
		if isWrong {
			targets[owners[index]] = append(targets[owners[index]], deltas[index].Target)
			b.Corrupt = append(b.Corrupt, owners[index])
		}
	}
	b.Corrupt = sliceutil.RemoveDuplicates(b.Corrupt)
	return targets, err
}

// NewChecks returns a check of each upload that ends in the batch.
func (b *HashedBatch) NewChecks() (checks []*Check) {
	updates := map[lengthlog.Slice][]lengthlog.Update{}
	for _, update := range b.Updates {
		updates[update.Slice] = append(updates[update.Slice], update)
	}
	for _, info := range b.Infos {
		if heads := info.ListHeldCommits(updates[info.Slice]); len(heads) > 0 {
			checks = append(checks, NewCheck(b.server, info, heads, b.tables))
		}
	}
	return checks
}

// StoreMetadata passes the intact commits, tree nodes and chunk lists among records to store.
func StoreMetadata(records []download.ObjectRecord, store func(hash object.Hash, record []byte) error) error {
	for _, next := range records {
		if next.Record == nil || pack.GetRecordKind(next.Record) == object.KindBlob {
			continue
		}
		if err := store(next.Hash, next.Record); err != nil {
			return err
		}
	}
	return nil
}

// ListCorruptSlices hashes selected, and returns in order those with a corrupt table or record. visit, if
// not nil, is called concurrently for each slice.
func ListCorruptSlices(ctx context.Context, server *remote.Server, selected []lengthlog.Slice,
	visit func(*download.CheckedSlice) error,
) (corrupt []lengthlog.Slice, err error) {
	isIntact := make([]bool, len(selected))
	err = download.CheckSlices(ctx, server, selected, func(index int, checked *download.CheckedSlice) error {
		isIntact[index] = checked.IsIntact()
		server.ReportProgress(checked.DataLength, checked.DataLength)
		if visit == nil {
			return nil
		}
		return visit(checked)
	})
	for index, slice := range selected {
		if !isIntact[index] {
			corrupt = append(corrupt, slice)
		}
	}
	return corrupt, err
}

// GetWindowSize returns how many bytes of the length record to read for at least batchSize bytes of slices, up to
// MaxWindowSize. The smallest slices are about 16 times as long as their entries.
func GetWindowSize(batchSize int64) int64 {
	return min(max(batchSize/16, minWindowSize), MaxWindowSize)
}
