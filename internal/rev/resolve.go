// Package rev resolves revisions such as "main~2" or "origin/lab/*" to commits, and walks their history.
package rev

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
	"github.com/cuvela/bkv/internal/repo"
)

// Hash is the address of an object.
type Hash = object.Hash

// Resolver resolves the revisions of a repository. It is safe for concurrent use.
type Resolver struct {
	*repo.Repository
	// ResolveDate returns the commit that "name@{dateText}" stands for.
	ResolveDate func(ctx context.Context, name, dateText string) (Hash, error)
	// CheckComplete returns ErrRevisionNotFound for a commit that an interrupted fetch left without some of its objects.
	CheckComplete func(ctx context.Context, commit Hash) error
	// IsRemote reports whether a remote has the name.
	IsRemote func(name string) bool
}

// maxSingleCommitCount is the number of commits that are quicker to download one by one than in bulk.
const maxSingleCommitCount = 8

// getNamespaces returns the namespaces in which a pattern is looked up.
func getNamespaces() []string {
	return []string{repo.BranchNamespace, repo.TagNamespace, repo.RemoteNamespace, ""}
}

const (
	MinHashPrefixLength = 4
	// minHiddenPrefixLength is that of the shortest ref name that is checked against the hashes. Shorter names, such as 2027, match a
	// commit by chance: among 100,000 commits, 4 digits match 1.5 on average, and 7 digits 0.0004.
	minHiddenPrefixLength = 7
	// printedHashLength is that of the prefixes which commands print, and treat as unique.
	printedHashLength = 12
	// maxPrefixMatches is the number of objects, of any kind, among which a commit is looked for.
	maxPrefixMatches = 1 << 16
)

// ReadSourceCommit returns the commit of a revision from which data is copied or undone. It returns ErrInvalid if
// "~" or "^" selects a parent of a merge, since that is an arbitrary one of the merged heads.
func (r *Resolver) ReadSourceCommit(ctx context.Context, revision string) (repo.Commit, error) {
	hash, err := r.ResolveRevision(ctx, revision, false)
	if err != nil {
		return repo.Commit{}, err
	}
	return r.LoadCommit(ctx, hash)
}

// ResolveRevision returns the commit that revision names. Unless followsMerges is set, "~" and "^" may not select a parent of a merge.
func (r *Resolver) ResolveRevision(ctx context.Context, revision string, followsMerges bool) (Hash, error) {
	name, suffixes := SplitAtOperator(revision)
	commit, err := r.resolveName(ctx, name)
	for start := commit; err == nil && suffixes != ""; {
		operator := suffixes[0]
		var digits string
		digits, suffixes = SplitAtOperator(suffixes[1:])
		count := uint64(1)
		if digits != "" {
			if count, err = strconv.ParseUint(digits, 10, 63); err != nil {
				return Hash{}, failure.Errorf(failure.ErrInvalid, "invalid revision %q: expected a number after %q", revision, operator)
			}
		}
		if operator == '^' && count > 0 {
			commit, err = r.findParent(ctx, revision, commit, count-1, followsMerges)
			continue
		}
		for ; count > 0 && err == nil; count-- {
			if count > maxSingleCommitCount {
				err = r.Objects.EnsureHistoryIfAbsent(ctx, []Hash{commit}, []Hash{start})
			}
			if err == nil {
				commit, err = r.findParent(ctx, revision, commit, 0, followsMerges)
			}
		}
	}
	return commit, err
}

// SplitAtOperator splits text before its first "~" or "^".
func SplitAtOperator(text string) (before, rest string) {
	if index := strings.IndexAny(text, "~^"); index >= 0 {
		return text[:index], text[index:]
	}
	return text, ""
}

func (r *Resolver) findParent(
	ctx context.Context, revision string, hash Hash, index uint64, followsMerges bool,
) (Hash, error) {
	commit, err := object.ReadCommit(ctx, r.Objects, hash)
	if err != nil {
		return Hash{}, err
	}
	if len(commit.Parents) > 1 && !followsMerges {
		return Hash{}, NewParentNumberError(revision)
	}
	if index >= uint64(len(commit.Parents)) {
		return Hash{}, failure.Errorf(failure.ErrRevisionNotFound, "revision %q not found: commit %.12s has %d parents", revision, hash, len(commit.Parents))
	}
	return commit.Parents[index], ctx.Err()
}

