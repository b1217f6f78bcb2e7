package remote

import (
	"bytes"
	"context"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// A restore can remove proved appends. The size of the file then shows the loss, unless the remains of failed
// attempts, or the appends of a copied clone, extend it again. So each commit also reads back both ends of the
// appends that it commits. After a failed attempt, that includes the last append that was committed before.

// AppendSample identifies a proved append by its first and last bytes.
type AppendSample struct {
	Start, End     int64
	Marker, Suffix lengthlog.ID
}

// expectedBytes is what a file must contain at offset.
type expectedBytes struct {
	path    string
	offset  int64
	content []byte
}

// sampleList holds the samples of one pack file. It is safe for concurrent use.
type sampleList struct {
	path string

	mutex sync.Mutex
	// samples are in file order. The first is that of the last committed append, or zero.
	samples []AppendSample
	// hasUnprovedBytes is set once the file may have received other bytes than those of samples.
	hasUnprovedBytes bool
}

func newSampleList(path string, committed AppendSample) *sampleList {
	return &sampleList{path: path, samples: []AppendSample{committed}}
}

// addSample records that buffer has been proved at start.
func (l *sampleList) addSample(start int64, buffer []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, AppendSample{
		Start: start, End: start + int64(len(buffer)),
		Marker: lengthlog.ID(buffer), Suffix: lengthlog.ID(buffer[len(buffer)-markerSize:]),
	})
}

func (l *sampleList) recordUnprovedBytes() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasUnprovedBytes = true
}

// listExpected returns the ranges that a commit of length bytes must read back.
func (l *sampleList) listExpected(length int64) (ranges []expectedBytes) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	addRange := func(offset int64, content lengthlog.ID) {
		if last := len(ranges) - 1; last >= 0 && ranges[last].offset+int64(len(ranges[last].content)) == offset {
			ranges[last].content = append(ranges[last].content, content[:]...)
		} else {
			ranges = append(ranges, expectedBytes{l.path, offset, content[:]})
		}
	}
	for index, sample := range l.samples {
		if (index > 0 || l.hasUnprovedBytes) && sample.End > 0 && sample.End <= length {
			addRange(sample.Start, sample.Marker)
			addRange(sample.End-markerSize, sample.Suffix)
		}
	}
	return ranges
}

// recordCommit follows a commit of length bytes, and returns the last sample within them.
func (l *sampleList) recordCommit(length int64) AppendSample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.samples) > 1 && l.samples[1].End <= length {
		l.samples = l.samples[1:]
	}
	return l.samples[0]
}

func listReadRequests(ranges []expectedBytes) (requests []transport.Request) {
	for _, expected := range ranges {
		requests = append(requests, transport.NewReadRequest(expected.path, expected.offset, int64(len(expected.content))))
	}
	return requests
}

// checkExpectedBytes returns a *LossError unless the files have each of ranges. pipelined may hold replies to
// listReadRequests. It is safe for concurrent use.
func (s *Server) checkExpectedBytes(ctx context.Context, ranges []expectedBytes, pipelined []transport.Reply) error {
	for range 2 { // a corrupt reply is not a corrupt file
		replies, err := s.Client.CompleteRequests(ctx, listReadRequests(ranges), pipelined)
		if err != nil {
			return err
		}
		var mismatched []expectedBytes
		for index, expected := range ranges {
			if !bytes.Equal(replies[index].Data, expected.content) {
				mismatched = append(mismatched, expected)
			}
		}
		if len(mismatched) == 0 {
			return nil
		}
		ranges, pipelined = mismatched, nil
	}
	return newLossError("%s no longer has the bytes that were durable at offset %d", ranges[0].path, ranges[0].offset)
}
