package graph

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/codec"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/vfs"
)

// The log file is a sequence of records: a length-prefixed payload, then a CRC-32 that is seeded
// with the previous record's, or with logSeed and the digest of the gaps. The first record lists the segments, and each later one is a commit of
// the tail. A reader uses the longest valid prefix.
const (
	logName       = "commit-graph"
	lockName      = "commit-graph.lock"
	segmentPrefix = "commit-graph-"
	logSeed       = 0x626b6701 // "bkg", version 1
)

// files is the persistent form of a Graph. Writers hold the lock; readers never wait for it.
type files struct {
	fsys      vfs.FS
	directory string
	isLost    func(commit object.Hash) bool
}

// logEnd is where the next record of the log goes. Its zero value means that the log must be
// replaced, not extended.
type logEnd struct {
	offset   int64
	checksum uint32
}

func (f *files) getPath(name string) string { return filepath.Join(f.directory, name) }

func getSegmentName(header segmentHeader) string {
	return fmt.Sprintf("%s%016x", segmentPrefix, header.id)
}

// lockTimeout bounds the wait for a writer that may be paused. A Graph without the lock keeps its commits in memory.
const lockTimeout = 10 * time.Second

func (f *files) acquireLock(ctx context.Context) (func(), error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	unlock, err := f.fsys.Lock(ctx, f.getPath(lockName))
	if !errors.Is(err, os.ErrNotExist) {
		return unlock, err
	}
	if err := vfs.MkdirAll(f.fsys, f.directory, false); err != nil {
		return nil, err
	}
	return f.fsys.Lock(ctx, f.getPath(lockName))
}

// readSnapshot returns the valid part of the index, which may be empty. openSegment returns nil for
// a segment that is missing or corrupt. gapDigests is loss.Set.ListGapDigests.
func (f *files) readSnapshot(gapDigests []uint32, openSegment func(segmentHeader, uint32) *segment) (*snapshot, logEnd) {
	index, end := f.readLog(gapDigests, openSegment)
	if index.getCommitCount() == 0 {
		return index, end
	}
	// A store that has returned to an earlier state lacks the commit that was indexed last. A fetch skips
	// whatever is indexed, so the index must be deleted before that commit is downloaded again.
	var newest object.Hash
	index.accessSegments(func() { newest = index.getHash(index.getCommitCount() - 1) })
	if index.dropDamaged() == index && f.isLost(newest) {
		_ = f.fsys.Remove(f.getPath(logName)) // If this fails, the next process repeats the check.
		return newSnapshot(nil, nil), logEnd{}
	}
	return index, end
}

// readLog is readSnapshot without the comparison with the store.
func (f *files) readLog(gapDigests []uint32, openSegment func(segmentHeader, uint32) *segment) (*snapshot, logEnd) {
	data, _ := vfs.ReadFile(f.fsys, f.getPath(logName)) // an unreadable log is an empty index
	var log *codec.Decoder
	var checksum uint32
	readRecord := func() *codec.Decoder {
		payload := log.ReadBytes()
		checksum = crc32.Update(checksum, crc32.IEEETable, payload)
		if stored := log.ReadRaw(checksumSize); len(payload) == 0 || stored == nil || binary.LittleEndian.Uint32(stored) != checksum {
			return nil
		}
		return codec.NewDecoder(payload)
	}

	var record *codec.Decoder
	digestIndex := len(gapDigests)
	for record == nil && digestIndex > 0 {
		digestIndex--
		log, checksum = codec.NewDecoder(data), logSeed^gapDigests[digestIndex]
		record = readRecord()
	}
	if record == nil {
		return newSnapshot(nil, nil), logEnd{}
	}
	var segments []*segment
	var start uint32
	for range record.ReadCount(1) {
		var id [8]byte
		record.ReadInto(id[:])
		header := segmentHeader{binary.BigEndian.Uint64(id[:]), record.ReadBounded(math.MaxInt32), record.ReadBounded(math.MaxInt32)}
		segment := openSegment(header, start)
		if segment == nil {
			return newSnapshot(segments, nil), logEnd{}
		}
		segments = append(segments, segment)
		start += uint32(header.commitCount)
	}

	var tail []node
	for log.Len() > 0 {
		if record = readRecord(); record == nil {
			return newSnapshot(segments, tail), logEnd{}
		}
		var commit node
		record.ReadInto(commit.hash[:])
		commit.generation = uint32(record.ReadInt())
		commit.parents = make([]uint32, record.ReadCount(1))
		for index := range commit.parents {
			commit.parents[index] = uint32(record.ReadBounded(int(start) + len(tail) - 1))
		}
		if record.HasFailed() {
			return newSnapshot(segments, tail), logEnd{}
		}
		tail = append(tail, commit)
	}
	if digestIndex < len(gapDigests)-1 { // this log must not get the later gaps
		return newSnapshot(segments, tail), logEnd{}
	}
	return newSnapshot(segments, tail), logEnd{int64(len(data)), checksum}
}

func appendRecord(buffer, payload []byte, checksum uint32) ([]byte, uint32) {
	checksum = crc32.Update(checksum, crc32.IEEETable, payload)
	return binary.LittleEndian.AppendUint32(codec.AppendBytes(buffer, payload), checksum), checksum
}

// extendLog appends nodes to the tail.
func (f *files) extendLog(end logEnd, nodes []node) error {
	var records []byte
	for _, commit := range nodes {
		payload := codec.AppendInt(commit.hash[:], int64(commit.generation))
		payload = codec.AppendInt(payload, len(commit.parents))
		for _, parent := range commit.parents {
			payload = codec.AppendInt(payload, int64(parent))
		}
		records, end.checksum = appendRecord(records, payload, end.checksum)
	}
	file, err := f.fsys.OpenFile(f.getPath(logName), os.O_RDWR)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(records, end.offset)
	return errors.Join(err, file.Close())
}

// replaceLog stores data as the last of segments, starts a log that lists them, and deletes every
// other segment file.
func (f *files) replaceLog(gapDigest uint32, segments []*segment, data []byte) error {
	if err := vfs.ReplaceFile(f.fsys, f.getPath(getSegmentName(segments[len(segments)-1].segmentHeader)), data, false); err != nil {
		return err
	}
	isListed := map[string]bool{}
	payload := codec.AppendInt(nil, len(segments))
	for _, segment := range segments {
		payload = binary.BigEndian.AppendUint64(payload, segment.id)
		payload = codec.AppendInt(codec.AppendInt(payload, segment.commitCount), segment.edgeCount)
		isListed[getSegmentName(segment.segmentHeader)] = true
	}
	record, _ := appendRecord(nil, payload, logSeed^gapDigest)
	if err := vfs.ReplaceFile(f.fsys, f.getPath(logName), record, false); err != nil {
		return err
	}
	names, err := f.fsys.ListDirectory(f.directory)
	for _, name := range names {
		if strings.HasPrefix(name, segmentPrefix) && !isListed[name] {
			err = errors.Join(err, f.fsys.Remove(f.getPath(name)))
		}
	}
	return err
}