func (r *Resolver) resolveName(ctx context.Context, name string) (Hash, error) {
	if name == "" {
		return Hash{}, failure.Errorf(failure.ErrInvalid, "the revision is empty; name a branch, a tag or a commit")
	}
	if branch, date, found := strings.Cut(name, "@{"); found && strings.HasSuffix(date, "}") {
		return r.ResolveDate(ctx, branch, strings.TrimSuffix(date, "}"))
	}
	if name == "HEAD" || name == "@" {
		head, err := r.ReadHeadRef()
		if err == nil && head.Commit.IsZero() {
			err = failure.Errorf(failure.ErrRevisionNotFound, "revision HEAD not found: branch %s has no commits yet", head.Branch)
		}
		return head.Commit, err
	}
	// A full hash comes first, so that no ref can redirect it.
	if _, err := object.ParseHash(name); err == nil {
		if commit, err := r.ResolveHashPrefix(ctx, name); !errors.Is(err, failure.ErrRevisionNotFound) {
			return commit, err
		}
	}
	commit, err := r.findRef(name)
	if err != nil {
		return Hash{}, err
	} else if commit.IsZero() {
		return r.ResolveHashPrefix(ctx, name)
	}
	return commit, r.checkHiddenCommit(ctx, name, commit)
}

// checkHiddenCommit returns ErrInvalid if name, the name of a ref at commit, is also the hash prefix of one other commit. A lazy clone
// downloads the history only for a prefix that is as long as those which commands print.
func (r *Resolver) checkHiddenCommit(ctx context.Context, name string, commit Hash) error {
	prefix := strings.ToLower(name)
	if len(prefix) < minHiddenPrefixLength || !isHashPrefix(prefix) || strings.HasPrefix(commit.String(), prefix) {
		return nil
	}
	commits, err := r.findCommitsByPrefix(prefix)
	if err == nil && len(commits) == 0 && len(prefix) >= printedHashLength && r.Objects.IsLazy() {
		commits, err = r.findCommitsInHistory(ctx, prefix)
	}
	const advice = "select the ref with refs/heads/NAME or refs/tags/NAME"
	if err != nil {
		return fmt.Errorf("cannot tell whether the ref %q is also a hash prefix; %s: %w", name, advice, err)
	} else if len(commits) != 1 {
		return nil
	}
	return failure.Errorf(failure.ErrInvalid, "revision %q is ambiguous; %s, or the commit with %s", name, advice, commits[0])
}

func isHashPrefix(text string) bool {
	return len(text) >= MinHashPrefixLength && len(text) <= 2*object.HashSize && strings.Trim(text, "0123456789abcdef") == ""
}

// findCommitsInHistory is findCommitsByPrefix after a download of the history of every ref.
func (r *Resolver) findCommitsInHistory(ctx context.Context, prefix string) ([]Hash, error) {
	refs, err := r.ListRefs("")
	if err == nil {
		err = r.Objects.EnsureHistory(ctx, repo.CollectCommits(refs)...)
	}
	if err != nil {
		return nil, err
	}
	return r.findCommitsByPrefix(prefix)
}

// findRef returns the commit of the ref that name selects, or zero. A tag comes last, because any lab can create one,
// and nobody can delete it. A branch hides no other ref silently.
func (r *Resolver) findRef(name string) (Hash, error) {
	state, err := r.Store.GetState()
	if err != nil {
		return Hash{}, err
	}
	branchCommit, isBranch := state.GetRef(repo.BranchNamespace + name)
	for _, fullName := range []string{strings.TrimPrefix(name, "refs/"), repo.RemoteNamespace + name} {
		commit, found := state.GetRef(fullName)
		if found && isBranch && commit != branchCommit {
			return Hash{}, failure.Errorf(failure.ErrInvalid, "revision %q is ambiguous; select the local branch with %q, or the other ref with %q",
				name, repo.BranchNamespace+name, "refs/"+fullName)
		} else if found {
			return commit, nil
		}
	}
	tagCommit, _ := state.GetRef(repo.TagNamespace + name)
	return cmp.Or(branchCommit, tagCommit), nil
}

