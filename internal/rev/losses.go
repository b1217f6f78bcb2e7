package rev

import (
	"errors"
	"fmt"

	"github.com/cuvela/bkv/internal/objectcache"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

// A filter omits a commit only if it is known not to match. If an accepted loss hides that, the commit is listed with a warning.

// isAcceptedLoss is false for every error under lazy.WithoutDownloads, since the remote may have the object again.
func isAcceptedLoss(err error) bool { return errors.Is(err, objectcache.ErrAcceptedLoss) }

// isUnknown reports whether stored stands for a value below a lost tree node.
func isUnknown(stored value.Ref) bool { return stored.Size == tree.UnknownSize }

func (r *Resolver) warnOfUnknownChange(commit Hash) {
	r.Warn(fmt.Sprintf("commit %.12s counts as changing the selected keys, since a tree node of it or of a parent is lost", commit))
}
