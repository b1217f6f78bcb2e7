package backend

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

// Fetcher reads the heads of a remote. A read shows every push that was saved before it began. It succeeds if one server is
// usable, so its caller ends with Session.CheckReadComplete.
type Fetcher interface {
	// ListRefs returns the selected refs in name order, and stores no object. It omits a recovered branch that its original
	// branch contains, unless patterns name it. It warns of the seen heads that no server has.
	ListRefs(ctx context.Context, patterns Patterns) ([]Ref, error)
	// Fetch makes the selected heads of every usable server durable in Local.Store, each with its verified closure, and adds
	// them to Local.Graph. A lazy clone gets only commits, and a long history may stay deferred. Fetch moves no local ref.
	// expected are earlier heads of the selected refs. If the corruption of some refs makes it fail, the error is a
	// *CorruptRefsError.
	Fetch(ctx context.Context, patterns Patterns, expected []Head) (FetchResult, error)
	// ForgetMissingHeads follows a Fetch, once the caller has durably stored its Missing. A tag has no tracking ref, so until then
	// the session's state is the only evidence of a missing one, and each Fetch reports it again.
	ForgetMissingHeads(missing []Head)
	// RestoreLostHeads follows an operation that has used every server, but only some refs. Unless isForced is set, it returns
	// without a request if nothing suggests that the remote has lost one of expected, or another seen head. Otherwise it calls
	// restore with those that neither their ref nor their recovered branch contains on any server, which may be none. restore
	// may use the session. Once it has succeeded, the same evidence causes no further comparison.
	RestoreLostHeads(ctx context.Context, expected []Head, isForced bool, restore func(lost []Head) error) error
}

type deferredHistoryKey struct{}

// WithDeferredHistory returns a context under which the Fetch of a lazy clone stores only the commits of the heads.
func WithDeferredHistory(ctx context.Context) context.Context {
	return context.WithValue(ctx, deferredHistoryKey{}, true)
}

// DefersHistory reports whether ctx descends from a result of WithDeferredHistory.
func DefersHistory(ctx context.Context) bool { return ctx.Value(deferredHistoryKey{}) != nil }

// FetchResult is the result of Fetcher.Fetch.
type FetchResult struct {
	// Refs are in name order.
	Refs []Ref
	// Missing are the selected heads, expected or seen, that their ref contains on no usable server.
	Missing []MissingHead
	// IsComplete is set if every server of the remote was usable.
	IsComplete bool
	// IsCompared is set if IsComplete is, or if the other server has answered and has lost data. Missing are then lost.
	IsCompared bool
}

// MissingHead is a head that the remote once had.
type MissingHead struct {
	Head
	// WasDurable is set if this client has seen the head durable on every server, so that only a loss of data explains its absence.
	// Without it, the head may still have been saved.
	WasDurable bool
}

func (r FetchResult) findRef(name string) (index int, found bool) {
	return slices.BinarySearchFunc(r.Refs, name, func(ref Ref, name string) int { return cmp.Compare(ref.Name, name) })
}

// GetRef returns the named ref. Its Head is zero if no usable server has it.
func (r FetchResult) GetRef(name string) Ref {
	if index, found := r.findRef(name); found {
		return r.Refs[index]
	}
	return Ref{Name: name}
}

// SetRef adds ref to r.Refs, or replaces the ref of the same name.
func (r *FetchResult) SetRef(ref Ref) {
	if index, found := r.findRef(ref.Name); found {
		r.Refs[index] = ref
	} else {
		r.Refs = slices.Insert(r.Refs, index, ref)
	}
}

// maxReportedRefCount bounds the names in the message of a CorruptRefsError.
const maxReportedRefCount = 10

// CorruptRefsError is the failure of a fetch in which some heads lead to missing or corrupt objects.
type CorruptRefsError struct {
	// Corrupt has the names of those refs, and Intact those of the servers' other selected refs.
	Corrupt, Intact []string
	// Cause matches failure.ErrCorrupt.
	Cause error
}

// SelectIntact returns the patterns of the failed fetch as names, without those of the corrupt refs.
func (e *CorruptRefsError) SelectIntact(patterns Patterns) Patterns {
	names := slices.DeleteFunc(slices.Concat(patterns, e.Intact), func(name string) bool {
		return IsGlob(name) || slices.Contains(e.Corrupt, name)
	})
	slices.Sort(names)
	return slices.Compact(names)
}

func (e *CorruptRefsError) Error() string {
	names := fmt.Sprintf("%q", e.Corrupt[:min(len(e.Corrupt), maxReportedRefCount)])
	if len(e.Corrupt) > maxReportedRefCount {
		names += fmt.Sprintf(" and %d more", len(e.Corrupt)-maxReportedRefCount)
	}
	return fmt.Sprintf("cannot fetch the refs %s: %v", names, e.Cause)
}

func (e *CorruptRefsError) Unwrap() error { return e.Cause }

type recordListingKey struct{}

// WithRecordListing returns a context under which a read of a glob lists the records, and so also finds the entry of a killed push.
func WithRecordListing(ctx context.Context) context.Context {
	return context.WithValue(ctx, recordListingKey{}, ctx.Value(recordListingKey{}) != false)
}

// WithoutRecordListing returns a context on which WithRecordListing has no effect. The simulation uses it to test the feeds by a fetch.
func WithoutRecordListing(ctx context.Context) context.Context {
	return context.WithValue(ctx, recordListingKey{}, false)
}

// ListsRecords reports whether ctx descends from a result of WithRecordListing, and from none of WithoutRecordListing.
func ListsRecords(ctx context.Context) bool { return ctx.Value(recordListingKey{}) == true }
