package mirror

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/remote"
)

// The first lazy fetch of a branch takes only its head commit if its history exceeds these limits.
const (
	maxEagerSliceCount  = 128
	maxEagerCommitBytes = 128 << 10
)

// storeCommits stores the head commits of refs, and their history unless that is deferred.
func (s *Session) storeCommits(ctx context.Context, m *member, refs map[string]lengthlog.Ref, downloader *Downloader) error {
	var continued, unfamiliar []lengthlog.Ref
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		ref := refs[name]
		if s.local.Graph.Contains(ref.Head) {
			continue
		}
		if previous, found := m.Memory.Refs[name]; found && s.local.Graph.Contains(previous.Head) {
			continued = append(continued, ref)
		} else if peer := s.getPeer(m); peer != nil && peer.Memory.Deferred[ref.Head] != (lengthlog.Slice{}) {
			m.deferHistory(ref)
		} else {
			unfamiliar = append(unfamiliar, ref)
		}
	}
	// A walk that stops only at the graph leaves whole histories, which are indexed at once.
	if err := m.fetchCommits(ctx, s.local, continued, remote.FetchOptions{}); err != nil {
		return err
	}
	if err := s.completeClosures(ctx, getHeads(continued), downloader); err != nil {
		return err
	}

	options := remote.FetchOptions{MaxSliceCount: maxEagerSliceCount * len(unfamiliar), MaxBytes: maxEagerCommitBytes * int64(len(unfamiliar))}
	hasDeferred := slices.ContainsFunc(s.members, func(other *member) bool { return len(other.Memory.Deferred) > 0 })
	if hasDeferred {
		options.Known = m.ListReadableHeads(s.local)
	}
	err := m.fetchCommits(ctx, s.local, unfamiliar, options)
	if err == nil && !hasDeferred {
		return s.completeClosures(ctx, getHeads(unfamiliar), downloader)
	}
	if errors.Is(err, remote.ErrWalkLimit) {
		for _, ref := range unfamiliar {
			m.deferHistory(ref)
		}
	} else if err != nil {
		return err
	}
	if err := downloader.downloadHeads(ctx, m, unfamiliar); err != nil {
		return err
	}
	return s.local.Store.Flush()
}

func (m *member) deferHistory(ref lengthlog.Ref) {
	if m.Memory.Deferred == nil {
		m.Memory.Deferred = map[object.Hash]lengthlog.Slice{}
	}
	m.Memory.Deferred[ref.Head] = ref.Slice
}

// fetchCommits only warns of damage, as the commits behind it can still be downloaded by hash.
func (m *member) fetchCommits(ctx context.Context, local remote.Local, refs []lengthlog.Ref, options remote.FetchOptions) error {
	options.IsCommitsOnly = true
	err := m.FetchSlices(ctx, local, getLinks(refs), options)
	if errors.Is(err, failure.ErrCorrupt) {
		m.Warnf("%v; run `bkv repair`", err)
		return nil
	}
	return err
}

// FetchHistory stores all ancestors of commits, which a lazy clone has, and adds them to the graph.
func (s *Session) FetchHistory(ctx context.Context, commits []object.Hash) error {
	s.clearErrors()
	deferred, err := s.listDeferred(ctx, commits)
	if err != nil {
		return err
	}
	downloader := s.NewDownloader(s.local.Store)
	for _, m := range s.members {
		var refs []lengthlog.Ref
		for _, head := range deferred {
			if slice, found := m.Memory.Deferred[head]; found && !s.local.Graph.Contains(head) {
				refs = append(refs, lengthlog.Ref{Head: head, Slice: slice})
			}
		}
		s.runOn(ctx, []*member{m}, func(ctx context.Context, m *member) error {
			if err := m.fetchCommits(ctx, s.local, refs, remote.FetchOptions{}); err != nil {
				return err
			}
			return s.completeClosures(ctx, getHeads(refs), downloader)
		})
	}
	if len(s.listUsable()) == 0 {
		return s.getFailure(ctx)
	}
	return s.completeClosures(ctx, commits, downloader)
}

// listDeferred returns the heads with deferred history that the local ancestors of commits lead to.
func (s *Session) listDeferred(ctx context.Context, commits []object.Hash) (deferred []object.Hash, err error) {
	for stack, seen := slices.Clone(commits), map[object.Hash]bool{}; len(stack) > 0; {
		hash := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; seen[hash] || s.local.Graph.Contains(hash) {
			continue
		}
		seen[hash] = true
		if slices.ContainsFunc(s.members, func(m *member) bool { return m.Memory.Deferred[hash] != lengthlog.Slice{} }) {
			deferred = append(deferred, hash)
		} else if commit, err := object.ReadCommit(ctx, s.local.Store, hash); err == nil {
			stack = append(stack, commit.Parents...)
		} else if !errors.Is(err, object.ErrMissing) {
			return nil, err
		}
	}
	return deferred, nil
}
