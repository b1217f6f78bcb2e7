package remote

import (
	"fmt"
	"strings"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/refname"
)

const recoveredPrefix = "recovered/"

// GetRecoveredName returns the full name of the branch that keeps head.Commit, a saved head from which
// the ref head.Name has diverged.
func GetRecoveredName(head Head) string {
	_, shortName, _ := strings.Cut(head.Name, "/")
	name := fmt.Sprintf("%s%s-%.8s", recoveredPrefix, shortName, head.Commit)
	if refname.Validate(name) != nil { // it is too long
		name = recoveredPrefix + head.Commit.String()
	}
	return lengthlog.BranchPrefix + name
}

// GetOriginalBranch returns BRANCH if branch is recovered/BRANCH-HASH, and commit is the head that it was created for.
func GetOriginalBranch(branch string, commit object.Hash) (original string, isRecovered bool) {
	name, hasPrefix := strings.CutPrefix(branch, recoveredPrefix)
	if !hasPrefix {
		return "", false
	}
	return strings.CutSuffix(name, fmt.Sprintf("-%.8s", commit))
}
