package repair

import (
	"testing"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/object"
)

func TestMissingCommitKeepsItsWholeHash(t *testing.T) {
	whole := newReference(nil, lengthlog.Slice{}, object.ComputeHash(object.KindCommit, nil))
	prefix := reference{Link: whole.Link}
	for _, references := range [][]reference{{prefix, whole}, {whole, prefix}} {
		var cursor scrubCursor
		for _, needed := range references {
			cursor.addMissing(needed, errNoCopy)
		}
		if len(cursor.Missing) != 1 || cursor.Missing[0].Hash != whole.hash {
			t.Errorf("Missing is %v, expected one commit with the hash %s", cursor.Missing, whole.hash)
		}
	}
}
