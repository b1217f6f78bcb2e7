package mirror_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueNewPairIsRefusedAfterOnlyTheSecondURL(t *testing.T) {
	pair := StartWithSmallPacks(t, 2)
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "result")
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	MustSucceed(errors.Join(os.CopyFS(first, os.DirFS(pair.Roots[0])), os.CopyFS(second, os.DirFS(pair.Roots[1]))))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs[1]))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, first, second))
	_, err := lab.Sync(t.Context(), bkv.SyncOptions{})
	knownissue.ExpectFailure(t, "TQ5", "of the pair, expected server", err)
}
