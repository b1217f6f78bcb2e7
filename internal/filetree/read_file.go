package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/cuvela/bkv/internal/staging"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A file is read only after a stable period without modification. Equal timestamps before and after
// the read are not sufficient: the read may fall between two writes of one update, or within one write.
// The period grows with the size of the file, as the duration of an update does.
const (
	minStablePeriod    = 50 * time.Millisecond
	stablePeriodPerMiB = 25 * time.Millisecond
	maxStablePeriod    = 500 * time.Millisecond
	// stableTimeout is how long a file that keeps changing is retried.
	stableTimeout = 2 * time.Second
	// minAttemptCount applies if the attempts take longer than stableTimeout.
	minAttemptCount = 2
)

// fileReader stores the content of one open file: all of it, or a prefix if the file is growing.
type fileReader struct {
	sourceFile
	source *Source
	file   *os.File
	// target is that of source, and may count the bytes of this file.
	target staging.Target
	// previous is set by getPreviousSighting.
	previous *sightings
	// hasLostObject is set by hashAndRestore.
	hasLostObject bool
}

// readIfStable returns errChanging if the file is within its stable period, or changes during the read.
func (r *fileReader) readIfStable(ctx context.Context) (File, error) {
	info, err := r.checkFile()
	if err != nil {
		return File{}, err
	}
	if r.isLeftUnread(info) {
		return File{}, r.newTooRecentError()
	}
	if !r.isAppendOnly() && !r.isTooRecent(info) && getRemainingStablePeriod(info) > 0 {
		return File{}, errChanging
	}
	return r.readVersion(ctx, info)
}

// readWhenStable retries until the file is unchanged for its stable period and the read. After
// stableTimeout it reads the file as a growing one. The file stays open, so a file that is replaced by
// renaming, however often, is read in the version that was opened.
func (r *fileReader) readWhenStable(ctx context.Context) (File, error) {
	deadline := time.Now().Add(stableTimeout)
	var minDelay time.Duration
	var firstVersion value.Ref
	for attempt := 0; attempt < minAttemptCount || time.Now().Before(deadline); attempt++ {
		if file, err := r.readAfterStablePeriod(ctx, minDelay); !errors.Is(err, errChanging) {
			return file, err
		}
		if info, err := r.file.Stat(); err == nil && firstVersion.Size == 0 && info.Size() > 0 {
			firstVersion = r.hashPrefix(ctx, info.Size())
		}
		minDelay = minStablePeriod // the modification time may not show the change
	}
	if r.isAppendOnly() {
		return File{}, errChanging
	}
	return r.readGrowing(ctx, firstVersion, errChanging)
}

func (r *fileReader) readAfterStablePeriod(ctx context.Context, minDelay time.Duration) (File, error) {
	info, err := r.checkFile()
	if err != nil {
		return File{}, err
	}
	select {
	case <-time.After(max(getRemainingStablePeriod(info), minDelay)):
	case <-ctx.Done():
		return File{}, ctx.Err()
	}
	// A temporary file may have received its final name during the wait.
	if _, err := os.Lstat(r.file.Name()); err != nil {
		return File{}, newAccessError(err)
	}
	if err := r.checkUnchanged(info); err != nil {
		return File{}, err
	}
	return r.readVersion(ctx, info)
}

// checkFile returns the file's metadata, or a skipError if the file must not be stored.
func (r *fileReader) checkFile() (fs.FileInfo, error) {
	options := &r.source.options
	info, err := r.file.Stat()
	switch {
	case err != nil:
		return nil, newAccessError(err)
	case !info.Mode().IsRegular():
		return nil, errNotRegular
	case options.MaxSize > 0 && info.Size() > options.MaxSize:
		reason := fmt.Sprintf("it has %d bytes, and the maximum size is %d", info.Size(), options.MaxSize)
		return nil, &skipError{SkipTooLarge, reason}
	}
	if err := ProtectStore(r.target.StoreDirectory, r.file.Name(), info); err != nil {
		return nil, &skipError{SkipUnreadable, err.Error()}
	}
	return info, nil
}

func (r *fileReader) newTooRecentError() *skipError {
	return &skipError{SkipTooRecent, fmt.Sprintf("it was modified less than %v ago", r.source.options.MinAge)}
}

