package bench

import (
	"bufio"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/value"
)

// Batch describes the data of one push. Equal batches generate equal records for one lab.
type Batch struct {
	Seed                               uint64
	Name                               string
	CommitCount, ValueCount, ValueSize int
	Corpus                             Corpus
	// Mix selects the values that replace a previous version. It changes no key and no value.
	Mix Mix
	// The first commit also has the previous versions of the values of LaterBatches.
	LaterBatches []Batch
}

// generateChanges returns the values and commits of one lab, each with the value that it replaces, if any.
func (b Batch) generateChanges(labName string) iter.Seq2[Record, []byte] {
	return func(yield func(Record, []byte) bool) {
		random := NewRandom(b.Seed, labName+" "+b.Name)
		mixRandom := NewRandom(b.Seed, labName+" "+b.Name+" mix")
		for commitIndex := range b.CommitCount {
			for range b.ValueCount {
				content := b.Corpus.GenerateValue(random, GenerateSize(random, b.ValueSize))
				record := Record{Key: GenerateKey(random, labName+"/"), Value: string(content)}
				if !yield(record, b.Mix.generatePreviousValue(mixRandom, content)) {
					return
				}
			}
			if !yield(Record{Commit: fmt.Sprintf("%s %s commit=%d", labName, b.Name, commitIndex)}, nil) {
				return
			}
		}
	}
}

// GenerateRecords returns the values and commits of one lab.
func (b Batch) GenerateRecords(labName string) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, later := range b.LaterBatches {
			for record, previous := range later.generateChanges(labName) {
				if len(previous) > 0 && !yield(Record{Key: record.Key, Value: string(previous)}) {
					return
				}
			}
		}
		for record := range b.generateChanges(labName) {
			if !yield(record) {
				return
			}
		}
	}
}

// WriteStoredValues writes the stored form of one lab's values, without those for LaterBatches, and returns its
// size. That omits tree nodes and commits, so it is slightly smaller than what a push must send.
func (b Batch) WriteStoredValues(output io.Writer, labName string) (byteCount int64, err error) {
	buffered := bufio.NewWriter(output)
	for record, previous := range b.generateChanges(labName) {
		if record.Commit == "" {
			stored := encodeValue([]byte(record.Value), previous)
			byteCount += int64(len(stored))
			_, _ = buffered.Write(stored) // Flush returns the first error.
		}
	}
	return byteCount, buffered.Flush()
}

// encodeValue splits content into blobs, and returns their records. A record is a delta against the same range of
// previous if that is shorter.
func encodeValue(content, previous []byte) (records []byte) {
	for body := range slices.Chunk(content, value.MaxBlobSize) {
		record := pack.AppendRecord(nil, object.KindBlob, body)
		if base := previous[:min(len(body), len(previous))]; len(base) > 0 {
			if delta := pack.EncodeDelta(newBlob(body), newBlob(base), nil, len(record)); delta != nil {
				record = delta
			}
			previous = previous[len(base):]
		}
		records = append(records, record...)
	}
	return records
}

func newBlob(body []byte) pack.Blob {
	return pack.Blob{Hash: object.ComputeHash(object.KindBlob, body), Body: body}
}
