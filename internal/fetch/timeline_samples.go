package fetch

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/remote"
	"github.com/cuvela/bkv/internal/timeline"
	"github.com/cuvela/bkv/internal/transport"
)

const (
	// maxSampleTime, the end of the year 9999, bounds the times in entries, so that their sums cannot overflow.
	maxSampleTime = 253402300799
	// maxObservationAge is the usual limit, in seconds, from a push's last size check to its entry.
	maxObservationAge = 60
	// minCopyClockCount is the number of clocks that must predate a server's files to show that those are copies.
	minCopyClockCount = 3

	// No host name is equal to the names of these clocks.
	serverClock = "@server"
	readerClock = "@reader"
)

// entrySample is the sample of the commit entry that ends at the offset end.
type entrySample struct {
	timeline.ClockSample
	end int64
	// pack is the last pack that the entry's author has appended to, or zero.
	pack lengthlog.ID
}

// sampleList collects the samples of the entries that are near a move, and discards the others.
type sampleList struct {
	// kept begins with a placeholder for the creation of the server. recent holds the latest other samples.
	kept, recent []entrySample
	// keepCount is the number of further samples that follow a move closely enough to be kept.
	keepCount int

	packsByAuthor map[string]lengthlog.ID
	lastByPack    map[lengthlog.ID]entrySample
}

func newSampleList() sampleList {
	return sampleList{
		kept:          []entrySample{{ClockSample: timeline.ClockSample{Clock: serverClock}}},
		keepCount:     timeline.NeighborCount,
		packsByAuthor: map[string]lengthlog.ID{},
		lastByPack:    map[lengthlog.ID]entrySample{},
	}
}

func newEntrySample(author string, clientTime int64, annotation remote.Annotation) (sample entrySample) {
	sample.Clock = author[strings.LastIndexByte(author, '@')+1:]
	sample.ClientTime = min(clientTime, maxSampleTime)
	if annotation.HasClockOffset {
		sample.setOffset(annotation.ClockOffset, timeline.Observed)
	}
	return sample
}

func (l *sampleList) addRecord(record *lengthlog.Record) {
	annotation, _ := remote.DecodeAnnotation(record.Push)
	sample := newEntrySample(record.Author, record.Time, annotation)
	sample.end = record.After.Position.Offset
	for _, slice := range record.Slices {
		l.packsByAuthor[record.Author] = slice.Pack
		l.lastByPack[slice.Pack] = sample
	}
	sample.pack = l.packsByAuthor[record.Author]
	if l.keepCount > 0 {
		l.keepCount--
		l.kept = append(l.kept, sample)
	} else {
		l.recent = append(l.recent[max(len(l.recent)-timeline.NeighborCount, 0):], sample)
	}
}

func (r *entrySample) setOffset(offset int64, source timeline.Source) {
	r.ServerTime, r.Source = max(r.ClientTime+offset, 0), source
}

// addOwn ends the list with the reader's own sample.
func (l *sampleList) addOwn(own timeline.ClockSample) {
	l.recent = append(l.recent, entrySample{ClockSample: own})
	l.keepLatest()
}

// keepLatest keeps the latest sample and its neighbors, and returns its index.
func (l *sampleList) keepLatest() int {
	l.kept = append(l.kept, l.recent...)
	l.recent = nil
	l.keepCount = timeline.NeighborCount
	return len(l.kept) - 1
}

// takeOwnSample reads this client's clock and, with measuresClock and write access, the server's.
func takeOwnSample(ctx context.Context, server *remote.Server, measuresClock bool) (timeline.ClockSample, error) {
	own := timeline.ClockSample{Clock: readerClock}
	if measuresClock {
		if serverTime, err := server.MeasureClock(ctx); err == nil {
			own.ServerTime, own.Source = convertTime(serverTime), timeline.Observed
		} else if remote.IgnoreAbsence(err) != nil && !remote.IsWriteRefused(err) {
			return own, err
		}
	}
	own.ClientTime = convertTime(server.GetClientTime())
	return own, nil
}

func convertTime(value time.Time) int64 { return min(max(value.Unix(), 0), maxSampleTime) }

