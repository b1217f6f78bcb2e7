package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// readBatch returns the next records of server whose slices have about batchSize bytes.
func readBatch(ctx context.Context, server *remote.Server, from lengthlog.Summary, endOffset, batchSize int64,
) ([]lengthlog.Record, error) {
	records, err := server.ReadRecordWindow(ctx, from, endOffset, getWindowSize(batchSize))
	var byteCount int64
	for index, record := range records {
		if byteCount >= batchSize {
			return records[:index], err
		}
		for _, slice := range record.Slices {
			byteCount += getSize(slice)
		}
	}
	return records, err
}

// hashedBatch is what consecutive records commit, after its slices have been hashed.
type hashedBatch struct {
	server  *remote.Server
	updates []lengthlog.Update
	infos   []*remote.SliceInfo
	// tables has the objects that each slice lists, intact or not.
	tables map[lengthlog.Slice][]object.Hash
	// corrupt are the slices with a corrupt table or record, in order.
	corrupt []lengthlog.Slice
}

// hashBatch hashes the slices that records commit, according to state, and calls visit concurrently for each.
func hashBatch(ctx context.Context, server *remote.Server, state lengthlog.Tables, records []lengthlog.Record,
	visit func(*remote.CheckedSlice) error,
) (batch *hashedBatch, err error) {
	batch = &hashedBatch{server: server, tables: map[lengthlog.Slice][]object.Hash{}}
	var committed []lengthlog.Slice
	for index := range records {
		if state.HasCommitted(&records[index]) {
			committed = append(committed, records[index].Slices...)
			batch.updates = append(batch.updates, records[index].Updates...)
		}
	}
	committed = removeDuplicates(committed)
	batch.updates = slices.DeleteFunc(batch.updates, func(update lengthlog.Update) bool { return update.Slice.Pack.IsZero() })
	if batch.infos, err = server.ReadSliceInfos(ctx, committed); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	batch.corrupt, err = listCorruptSlices(ctx, server, committed, func(checked *remote.CheckedSlice) error {
		hashes := listHashes(checked.Records)
		mutex.Lock()
		batch.tables[checked.Slice] = hashes
		mutex.Unlock()
		return visit(checked)
	})
	return batch, err
}

// newChecks returns a check of each upload that ends in the batch.
func (b *hashedBatch) newChecks() (checks []*uploadCheck) {
	updates := map[lengthlog.Slice][]lengthlog.Update{}
	for _, update := range b.updates {
		updates[update.Slice] = append(updates[update.Slice], update)
	}
	for _, info := range b.infos {
		if heads := info.ListHeldCommits(updates[info.Slice]); len(heads) > 0 {
			checks = append(checks, newUploadCheck(b.server, info, heads, b.tables))
		}
	}
	return checks
}

// storeMetadata passes the intact commits, tree nodes and chunk lists among records to store.
func storeMetadata(records []remote.ObjectRecord, store func(hash object.Hash, record []byte) error) error {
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

// listCorruptSlices hashes selected, and returns in order those with a corrupt table or record. visit, if
// not nil, is called concurrently for each slice.
func listCorruptSlices(ctx context.Context, server *remote.Server, selected []lengthlog.Slice,
	visit func(*remote.CheckedSlice) error,
) (corrupt []lengthlog.Slice, err error) {
	isIntact := make([]bool, len(selected))
	err = server.CheckSlices(ctx, selected, func(index int, checked *remote.CheckedSlice) error {
		isIntact[index] = checked.IsIntact()
		server.ReportProgress(checked.DataLength)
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
