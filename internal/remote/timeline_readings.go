package remote

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/timeline"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// maxReadingTime, the end of the year 9999, bounds the times in entries, so that their sums cannot overflow.
	maxReadingTime = 253402300799
	// maxObservationAge is the usual limit, in seconds, from a push's last size check to its entry.
	maxObservationAge = 60
	// minCopyClockCount is the number of clocks that must predate a server's files to show that those are copies.
	minCopyClockCount = 3

	// No host name is equal to the names of these clocks.
	serverClock = "@server"
	readerClock = "@reader"
)

// entryReading is the reading of the commit entry that ends at the offset end.
type entryReading struct {
	timeline.Reading
	end int64
	// pack is the last pack that the entry's author has appended to, or zero.
	pack lengthlog.ID
}

// readingList collects the readings of the entries that are near a move, and discards the others.
type readingList struct {
	// kept begins with a placeholder for the creation of the server. recent holds the latest other readings.
	kept, recent []entryReading
	// keepCount is the number of further readings that follow a move closely enough to be kept.
	keepCount int

	packsByAuthor map[string]lengthlog.ID
	lastByPack    map[lengthlog.ID]entryReading
}

func newReadingList() readingList {
	return readingList{
		kept:          []entryReading{{Reading: timeline.Reading{Clock: serverClock}}},
		keepCount:     timeline.NeighborCount,
		packsByAuthor: map[string]lengthlog.ID{},
		lastByPack:    map[lengthlog.ID]entryReading{},
	}
}

func (l *readingList) addRecord(record *lengthlog.Record) {
	reading := entryReading{end: record.After.Position.Offset}
	reading.Clock = record.Author[strings.LastIndexByte(record.Author, '@')+1:]
	reading.ClientTime = min(record.Time, maxReadingTime)
	if stamp, _ := decodeAnnotation(record.Push); stamp.hasClockOffset {
		reading.setOffset(stamp.clockOffset, timeline.Observed)
	}
	for _, slice := range record.Slices {
		l.packsByAuthor[record.Author] = slice.Pack
		l.lastByPack[slice.Pack] = reading
	}
	reading.pack = l.packsByAuthor[record.Author]
	if l.keepCount > 0 {
		l.keepCount--
		l.kept = append(l.kept, reading)
	} else {
		l.recent = append(l.recent[max(len(l.recent)-timeline.NeighborCount, 0):], reading)
	}
}

func (r *entryReading) setOffset(offset int64, source timeline.Source) {
	r.ServerTime, r.Source = max(r.ClientTime+offset, 0), source
}

// addOwn ends the list with the reader's own reading.
func (l *readingList) addOwn(own timeline.Reading) {
	l.recent = append(l.recent, entryReading{Reading: own})
	l.keepLatest()
}

// keepLatest keeps the latest reading and its neighbors, and returns its index.
func (l *readingList) keepLatest() int {
	l.kept = append(l.kept, l.recent...)
	l.recent = nil
	l.keepCount = timeline.NeighborCount
	return len(l.kept) - 1
}

// takeOwnReading reads this client's clock and, with measuresClock and write access, the server's.
func (s *Server) takeOwnReading(ctx context.Context, measuresClock bool) (timeline.Reading, error) {
	own := timeline.Reading{Clock: readerClock}
	if measuresClock {
		if serverTime, err := s.measureClock(ctx); err == nil {
			own.ServerTime, own.Source = convertTime(serverTime), timeline.Observed
		} else if ignoreAbsence(err) != nil && !isWriteRefused(err) {
			return own, err
		}
	}
	own.ClientTime = convertTime(s.environment.Now())
	return own, nil
}

func convertTime(value time.Time) int64 { return min(max(value.Unix(), 0), maxReadingTime) }

// addFileTimes returns the readings of list, with what the times of the server's files add to them.
func (s *Server) addFileTimes(
	ctx context.Context, list *readingList, packs map[lengthlog.ID]lengthlog.Pack,
) ([]timeline.Reading, error) {
	files, err := s.listFiles(ctx, ".")
	if err != nil {
		return nil, err
	}
	creationTime := convertTime(getCreationTime(files))
	if files[lengthsPath].ModTime.Equal(getCreationTime(files)) {
		list.ignoreStoppedClock(creationTime)
	} else if err := s.dateLegacyEntries(ctx, list, packs, files); err != nil {
		return nil, err
	}
	list.inferWrongClocks()
	// A later creationTime means that the directory was copied, or that one of two clocks is wrong.
	if creationTime <= list.kept[1].ClientTime+timeline.MaxSkew {
		list.kept[0].ClientTime = creationTime
	}
	return list.listKept(), nil
}