// ResolveHashPrefix returns the only commit whose hash starts with name.
func (r *Resolver) ResolveHashPrefix(ctx context.Context, name string) (Hash, error) {
	prefix := strings.ToLower(name)
	if !isHashPrefix(prefix) {
		return Hash{}, newUnknownRevisionError(name)
	}
	commits, err := r.findCommitsByPrefix(prefix)
	hash, parseErr := object.ParseHash(prefix)
	if err == nil && len(commits) == 0 && parseErr == nil && r.Objects.IsLazy() {
		commits, err = r.Objects.DownloadCommit(ctx, hash)
	}
	// Only the whole history of a lazy clone shows that a commit is absent, or that a short prefix is unique.
	if err == nil && (len(commits) == 0 || len(prefix) < printedHashLength) && r.Objects.IsLazy() {
		localCommits := commits
		if commits, err = r.findCommitsInHistory(ctx, prefix); err != nil && len(localCommits) == 1 {
			return Hash{}, fmt.Errorf("cannot tell whether hash prefix %q is unique, so give more digits, such as %.12s: %w", name, localCommits[0], err)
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
	return commits[0], r.CheckComplete(ctx, commits[0])
}

func (r *Resolver) findCommitsByPrefix(prefix string) (commits []Hash, err error) {
	matches, err := r.Store.FindByPrefix(prefix, maxPrefixMatches)
	if len(matches) == maxPrefixMatches {
		return nil, newAmbiguousPrefixError(prefix)
	}
	for _, hash := range matches {
		record, err := r.Store.ReadRecord(hash)
		if err != nil {
			return nil, err
		}
		if pack.GetRecordKind(record) == object.KindCommit {
			commits = append(commits, hash)
		}
	}
	return commits, err
}

func newUnknownRevisionError(name string) error {
	return failure.Errorf(failure.ErrRevisionNotFound, "revision %q not found: it is no branch, tag or commit here; `bkv branch --all` lists the branches", name)
}

// NewParentNumberError refuses a revision that selects a parent of a merge by its number.
func NewParentNumberError(revision string) error {
	return failure.Errorf(failure.ErrInvalid, "revision %q: a number does not identify a side, because a merge's parents are "+
		"in hash order; name the commit, such as the branch's earlier head that `bkv reflog` lists", revision)
}

func newAmbiguousPrefixError(prefix string) error {
	return failure.Errorf(failure.ErrInvalid, "hash prefix %q is ambiguous; give more digits", prefix)
}

// deleteHiddenTags removes from tags those that have the name of a branch or remote branch.
func (r *Resolver) deleteHiddenTags(tags []repo.Ref) ([]repo.Ref, error) {
	state, err := r.Store.GetState()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(tags, func(tag repo.Ref) bool {
		_, isBranch := state.GetRef(repo.BranchNamespace + tag.Name)
		_, isRemoteBranch := state.GetRef(repo.RemoteNamespace + tag.Name)
		return isBranch || isRemoteBranch
	}), nil
}

// ExpandRevisions resolves revisions. A pattern such as "origin/lab/*" stands for every branch,
// tag and remote branch that it matches, and is ErrRevisionNotFound if there is none. One that starts with a remote's name matches no tag.
func (r *Resolver) ExpandRevisions(ctx context.Context, revisions []string) ([]repo.Ref, error) {
	var expanded []repo.Ref
	for _, revision := range revisions {
		if !refname.IsPattern(revision) {
			commit, err := r.ResolveRevision(ctx, revision, true)
			if err != nil {
				return nil, err
			}
			expanded = append(expanded, repo.Ref{Name: revision, Commit: commit})
			continue
		}
		countBefore, matches := len(expanded), refname.Compile(revision)
		firstComponent, _, hasSlash := strings.Cut(revision, "/")
		for _, namespace := range getNamespaces() {
			if namespace == "" && len(expanded) > countBefore {
				break
			} else if namespace == repo.TagNamespace && hasSlash && r.IsRemote(firstComponent) { // any lab can create such a tag
				continue
			}
			refs, err := r.ListVisibleRefs(ctx, namespace)
			if err != nil {
				return nil, err
			}
			refs = slices.DeleteFunc(refs, func(ref repo.Ref) bool { return !matches(ref.Name) })
			if namespace == repo.TagNamespace {
				if refs, err = r.deleteHiddenTags(refs); err != nil {
					return nil, err
				}
			}
			expanded = append(expanded, refs...)
		}
		if len(expanded) == countBefore {
			return nil, failure.Errorf(failure.ErrRevisionNotFound, "no branch or tag matches %q; `bkv fetch` updates the remote branches, and `bkv branch --all` lists them", revision)
		}
	}
	return expanded, nil
}
