package upload

import (
	"context"
	"hash/crc32"
	"sync"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
)

// sampleList holds the samples of one pack file. It is safe for concurrent use.
type sampleList struct {
	path string

	mutex sync.Mutex
	// samples are in file order. The first is that of the last committed append, or zero.
	samples []remote.AppendSample
	// hasUnverifiedBytes is set once the file may have received other bytes than those of samples.
	hasUnverifiedBytes bool
}

func newSampleList(path string, committed remote.AppendSample) *sampleList {
	return &sampleList{path: path, samples: []remote.AppendSample{committed}}
}

// addSample records that buffer has been verified at start.
func (l *sampleList) addSample(start int64, buffer []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, remote.AppendSample{
		Start: start, End: start + int64(len(buffer)),
		Marker: lengthlog.ID(buffer), Suffix: getSuffix(buffer), Checksum: crc32.ChecksumIEEE(buffer[remote.MarkerSize:]),
	})
}

func getSuffix(buffer []byte) lengthlog.ID {
	return lengthlog.ID(buffer[len(buffer)-remote.MarkerSize:])
}

func (l *sampleList) recordUnverifiedBytes() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasUnverifiedBytes = true
}

// listExpected returns the samples that a commit of length bytes must read back. Adjacent ones are joined.
func (l *sampleList) listExpected(length int64) (expected []remote.Sample) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var content []byte
	addRange := func(offset int64, next lengthlog.ID) {
		if last := len(expected) - 1; last < 0 || expected[last].Offset+expected[last].Length != offset {
			expected, content = append(expected, remote.Sample{Path: l.path, Offset: offset}), nil
		}
		content = append(content, next[:]...)
		last := &expected[len(expected)-1]
		last.Length, last.Digest = int64(len(content)), lengthlog.ComputeDigest(content)
	}
	for index, sample := range l.samples {
		if (index > 0 || l.hasUnverifiedBytes) && sample.End > 0 && sample.End <= length {
			addRange(sample.Start, sample.Marker)
			if index == 0 {
				expected[0].MarkerOf = sample
			}
			addRange(sample.End-remote.MarkerSize, sample.Suffix)
		}
	}
	return expected
}

// hasIntactContent reports whether sample is the marker of an append whose other bytes are unchanged.
func hasIntactContent(ctx context.Context, server *remote.Server, sample remote.Sample) (bool, error) {
	earlier := sample.MarkerOf
	if earlier.Checksum == 0 {
		return false, nil
	}
	offset := earlier.Start + remote.MarkerSize
	content, err := server.Client.Read(ctx, sample.Path, offset, earlier.End-offset)
	return crc32.ChecksumIEEE(content) == earlier.Checksum, remote.IgnoreAbsence(err)
}

// recordCommit follows a commit of length bytes, and returns the last sample within them.
func (l *sampleList) recordCommit(length int64) remote.AppendSample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.samples) > 1 && l.samples[1].End <= length {
		l.samples = l.samples[1:]
	}
	return l.samples[0]
}
