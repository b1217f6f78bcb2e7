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

// fileReader stores the content of one open file, unless the file changes while it is read.
type fileReader struct {
	source     *Source
	file       *os.File
	knownValue value.Ref
}

// readIfStable returns errChanging if the file is within its stable period, or changes during the read.
func (r *fileReader) readIfStable(ctx context.Context) (value.Ref, error) {
	info, err := r.checkFile()
	if err != nil {
		return value.Ref{}, err
	}
	if getRemainingStablePeriod(info) > 0 {
		return value.Ref{}, errChanging
	}
	return r.readVersion(ctx, info)
}

// readWhenStable retries until the file is unchanged for its stable period and the read, and returns
// errChanging after stableTimeout. The file stays open, so a file that is replaced by renaming, however
// often, is read in the version that was opened.
func (r *fileReader) readWhenStable(ctx context.Context) (value.Ref, error) {
	deadline := time.Now().Add(stableTimeout)
	var minDelay time.Duration
	for attempt := 0; attempt < minAttemptCount || time.Now().Before(deadline); attempt++ {
		if ref, err := r.readAfterStablePeriod(ctx, minDelay); !errors.Is(err, errChanging) {
			return ref, err
		}
		minDelay = minStablePeriod // the modification time may not show the change
	}
	return value.Ref{}, errChanging
}

func (r *fileReader) readAfterStablePeriod(ctx context.Context, minDelay time.Duration) (value.Ref, error) {
	info, err := r.checkFile()
	if err != nil {
		return value.Ref{}, err
	}
	select {
	case <-time.After(max(getRemainingStablePeriod(info), minDelay)):
	case <-ctx.Done():
		return value.Ref{}, ctx.Err()
	}
	// A temporary file may have received its final name during the wait.
	if _, err := os.Lstat(r.file.Name()); err != nil {
		return value.Ref{}, newAccessError(err)
	}
	if err := r.checkUnchanged(info); err != nil {
		return value.Ref{}, err
	}
	return r.readVersion(ctx, info)
}

// checkFile returns the file's metadata, or a skipError if its type, size or age excludes it.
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
	case options.MinAge > 0 && getAge(info) < options.MinAge:
		return nil, &skipError{SkipTooRecent, fmt.Sprintf("it was modified less than %v ago", options.MinAge)}
	}
	return info, nil
}

// readVersion stores the version of the file that info describes, or returns errChanging.
func (r *fileReader) readVersion(ctx context.Context, info fs.FileInfo) (value.Ref, error) {
	ref, err := r.source.target.StoreUnlessKnown(ctx, r.knownValue, r, info.Size())
	if err != nil {
		return value.Ref{}, err
	}
	if ref.Size != info.Size() {
		return value.Ref{}, errChanging
	}
	return ref, r.checkUnchanged(info)
}

// ReadAt implements io.ReaderAt. Its errors are skipErrors, unlike those of the object store.
func (r *fileReader) ReadAt(destination []byte, offset int64) (int, error) {
	byteCount, err := r.file.ReadAt(destination, offset)
	if err != nil && !errors.Is(err, io.EOF) {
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
	if after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime()) ||
		!getChangeTime(after).Equal(getChangeTime(before)) {
		return errChanging
	}
	return nil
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

// openForReading opens name with open, and waits while another process holds a lease on the file, as
// Samba and the NFS server do. A blocking open would also wait, but forever if name has become a pipe.
func openForReading(ctx context.Context, open func(string, int, fs.FileMode) (*os.File, error),
	name string) (*os.File, error) {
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
