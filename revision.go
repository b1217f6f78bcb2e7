package bkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/pack"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/tracking"
)

// The namespaces of refs in the store.
// maxSingleCommitCount is the number of commits that are quicker to download one by one than in bulk.
const maxSingleCommitCount = 8

const (
	branchNamespace = "heads/"
	tagNamespace    = "tags/"
	remoteNamespace = tracking.Namespace
)

// getNamespaces returns the namespaces in which a pattern is looked up.
func getNamespaces() []string { return []string{branchNamespace, tagNamespace, remoteNamespace, ""} }

const (
	minHashPrefixLength = 4
	// printedHashLength is that of the prefixes which commands print, and treat as unique.
	printedHashLength = 12
	// maxPrefixMatches is the number of objects, of any kind, among which a commit is looked for.
	maxPrefixMatches = 1 << 16
)

// Resolve returns the commit that revision names, or ErrRevisionNotFound. The package comment describes revisions.
func (r *Repository) Resolve(ctx context.Context, revision string) (Hash, error) {
	return readAtRevision(ctx, func(ctx context.Context) (Hash, error) { return r.resolveRevision(ctx, revision, true) })
}

// readSourceCommit is ReadCommit for a revision from which data is copied or undone. It returns ErrInvalid if
// "~" or "^" selects a parent of a merge, since that is an arbitrary one of the merged heads.
func (r *Repository) readSourceCommit(ctx context.Context, revision string) (Commit, error) {
	hash, err := r.resolveRevision(ctx, revision, false)
	if err != nil {
		return Commit{}, err
	}
	return r.loadCommit(ctx, hash)
}

func (r *Repository) resolveRevision(ctx context.Context, revision string, followsMerges bool) (Hash, error) {
	name, suffixes := splitAtOperator(revision)
	commit, err := r.resolveName(ctx, name)
	for start := commit; err == nil && suffixes != ""; {
		operator := suffixes[0]
		var digits string
		digits, suffixes = splitAtOperator(suffixes[1:])
		count := uint64(1)
		if digits != "" {
			if count, err = strconv.ParseUint(digits, 10, 63); err != nil {
				return Hash{}, failure.Errorf(ErrInvalid, "invalid revision %q: expected a number after %q", revision, operator)
			}
		}
		if operator == '^' && count > 0 {
			commit, err = r.findParent(ctx, revision, commit, count-1, followsMerges)
			continue
		}
		for ; count > 0 && err == nil; count-- {
			if count > maxSingleCommitCount {
				err = r.objects.EnsureHistoryIfAbsent(ctx, []Hash{commit}, []Hash{start})
			}
			if err == nil {
				commit, err = r.findParent(ctx, revision, commit, 0, followsMerges)
			}
		}
	}
	return commit, err
}