// readVersion stores the version of the file that info describes, or returns errChanging.
func (r *fileReader) readVersion(ctx context.Context, info fs.FileInfo) (File, error) {
	if waitForWrites(r.file); r.isAppendOnly() {
		return r.readSegments(ctx, info)
	}
	if r.isTooRecent(info) {
		return r.readGrowing(ctx, value.Ref{}, r.newTooRecentError())
	}
	if r.isPausedInLine(info) {
		return r.readGrowing(ctx, r.hashPrefix(ctx, 0), errIncompleteLine)
	}
	statDigest := r.getReliableStatDigest(info)
	ref, err := r.storeContent(ctx, info, r, info.Size())
	if err != nil {
		return File{}, err
	}
	if ref.Size != info.Size() {
		return File{}, errChanging
	}
	file := r.describeFile(info, ref)
	if statDigest != (StatDigest{}) && !r.target.Losses.IsEmpty() {
		r.hashAndRestore(ctx, 0, ref.Size, io.Discard)
	}
	file.StatDigest = r.confirmStatDigest(statDigest)
	return file, r.checkUnchanged(info)
}

func (r *fileReader) describeFile(info fs.FileInfo, ref value.Ref) File {
	return File{Entry: tree.Entry{Key: []byte(r.key), Value: ref}, Path: r.path, Size: info.Size(), ImportedSize: ref.Size, info: info}
}

// ReadAt implements io.ReaderAt. Its errors are skipErrors, unlike those of the object store.
func (r *fileReader) ReadAt(destination []byte, offset int64) (int, error) {
	byteCount, err := r.file.ReadAt(destination, offset)
	if r.source.options.ReportActivity(); err != nil && !errors.Is(err, io.EOF) {
		err = newAccessError(err)
	}
	return byteCount, err
}

// checkUnchanged returns errChanging if the file's metadata differs from before.
func (r *fileReader) checkUnchanged(before fs.FileInfo) error {
	after, err := r.file.Stat()
	if err != nil {
		return newAccessError(err)
	}
	if !isSameVersion(before, after) || !getChangeTime(after).Equal(getChangeTime(before)) {
		return errChanging
	}
	return nil
}

// isSameVersion ignores the status change time, which also moves when another link to the file is replaced.
func isSameVersion(before, after fs.FileInfo) bool {
	return after.Size() == before.Size() && after.ModTime().Equal(before.ModTime())
}

// getAge returns the time since the file was last changed, which is negative if the file server's clock is
// ahead. The modification time can only shorten it, because a copy program sets that to any value.
func getAge(info fs.FileInfo) time.Duration {
	age := time.Since(getChangeTime(info))
	if modificationAge := time.Since(info.ModTime()); modificationAge >= 0 {
		return min(age, modificationAge)
	}
	return age
}

// getRemainingStablePeriod returns how long the file must stay unchanged before it is read.
func getRemainingStablePeriod(info fs.FileInfo) time.Duration {
	period := min(minStablePeriod+time.Duration(info.Size()>>20)*stablePeriodPerMiB, maxStablePeriod)
	var remaining time.Duration
	for _, changed := range []time.Time{getChangeTime(info), info.ModTime()} {
		// A time that is far ahead of this machine's clock says nothing about the age.
		if age := time.Since(changed); age >= -period {
			remaining = max(remaining, period-age)
		}
	}
	return remaining
}

// openFunction is os.OpenFile, or the method of an os.Root.
type openFunction func(name string, flag int, mode fs.FileMode) (*os.File, error)

// openForReading opens name with open, and waits while another process holds a lease on the file, as
// Samba and the NFS server do. A blocking open would also wait, but forever if name has become a pipe.
func openForReading(ctx context.Context, open openFunction, name string) (*os.File, error) {
	// The kernel revokes a lease after fs.lease-break-time, which is 45 s by default.
	const retryInterval, timeout = 5 * time.Millisecond, time.Minute
	deadline := time.Now().Add(timeout)
	for {
		file, err := open(name, readOpenFlags, 0)
		if !errors.Is(err, syscall.EWOULDBLOCK) || ctx.Err() != nil || time.Now().After(deadline) {
			return file, err
		}
		time.Sleep(retryInterval)
	}
}
