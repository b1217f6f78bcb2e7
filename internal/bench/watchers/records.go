package watchers

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/bench"
)

// The kinds of record. Each comment names the fields that follow Time.
const (
	kindStart    = "start"     // Message is the labs' prefix; WatcherCount
	kindCommit   = "commit"    // Lab, Commit
	kindSync     = "sync"      // Lab, Seconds, and either Commit or ExitCode and Message
	kindSave     = "save"      // Lab, Commit: a sync has saved a merge that contains Commit
	kindFault    = "fault"     // Lab, Commit; Message is the kind of connection fault
	kindWarning  = "warning"   // Lab, Message: any other event with an error or a detail
	kindMemory   = "memory"    // Lab, Mebibytes
	kindError    = "error"     // Message: a failure of the run
	kindLoadEnd  = "load end"  // the labs have stopped committing
	kindDrainEnd = "drain end" // Usage: the last commit is saved or has timed out
	kindCheck    = "check"     // CloneRetryCount; Message if the check of the servers has failed
)

const (
	gzipSuffix = ".gz"
	// shortHashLength is the number of hexadecimal digits that identify a commit among those of one lab.
	shortHashLength = 12
)

// record is one line of a results file.
type record struct {
	Kind string `json:"kind"`
	// Time is in Unix milliseconds.
	Time int64 `json:"time"`
	// Lab is the index of a lab on its machine.
	Lab             int     `json:"lab,omitempty"`
	Commit          string  `json:"commit,omitempty"`
	Seconds         float64 `json:"seconds,omitempty"`
	ExitCode        int     `json:"exit_code,omitempty"`
	Message         string  `json:"message,omitempty"`
	Mebibytes       float64 `json:"mebibytes,omitempty"`
	WatcherCount    int     `json:"watcher_count,omitempty"`
	CloneRetryCount int     `json:"clone_retry_count,omitempty"`
	Usage           *Usage  `json:"usage,omitempty"`
}

// recordWriter collects the records of one machine, and appends them to its results file. It is safe for concurrent use.
type recordWriter struct {
	mutex        sync.Mutex
	records      []record
	writtenCount int
	file         *os.File     // nil without a results file
	compressor   *gzip.Writer // nil unless the file's name ends in gzipSuffix
}

// createFile does nothing if path is empty.
func (w *recordWriter) createFile(path string) (err error) {
	if path == "" {
		return nil
	}
	if w.file, err = os.Create(path); err == nil && strings.HasSuffix(path, gzipSuffix) {
		w.compressor = gzip.NewWriter(w.file)
	}
	return err
}

func (w *recordWriter) add(next record) {
	next.Commit = next.Commit[:min(len(next.Commit), shortHashLength)]
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.records = append(w.records, next)
}

// listRecords returns the records so far, which the caller must not change.
func (w *recordWriter) listRecords() []record {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.records
}

// flush makes all records readable in the file. Calls must not be concurrent.
func (w *recordWriter) flush() error {
	if w.file == nil {
		return nil
	}
	var lines bytes.Buffer
	for _, next := range w.listRecords()[w.writtenCount:] {
		if err := json.NewEncoder(&lines).Encode(next); err != nil {
			return err
		}
		w.writtenCount++
	}
	if w.compressor == nil {
		_, err := lines.WriteTo(w.file)
		return err
	}
	_, err := lines.WriteTo(w.compressor)
	return errors.Join(err, w.compressor.Flush())
}

func (w *recordWriter) close() error {
	if w.file == nil {
		return nil
	}
	err := w.flush()
	if w.compressor != nil {
		err = errors.Join(err, w.compressor.Close())
	}
	return errors.Join(err, w.file.Close())
}

// readRecords returns the complete lines of a results file, which may still be growing.
func readRecords(path string) ([]record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var reader io.Reader = file
	if strings.HasSuffix(path, gzipSuffix) {
		if reader, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	var records []record
	data, err := io.ReadAll(reader)
	if err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
		records, err = bench.DecodeJSONLines[record](data[:bytes.LastIndexByte(data, '\n')+1])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return records, nil
}
