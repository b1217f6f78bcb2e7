package bkv

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
)

// partialRevisionKey is the context key of the *atomic.Pointer[error] that receives the ErrPartial of a "BRANCH@{DATE}". Only
// the methods that change nothing set it, so any other method fails before its change.
type partialRevisionKey struct{}

// deferPartialRevision returns a context under which a revision that is resolved on one server is no error, and the function
// that returns that ErrPartial. If ctx is already such a context, the outer call reports the error.
func deferPartialRevision(ctx context.Context) (_ context.Context, getPartialErr func() error) {
	var partialErr atomic.Pointer[error]
	if ctx.Value(partialRevisionKey{}) == nil {
		ctx = context.WithValue(ctx, partialRevisionKey{}, &partialErr)
	}
	return ctx, func() error {
		if err := partialErr.Load(); err != nil {
			return *err
		}
		return nil
	}
}

// reportPartialRevision handles the ErrPartial of a revision, and returns it if the method must fail.
func (r *localRepository) reportPartialRevision(ctx context.Context, err error) error {
	if report := r.options.Remote.OnPartialRevision; report != nil {
		report(err)
	} else if partialErr, isDeferred := ctx.Value(partialRevisionKey{}).(*atomic.Pointer[error]); isDeferred {
		partialErr.Store(&err)
	} else {
		return err
	}
	return nil
}

// addPartialError adds partialErr to the error of a read that has done its work, or has found nothing at the revision.
func addPartialError(err, partialErr error) error {
	if partialErr == nil || (err != nil && !errors.Is(err, ErrNotFound)) {
		return err
	}
	return errors.Join(err, partialErr)
}

// readAtRevision returns the result of read, with ErrPartial if that has resolved a revision on one server.
func readAtRevision[T any](ctx context.Context, read func(context.Context) (T, error)) (T, error) {
	ctx, getPartialErr := deferPartialRevision(ctx)
	result, err := read(ctx)
	return result, addPartialError(err, getPartialErr())
}

// listAtRevision is readAtRevision for a sequence. Every item comes with the ErrPartial, because the caller may stop at any. An
// empty sequence yields it with a zero item.
func listAtRevision[T any](ctx context.Context, list func(context.Context) iter.Seq2[T, error]) iter.Seq2[T, error] {
	ctx, getPartialErr := deferPartialRevision(ctx)
	items := list(ctx)
	return func(yield func(T, error) bool) {
		isEmpty := true
		for item, err := range items {
			if isEmpty = false; !yield(item, addPartialError(err, getPartialErr())) {
				return
			}
		}
		if err := getPartialErr(); isEmpty && err != nil {
			yield(*new(T), err)
		}
	}
}
