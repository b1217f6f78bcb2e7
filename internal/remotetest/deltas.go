package remotetest

import (
	"fmt"
	"math/rand/v2"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
)

// GetRevision returns size incompressible bytes that do not depend on revision, followed by revision.
func GetRevision(size, revision int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	return fmt.Sprintf("%s%08d", content, revision)
}

// StoredRecord is a record on a server. Its Offset is relative to the file at Path.
type StoredRecord struct {
	pack.Entry
	Path string
}

// EditBytes calls edit to change the record in place.
func (s StoredRecord) EditBytes(edit func(record []byte)) {
	EditFile(s.Path, func(data []byte) []byte {
		edit(data[s.Offset:][:s.Length])
		return data
	})
}

// ListRecords returns the records of ListStoredSlices.
func (r *Remote) ListRecords(index int) (records []StoredRecord) {
	for _, stored := range r.ListStoredSlices(index) {
		records = append(records, stored.records...)
	}
	return records
}

// FindCopies returns the records of the blob content on the server at index, oldest first.
func (r *Remote) FindCopies(index int, content string) (copies []StoredRecord) {
	hash := object.ComputeHash(object.KindBlob, []byte(content))
	for _, record := range r.ListRecords(index) {
		if record.Hash == hash {
			copies = append(copies, record)
		}
	}
	return copies
}

// ExpectDeltaCount checks the number of deltas on each server.
func (r *Remote) ExpectDeltaCount(expected int) {
	r.T.Helper()
	for index := range r.Roots {
		count := 0
		for _, record := range r.ListRecords(index) {
			if !record.Base.IsZero() {
				count++
			}
		}
		if count != expected {
			r.T.Fatalf("server %d has %d deltas, expected %d", index, count, expected)
		}
	}
}
