package backend

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/refname"
	"github.com/cuvela/bkv/internal/tree"
)

// Every ref name in this package is a full name, which begins with one of these.
const (
	BranchPrefix = "heads/"
	TagPrefix    = "tags/"
)

// IsTag reports whether the full name is that of a tag.
func IsTag(name string) bool { return strings.HasPrefix(name, TagPrefix) }

// Head is a ref with one commit that it has, had or should have.
type Head struct {
	Name   string
	Commit object.Hash
}

// Compare orders heads by name, then by commit.
func (h Head) Compare(other Head) int {
	return cmp.Or(cmp.Compare(h.Name, other.Name), h.Commit.Compare(other.Commit))
}

// Ref is a ref of the remote as a whole.
type Ref struct {
	Name string
	// Head is the newest of the usable servers' heads. If those have diverged, or if a tag differs, Head is that of the first
	// server in commit order, and SplitHead that of the second.
	Head, SplitHead object.Hash
	// IsSavedTag is set by Fetch for a tag that every server has at Head, a single server durably. Its name is then final.
	IsSavedTag bool
}

// Patterns select refs by full name, or by a glob from NewPattern. "*" selects every ref. A valid name is always literal here, also with braces.
type Patterns []string

// globMarker ends a glob whose only syntax is braces. No name contains it.
const globMarker = "\x00"

// NewPattern returns the element of Patterns for pattern, a name or glob that a user has given, within the namespace prefix.
func NewPattern(prefix, pattern string) string {
	if refname.IsPattern(pattern) && !IsGlob(pattern) {
		return prefix + pattern + globMarker
	}
	return prefix + pattern
}

// IsGlob reports whether an element of Patterns is no name.
func IsGlob(pattern string) bool { return strings.ContainsAny(pattern, "*?["+globMarker) }

// NewMatcher returns a function that reports whether p selects the ref name. Its cost grows only with the number
// of globs, since p may name each ref of a remote.
func (p Patterns) NewMatcher() func(name string) bool {
	isNamed := map[string]bool{}
	var globs []func(name string) bool
	for _, pattern := range p {
		if IsGlob(pattern) {
			globs = append(globs, refname.Compile(strings.TrimSuffix(pattern, globMarker)))
		} else {
			isNamed[pattern] = true
		}
	}
	return func(name string) bool {
		return isNamed[name] || slices.ContainsFunc(globs, func(matches func(string) bool) bool { return matches(name) })
	}
}

const recoveredPrefix = "recovered/"

// GetRecoveredName returns the full name of the branch that keeps head.Commit, a saved head from which
// the ref head.Name has diverged.
func GetRecoveredName(head Head) string {
	_, shortName, _ := strings.Cut(head.Name, "/")
	name := fmt.Sprintf("%s%s-%.8s", recoveredPrefix, shortName, head.Commit)
	if refname.Validate(name) != nil { // it is too long
		name = recoveredPrefix + head.Commit.String()
	}
	return BranchPrefix + name
}

// GetOriginalBranch returns BRANCH if branch is recovered/BRANCH-HASH, and commit is the head that it was created for. Neither
// name has BranchPrefix.
func GetOriginalBranch(branch string, commit object.Hash) (original string, isRecovered bool) {
	name, hasPrefix := strings.CutPrefix(branch, recoveredPrefix)
	if !hasPrefix {
		return "", false
	}
	return strings.CutSuffix(name, fmt.Sprintf("-%.8s", commit))
}

// NewLostHistoryCommit returns the commit without keys that an accepted loss gives to a ref without a usable head.
func NewLostHistoryCommit() *object.Commit {
	return &object.Commit{Tree: tree.EmptyRoot, Generation: 1, Author: "bkv repair --accept-loss", Message: "Replace a lost history"}
}

var lostHistoryHash = object.ComputeHash(object.KindCommit, NewLostHistoryCommit().Encode())

// IsEmptiedTag reports whether h is a tag at NewLostHistoryCommit. A repair can return such a tag to its saved commit.
func (h Head) IsEmptiedTag() bool { return h.Commit == lostHistoryHash && IsTag(h.Name) }