// addFileTimes returns the samples of list, with what the times of the server's files add to them.
func addFileTimes(
	ctx context.Context, server *remote.Server, list *sampleList, packs map[lengthlog.ID]lengthlog.Pack,
) ([]timeline.ClockSample, error) {
	files, err := listFiles(ctx, server, ".")
	if err != nil {
		return nil, err
	}
	creationTime := convertTime(getCreationTime(files))
	if files[remote.LengthsPath].ModTime.Equal(getCreationTime(files)) {
		list.ignoreStoppedClock(creationTime)
	} else if err := dateLegacyEntries(ctx, server, list, packs, files); err != nil {
		return nil, err
	}
	list.inferWrongClocks()
	// A later creationTime means that the directory was copied, or that one of two clocks is wrong.
	if creationTime <= list.kept[1].ClientTime+timeline.MaxSkew {
		list.kept[0].ClientTime = creationTime
	}
	return list.listKept(), nil
}

func (l *sampleList) listKept() []timeline.ClockSample {
	samples := make([]timeline.ClockSample, len(l.kept))
	for index, sample := range l.kept {
		samples[index] = sample.ClockSample
	}
	return samples
}

// getCreationTime returns when the directory with rootFiles was created or copied. A repair can replace the
// format file, and does not change the directory of claims.
func getCreationTime(rootFiles map[string]transport.FileInfo) time.Time {
	formatTime := rootFiles[remote.FormatPath].ModTime
	if claims, found := rootFiles[remote.ClaimsDirectory]; found && claims.ModTime.Before(formatTime) {
		return claims.ModTime
	}
	return formatTime
}

// listFiles returns the entries of directory by name.
func listFiles(ctx context.Context, server *remote.Server, directory string) (map[string]transport.FileInfo, error) {
	entries, err := server.Client.List(ctx, directory)
	files := map[string]transport.FileInfo{}
	for _, entry := range entries {
		files[entry.Name] = entry
	}
	return files, err
}

// ignoreStoppedClock removes the server times that were observed on files whose time is always stoppedTime. It keeps
// them if the clients' times do not advance either, as on a server that a repair has filled within a second.
func (l *sampleList) ignoreStoppedClock(stoppedTime int64) {
	entries := l.kept[1 : len(l.kept)-1]
	hasOtherTime := func(entry entrySample) bool {
		difference := entry.ClientTime - entries[0].ClientTime
		return max(difference, -difference) > timeline.MaxSkew
	}
	if !slices.ContainsFunc(entries, hasOtherTime) {
		return
	}
	for index := range l.kept {
		if age := l.kept[index].ServerTime - stoppedTime; age >= 0 && age <= maxObservationAge {
			l.kept[index].Source = timeline.Unknown
		}
	}
}

// inferWrongClocks gives each sample without a server time the offset that its clock has at the next sample
// with one, if that clock is wrong there.
func (l *sampleList) inferWrongClocks() {
	nextByClock := map[string]timeline.ClockSample{}
	for index, sample := range slices.Backward(l.kept) {
		if sample.Source != timeline.Unknown {
			nextByClock[sample.Clock] = sample.ClockSample
		} else if next := nextByClock[sample.Clock]; next.IsDisputed() {
			l.kept[index].setOffset(next.ServerTime-next.ClientTime, timeline.Inferred)
		}
	}
}

// dateLegacyEntries gives a server time to the entries that state none, as those of the first release do. A
// file's time is that of its last append, so it dates the last entry of the length record and of each pack.
// The pack's earlier entries are assumed to have the same clock offset. rootFiles are the files in the directory of
// "lengths".
func dateLegacyEntries(
	ctx context.Context, server *remote.Server, list *sampleList, packs map[lengthlog.ID]lengthlog.Pack,
	rootFiles map[string]transport.FileInfo,
) error {
	entries := list.kept[1 : len(list.kept)-1]
	if !slices.ContainsFunc(entries, func(entry entrySample) bool { return entry.Source == timeline.Unknown }) {
		return nil
	}
	packFiles, err := listFiles(ctx, server, remote.PacksDirectory)
	if err != nil {
		return err
	}
	clock := newFileClock(entries, convertTime(getCreationTime(rootFiles)))
	for index := range entries {
		entry := &entries[index]
		if entry.Source != timeline.Unknown {
			continue
		}
		if lengths := rootFiles[remote.LengthsPath]; lengths.Size == entry.end {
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

func newFileClock(entries []entrySample, creationTime int64) fileClock {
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
func (c fileClock) dateEntry(entry *entrySample, last entrySample, file transport.FileInfo, isUnchanged bool) {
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