func (l *readingList) listKept() []timeline.Reading {
	readings := make([]timeline.Reading, len(l.kept))
	for index, reading := range l.kept {
		readings[index] = reading.Reading
	}
	return readings
}

// getCreationTime returns when the directory with rootFiles was created or copied. A repair can replace the
// format file, and does not change the directory of claims.
func getCreationTime(rootFiles map[string]transport.FileInfo) time.Time {
	formatTime := rootFiles[formatPath].ModTime
	if claims, found := rootFiles[claimsDirectory]; found && claims.ModTime.Before(formatTime) {
		return claims.ModTime
	}
	return formatTime
}

// listFiles returns the entries of directory by name.
func (s *Server) listFiles(ctx context.Context, directory string) (map[string]transport.FileInfo, error) {
	entries, err := s.Client.List(ctx, directory)
	files := map[string]transport.FileInfo{}
	for _, entry := range entries {
		files[entry.Name] = entry
	}
	return files, err
}

// ignoreStoppedClock removes the server times that were observed on files whose time is always stoppedTime.
func (l *readingList) ignoreStoppedClock(stoppedTime int64) {
	for index := range l.kept {
		if age := l.kept[index].ServerTime - stoppedTime; age >= 0 && age <= maxObservationAge {
			l.kept[index].Source = timeline.Unknown
		}
	}
}

// inferWrongClocks gives each reading without a server time the offset that its clock has at the next reading
// with one, if that clock is wrong there.
func (l *readingList) inferWrongClocks() {
	nextByClock := map[string]timeline.Reading{}
	for index, reading := range slices.Backward(l.kept) {
		if reading.Source != timeline.Unknown {
			nextByClock[reading.Clock] = reading.Reading
		} else if next := nextByClock[reading.Clock]; next.IsDisputed() {
			l.kept[index].setOffset(next.ServerTime-next.ClientTime, timeline.Inferred)
		}
	}
}

// dateLegacyEntries gives a server time to the entries that state none, as those of the first release do. A
// file's time is that of its last append, so it dates the last entry of the length record and of each pack.
// The pack's earlier entries are assumed to have the same clock offset. rootFiles are the files beside "lengths".
func (s *Server) dateLegacyEntries(
	ctx context.Context, list *readingList, packs map[lengthlog.ID]lengthlog.Pack,
	rootFiles map[string]transport.FileInfo,
) error {
	entries := list.kept[1 : len(list.kept)-1]
	if !slices.ContainsFunc(entries, func(entry entryReading) bool { return entry.Source == timeline.Unknown }) {
		return nil
	}
	packFiles, err := s.listFiles(ctx, packsDirectory)
	if err != nil {
		return err
	}
	clock := newFileClock(entries, convertTime(getCreationTime(rootFiles)))
	for index := range entries {
		entry := &entries[index]
		if entry.Source != timeline.Unknown {
			continue
		}
		if lengths := rootFiles[lengthsPath]; lengths.Size == entry.end {
			clock.dateEntry(entry, *entry, lengths, true)
		} else if file, found := packFiles[entry.pack.String()+".data"]; found {
			pack := packs[entry.pack]
			clock.dateEntry(entry, list.lastByPack[entry.pack], file, file.Size == pack.Data && pack.SealOffset == 0)
		}
	}
	return nil
}

// fileClock interprets the times of a server's files.
type fileClock struct {
	// creationTime is from getCreationTime, and isCopy is set if that is known to be the time of a copy.
	creationTime int64
	isCopy       bool
}

func newFileClock(entries []entryReading, creationTime int64) fileClock {
	earlierClocks := map[string]bool{}
	for _, entry := range entries {
		if entry.ClientTime >= creationTime {
			break
		}
		earlierClocks[entry.Clock] = true
	}
	return fileClock{creationTime: creationTime, isCopy: len(earlierClocks) >= minCopyClockCount}
}

// dateEntry sets the server time of entry from file, whose last committed bytes are those of the entry last.
// Unless isUnchanged, the file may have been written since, so that its time is only an upper bound.
func (c fileClock) dateEntry(entry *entryReading, last entryReading, file transport.FileInfo, isUnchanged bool) {
	fileTime := convertTime(file.ModTime)
	hasCreationTime := max(fileTime-c.creationTime, c.creationTime-fileTime) <= 1
	hasTimeOfCopy := hasCreationTime || (c.isCopy && last.ClientTime < c.creationTime)
	if hasTimeOfCopy || (!isUnchanged && fileTime >= last.ClientTime-timeline.MaxSkew) {
		return
	}
	source := timeline.Inferred
	if isUnchanged && entry.end == last.end {
		source = timeline.Observed
	}
	entry.setOffset(fileTime-last.ClientTime, source)
}
