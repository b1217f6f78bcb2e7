package heal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvela/bkv/internal/catchup"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transfer/download"
)

// sourceReader gives the healing of a copy's destination the slices and objects of the source. It is safe for concurrent use.
// A failure of the source is catchup.ErrStopped, so that no server of the destination is blamed for it, and explainError has its cause.
type sourceReader struct {
	session *replica.Session
	cache   *objectcache.Overlay
	cause   atomic.Pointer[error]

	// mutex guards downloader, which the first readObject creates.
	mutex      sync.Mutex
	downloader *download.Downloader
}

func newSourceReader(session *replica.Session) *sourceReader {
	return &sourceReader{session: session, cache: objectcache.NewOverlay(nil)}
}

func (r *sourceReader) storeFailure(err error) error {
	if err == nil || errors.Is(err, context.Canceled) || errors.Is(err, catchup.ErrStopped) { // The last has a stored cause.
		return err
	}
	r.cause.Store(&err)
	return catchup.ErrStopped
}

// explainError returns the error of an attempt that has used r, and has ended with err.
func (r *sourceReader) explainError(ctx context.Context, err error) error {
	if cause := r.cause.Load(); cause != nil && !isFatal(ctx, err) {
		return fmt.Errorf("read the source: %w", *cause)
	}
	return err
}

// readSlice returns nil if the source has no intact copy.
func (r *sourceReader) readSlice(ctx context.Context, address slice.Address) ([]byte, error) {
	data, err := readSlice(ctx, r.session, address, r.session.ListUsable()...)
	return data, r.storeFailure(err)
}

// readObject returns an error that matches failure.IsUnavailable if the source has no intact copy.
func (r *sourceReader) readObject(ctx context.Context, hash object.Hash) (kind object.Kind, body []byte, _ error) {
	downloader, err := r.getDownloader(ctx)
	if err != nil {
		return kind, nil, r.storeFailure(err)
	} else if kind, body, err = downloader.Read(ctx, hash); !failure.IsUnavailable(err) {
		err = r.storeFailure(err)
	}
	return kind, body, err
}

func (r *sourceReader) getDownloader(ctx context.Context) (_ *download.Downloader, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.downloader == nil {
		r.downloader, err = newHeadDownloader(ctx, r.session, r.cache, r.session.GetPrimary())
	}
	return r.downloader, err
}

// newHeadDownloader returns a Downloader into cache that finds, on any server of session, what the moves on m reach.
func newHeadDownloader(ctx context.Context, session *replica.Session, cache *objectcache.Overlay, m *replica.Member) (*download.Downloader, error) {
	records, err := listRecords(ctx, m)
	if err != nil {
		return nil, err
	}
	members := sliceutil.RemoveDuplicates(append([]*replica.Member{m}, session.ListUsable()...))
	return download.NewDownloader(session, cache, download.Options{Members: members, Heads: listTargets(records), IsStrict: true, IsQuiet: true}), nil
}

// readSlice returns the verified slice at address from one of members, or nil if none has an intact copy.
func readSlice(ctx context.Context, session *replica.Session, address slice.Address, members ...*replica.Member) (intact []byte, _ error) {
	reader := download.NewReader(session, members...)
	err := reader.Read(ctx, []*download.Extent{{Address: address, Length: address.Length, Consume: func(data []byte) (err error) {
		if err = slice.Verify(address, data); err == nil {
			intact = slices.Clone(data)
		}
		return err
	}}})
	if err == nil && intact == nil {
		err = reader.GetFailure() // A server that has not answered may have the slice.
	}
	return intact, err
}
