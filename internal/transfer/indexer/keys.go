package indexer

import (
	"context"
	"errors"

	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/keyindex"
	"github.com/cuvela/bkv/internal/pipeline"
)

// An update first adds firstCommitLimit commits to the key index, and then four times as many at once, up to maxCommitLimit.
const firstCommitLimit, maxCommitLimit = 256, 4 << 10

// extendKeys does one piece of work on the key index, and reports whether it has found any.
func (u *update) extendKeys(ctx context.Context) (hasWorked bool, _ error) {
	if !u.needsAncestry() {
		return false, nil
	}
	d := u.getDownloader()
	index, err := d.OpenKeyIndex(ctx, u.member)
	if err == nil && u.Verifies && u.commitLimit == 0 {
		err = index.Verify(ctx)
	}
	if u.commitLimit = min(max(4*u.commitLimit, firstCommitLimit), pipeline.SelectBufferSize(maxCommitLimit, 2*firstCommitLimit)); err == nil {
		hasWorked, err = index.Update(ctx, d, u.commitLimit, u.member.Files.ProbeStorage)
	}
	// Another client is ahead, the ancestry index is corrupt, the next commit needs an unavailable object, or one term has too many entries for a run.
	if errors.Is(err, keyindex.ErrOutdated) || failure.IsUnavailable(err) || errors.Is(err, failure.ErrInvalid) {
		return false, nil
	}
	return hasWorked, err
}
