package download

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/remote"
)

// ObjectRecord is an intact record of an object: a standalone one that matches Hash, or a delta that passes its checksum.
type ObjectRecord struct {
	Hash object.Hash
	// Base is pack.Entry.Base.
	Base   object.Hash
	Record []byte
}

// A recordFunc receives an intact record of the object with the given hash.
type recordFunc func(hash object.Hash, record []byte) error

// recordList is a sequence of records that was decoded without its object table. Each record is identified by the hash
// of its content (I6a), so an altered one that still decodes is an object that nothing refers to.
type recordList struct {
	data []byte
	// entries locate the decodable records in data, in file order.
	entries []pack.Entry
}

func decodeRecords(data []byte) recordList {
	isUndecodable := func(entry pack.Entry) bool { return entry.Hash.IsZero() }
	return recordList{data, slices.DeleteFunc(slices.Collect(pack.ScanRecords(data)), isUndecodable)}
}

// decodeExtent is the Decode function of a remote.VerifiedRead of ranges that consist of whole records.
func decodeExtent(extent remote.FileRange, data []byte) (records recordList, isIntact bool) {
	records = decodeRecords(data)
	return records, pack.SumLengths(records.entries) == extent.Length
}

func (l recordList) getRecord(entry pack.Entry) []byte {
	return l.data[entry.Offset:][:entry.Length:entry.Length]
}

func (l recordList) storeAll(store recordFunc) error {
	for _, entry := range l.entries {
		if err := store(entry.Hash, l.getRecord(entry)); err != nil {
			return err
		}
	}
	return nil
}

// readExtents passes the records of each of extents to store, and then calls onComplete unless that is nil. Both are
// called concurrently. For a corrupt extent it reads the replacement. If there is none, it stores the records that
// decode, continues with the other extents, and returns failure.ErrCorrupt.
func readExtents(
	ctx context.Context, server *remote.Server, extents []remote.FileRange, store recordFunc, onComplete func(remote.FileRange) error,
) error {
	for _, extent := range extents {
		server.ReportProgress(0, extent.Length)
	}
	var mutex sync.Mutex
	var corruption error
	visit := func(extent remote.FileRange, records recordList, integrity remote.Integrity) error {
		if integrity != remote.Intact {
			replacement, err := readReplacement(ctx, server, extent)
			if err != nil {
				return err
			}
			if replacement != nil {
				records, integrity = *replacement, remote.Intact
			}
		}
		if err := records.storeAll(store); err != nil {
			return err
		}
		if integrity != remote.Intact {
			mutex.Lock()
			defer mutex.Unlock()
			corruption = failure.Errorf(failure.ErrCorrupt,
				"the %d bytes at offset %d of %s are corrupt or missing", extent.Length, extent.Offset, extent.Path)
			return nil
		}
		server.RecordReceived(len(records.entries), int64(len(records.data)))
		if onComplete == nil {
			return nil
		}
		return onComplete(extent)
	}
	// Consecutive slices of one pack are separated by a marker.
	read := remote.VerifiedRead[recordList]{Ranges: extents, MaxGap: remote.MarkerSize, Decode: decodeExtent, Visit: visit}
	if err := read.Run(ctx, server); err != nil {
		return err
	}
	return corruption
}

// readExtent returns the records of one extent that decode.
func readExtent(ctx context.Context, server *remote.Server, extent remote.FileRange,
) (records recordList, integrity remote.Integrity, err error) {
	read := remote.VerifiedRead[recordList]{Ranges: []remote.FileRange{extent}, Decode: decodeExtent}
	read.Visit = func(_ remote.FileRange, decoded recordList, result remote.Integrity) error {
		records, integrity = decoded, result
		return nil
	}
	err = read.Run(ctx, server)
	return records, integrity, err
}