func splitAtOperator(text string) (before, rest string) {
	if index := strings.IndexAny(text, "~^"); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

func (r *Repository) findParent(
	ctx context.Context, revision string, hash Hash, index uint64, followsMerges bool,
) (Hash, error) {
	commit, err := object.ReadCommit(ctx, r.objects, hash)
	if err != nil {
		return Hash{}, err
	}
	if len(commit.Parents) > 1 && !followsMerges {
		return Hash{}, newParentNumberError(revision)
	}
	if index >= uint64(len(commit.Parents)) {
		return Hash{}, failure.Errorf(ErrRevisionNotFound, "revision %q not found: commit %.12s has %d parents", revision, hash, len(commit.Parents))
	}
	return commit.Parents[index], ctx.Err()
}

func (r *Repository) resolveName(ctx context.Context, name string) (Hash, error) {
	if name == "" {
		return Hash{}, failure.Errorf(ErrInvalid, "the revision is empty; name a branch, a tag or a commit")
	}
	if branch, date, found := strings.Cut(name, "@{"); found && strings.HasSuffix(date, "}") {
		return r.resolveDate(ctx, branch, strings.TrimSuffix(date, "}"))
	}
	if name == "HEAD" || name == "@" {
		head, err := r.readHeadRef()
		if err == nil && head.Commit.IsZero() {
			err = failure.Errorf(ErrRevisionNotFound, "revision HEAD not found: branch %s has no commits yet", head.Branch)
		}
		return head.Commit, err
	}
	// A full hash comes first, so that no ref can redirect it.
	if _, err := object.ParseHash(name); err == nil {
		if commit, err := r.resolveHashPrefix(ctx, name); !errors.Is(err, ErrRevisionNotFound) {
			return commit, err
		}
	}
	if commit, err := r.findRef(name); err != nil || !commit.IsZero() {
		return commit, err
	}
	return r.resolveHashPrefix(ctx, name)
}

// findRef returns the commit of the ref that name selects, or zero. A tag comes last, because any lab can create one,
// and nobody can delete it. A branch hides no other ref silently.
func (r *Repository) findRef(name string) (Hash, error) {
	state, err := r.store.GetState()
	if err != nil {
		return Hash{}, err
	}
	branchCommit, isBranch := state.GetRef(branchNamespace + name)
	for _, fullName := range []string{strings.TrimPrefix(name, "refs/"), remoteNamespace + name} {
		commit, found := state.GetRef(fullName)
		if found && isBranch && commit != branchCommit {
			return Hash{}, failure.Errorf(ErrInvalid, "revision %q is ambiguous; select the local branch with %q, or the other ref with %q",
				name, branchNamespace+name, "refs/"+fullName)
		} else if found {
			return commit, nil
		}
	}
	tagCommit, _ := state.GetRef(tagNamespace + name)
	return cmp.Or(branchCommit, tagCommit), nil
}

func (r *Repository) resolveHashPrefix(ctx context.Context, name string) (Hash, error) {
	prefix := strings.ToLower(name)
	if len(prefix) < minHashPrefixLength || len(prefix) > 2*object.HashSize || strings.Trim(prefix, "0123456789abcdef") != "" {
		return Hash{}, newUnknownRevisionError(name)
	}
	commits, err := r.findCommitsByPrefix(prefix)
	hash, parseErr := object.ParseHash(prefix)
	if err == nil && len(commits) == 0 && parseErr == nil && r.objects.IsLazy() {
		commits, err = r.objects.DownloadCommit(ctx, hash)
	}
	// Only the whole history of a lazy clone shows that a commit is absent, or that a short prefix is unique.
	if err == nil && (len(commits) == 0 || len(prefix) < printedHashLength) && r.objects.IsLazy() {
		var refs []Ref
		if refs, err = r.listRefs(""); err == nil {
			err = r.objects.EnsureHistory(ctx, collectCommits(refs)...)
		}
		if err != nil && len(commits) == 1 {
			return Hash{}, fmt.Errorf("cannot tell whether hash prefix %q is unique, so give more digits, such as %.12s: %w", name, commits[0], err)
		} else if err == nil {
			commits, err = r.findCommitsByPrefix(prefix)
		}
	}
	switch {
	case err != nil:
		return Hash{}, err
	case len(commits) == 0:
		return Hash{}, newUnknownRevisionError(name)
	case len(commits) > 1:
		return Hash{}, newAmbiguousPrefixError(name)
	}
	return commits[0], r.checkComplete(ctx, commits[0])
}

func (r *Repository) findCommitsByPrefix(prefix string) (commits []Hash, err error) {
	matches, err := r.store.FindByPrefix(prefix, maxPrefixMatches)
	if len(matches) == maxPrefixMatches {
		return nil, newAmbiguousPrefixError(prefix)
	}
	for _, hash := range matches {
		record, err := r.store.ReadRecord(hash)
		if err != nil {
			return nil, err
		}
		if pack.GetRecordKind(record) == object.KindCommit {
			commits = append(commits, hash)
		}
	}
	return commits, err
}

// checkComplete returns ErrRevisionNotFound for a commit that an interrupted fetch left without some of its
// objects, so that no branch is pointed at it. Only commits that no ref has reached are examined.
func (r *Repository) checkComplete(ctx context.Context, commit Hash) error {
	if r.graph.Contains(commit) || r.objects.IsLazy() {
		return nil
	}
	r.objects.IndexRefs(ctx)
	unindexed, err := r.graph.ListUnindexed(ctx, []Hash{commit})
	checker := &referenceChecker{repository: r}
	for index := 0; err == nil && index < len(unindexed); index++ {
		checked := version{hash: unindexed[index]}
		if checked.commit, err = object.ReadCommit(ctx, r.store, checked.hash); err == nil {
			var damage error
			err = checker.checkVersion(ctx, checked, func(_ Hash, cause error) { damage = cause })
			err = cmp.Or(err, damage)
		}
	}
	if errors.Is(err, object.ErrMissing) {
		return failure.Errorf(ErrRevisionNotFound, "commit %.12s is only partly here; run `bkv fetch` again to complete it", commit)
	}
	return err
}

func newUnknownRevisionError(name string) error {
	return failure.Errorf(ErrRevisionNotFound, "revision %q not found: it is no branch, tag or commit here; `bkv branch --all` lists the branches", name)
}

func newParentNumberError(revision string) error {
	return failure.Errorf(ErrInvalid, "revision %q: a number does not identify a side, because a merge's parents are "+
		"in hash order; name the commit, such as the branch's earlier head that `bkv reflog` lists", revision)
}

func newAmbiguousPrefixError(prefix string) error {
	return failure.Errorf(ErrInvalid, "hash prefix %q is ambiguous; give more digits", prefix)
}

// deleteHiddenTags removes from tags those that have the name of a branch or remote branch.
func (r *Repository) deleteHiddenTags(tags []Ref) ([]Ref, error) {
	state, err := r.store.GetState()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(tags, func(tag Ref) bool {
		_, isBranch := state.GetRef(branchNamespace + tag.Name)
		_, isRemoteBranch := state.GetRef(remoteNamespace + tag.Name)
		return isBranch || isRemoteBranch
	}), nil
}

// expandRevisions resolves revisions. A pattern such as "origin/lab/*" stands for every branch,
// tag and remote branch that it matches, and is ErrRevisionNotFound if there is none.
func (r *Repository) expandRevisions(ctx context.Context, revisions []string) ([]Ref, error) {
	var expanded []Ref
	for _, revision := range revisions {
		if !refname.IsPattern(revision) {
			commit, err := r.resolveRevision(ctx, revision, true)
			if err != nil {
				return nil, err
			}
			expanded = append(expanded, Ref{Name: revision, Commit: commit})
			continue
		}
		countBefore := len(expanded)
		for _, namespace := range getNamespaces() {
			if namespace == "" && len(expanded) > countBefore {
				break
			}
			refs, err := r.listVisibleRefs(ctx, namespace)
			if err != nil {
				return nil, err
			}
			refs = slices.DeleteFunc(refs, func(ref Ref) bool { return !refname.Match(revision, ref.Name) })
			if namespace == tagNamespace {
				if refs, err = r.deleteHiddenTags(refs); err != nil {
					return nil, err
				}
			}
			expanded = append(expanded, refs...)
		}
		if len(expanded) == countBefore {
			return nil, failure.Errorf(ErrRevisionNotFound, "no branch or tag matches %q; `bkv fetch` updates the remote branches, and `bkv branch --all` lists them", revision)
		}
	}
	return expanded, nil
}
