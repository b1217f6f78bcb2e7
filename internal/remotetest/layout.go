package remotetest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
)

// These functions read a server's files independently of the product's readers.

// GlobFiles returns the matching paths on the server at index. A pattern below packs/ or buckets/ is relative to the store
// directory, and one below packs/ applies to each directory of packs.
func (r *Remote) GlobFiles(index int, pattern string) []string {
	if name, isPack := strings.CutPrefix(pattern, "packs/"); isPack {
		pattern = replica.StorePrefix + "*/packs/*/" + name
	} else if strings.HasPrefix(pattern, "buckets/") {
		pattern = replica.StorePrefix + "*/" + pattern
	}
	return MustReturn(filepath.Glob(filepath.Join(r.Roots[index], pattern)))
}

// IsEntryAppend reports whether an append of data to path may move a ref: it goes to a record, and is no barrier.
func IsEntryAppend(path string, data []byte) bool {
	isRefRecord := strings.Contains(path, "/"+replica.BranchDirectory+"/") || strings.Contains(path, "/"+replica.TagDirectory+"/")
	return isRefRecord && len(data) > 2*commitlog.WindowSize
}

// ReadHeads returns the head of each ref in the records of the server at index, by full name.
func (r *Remote) ReadHeads(index int) map[string]bkv.Hash {
	heads := map[string]bkv.Hash{}
	for _, directory := range []string{replica.BranchDirectory, replica.TagDirectory} {
		for _, path := range r.GlobFiles(index, replica.StorePrefix+"*/"+directory+"/*/*") {
			for _, entry := range (commitlog.Extent{Data: MustReturn(os.ReadFile(path))}).Decode().Accepted {
				update := MustReturn(commitlog.DecodeUpdate(entry.Payload))
				heads[update.Name] = update.Moves[len(update.Moves)-1].Head
			}
		}
	}
	return heads
}

// StoredSlice is one upload, or one part of it, on a server.
type StoredSlice struct {
	Size, HeaderLength int64
	records            []StoredRecord
}

// ListStoredSlices returns the whole slices in the files of the packs. The older files come first.
func (r *Remote) ListStoredSlices(index int) (stored []StoredSlice) {
	paths := slices.DeleteFunc(r.GlobFiles(index, "packs/*"), func(path string) bool { return strings.HasSuffix(path, packstore.IndexSuffix) })
	slices.SortStableFunc(paths, func(a, b string) int {
		return MustReturn(os.Stat(a)).ModTime().Compare(MustReturn(os.Stat(b)).ModTime())
	})
	for _, path := range paths {
		data := MustReturn(os.ReadFile(path))
		for offset := int64(0); ; {
			address, isValid := slice.DecodeMarker(data[offset:])
			if !isValid || offset+address.Length > int64(len(data)) {
				break
			}
			next := StoredSlice{Size: address.Length, HeaderLength: address.HeaderLength}
			_, entries, _, _ := slice.Decode(address, data[offset:][:address.Length]) // a corrupt slice has no entries
			for _, entry := range entries {
				entry.Offset += offset + address.GetRecordsOffset()
				next.records = append(next.records, StoredRecord{entry, path})
			}
			stored, offset = append(stored, next), offset+address.Length
		}
	}
	return stored
}

// GetRecordPath returns the path of the record that has the existing ref name on the server at index.
func (r *Remote) GetRecordPath(index int, name string) string {
	return r.GlobFiles(index, replica.StorePrefix+"*/*/*/"+commitlog.GetRefID(name).Digest.String())[0]
}

// HideAcknowledgement removes what shows that the single server of r has acknowledged its last push, which has moved the ref name.
func (r *Remote) HideAcknowledgement(name string) {
	r.EditFiles(0, replica.StorePrefix+"*/feeds/witness-*", func([]byte) []byte { return nil })
	EditFile(r.GetRecordPath(0, name), func(data []byte) []byte {
		record := commitlog.Extent{Data: data}
		accepted := record.Decode().Accepted
		return data[:record.FindAppend(accepted[len(accepted)-1].Nonce).Offset] // without the receipt
	})
}

// AppendDanglingHead moves the existing ref name of the server at index to a commit that does not exist.
func (r *Remote) AppendDanglingHead(index int, name string) {
	ref := commitlog.GetRefID(name)
	r.EditFiles(index, fmt.Sprintf("%s*/%s/%x-*", replica.StorePrefix, replica.FeedDirectory, ref.GetFeed()), func(data []byte) []byte {
		return append(data, commitlog.Note{Ref: ref, Nonce: codec.ID{3}}.Encode()...)
	})
	EditFile(r.GetRecordPath(index, name), func(data []byte) []byte {
		accepted := commitlog.Extent{Data: data}.Decode().Accepted
		update := MustReturn(commitlog.DecodeUpdate(accepted[len(accepted)-1].Payload))
		move := update.Moves[len(update.Moves)-1]
		move.Sequence, move.Generation, move.Previous, move.Head = move.Sequence+1, move.Generation+1, slice.Abbreviate(move.Head), bkv.Hash{1}
		update.Moves, update.IsRepeat, data = []commitlog.Move{move}, false, append(data, commitlog.EncodeBarrier(codec.ID{1})...)
		base := commitlog.Position{Offset: int64(len(data)), Anchor: commitlog.GetAnchor(codec.ID{1})}
		return append(data, MustReturn(commitlog.EncodeEntry(codec.ID{2}, base, update.Encode()))...)
	})
}
