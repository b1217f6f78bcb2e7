package verify_test

import (
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestRemoteIsVerifiedInACloneWhoseCommitsAreCorrupt(t *testing.T) {
	ctx, servers, directory := t.Context(), StartWithSmallPacks(t, 1), t.TempDir()
	author := servers.CloneFrom()
	SaveNewCommit(t, author, "first")
	clone, _, err := bkv.Clone(ctx, servers.URLs, directory, bkv.CloneOptions{Options: servers.Options})
	MustSucceed(err)
	MustSucceed(clone.Close())
	SaveNewCommit(t, author, "second")
	ExpectRepair(t, author, bkv.RepairOptions{}, nil)
	for _, pattern := range []string{"packs/*", "commit-graph"} {
		for _, path := range MustReturn(filepath.Glob(filepath.Join(directory, ".bkv", pattern))) {
			EditFile(path, func(data []byte) []byte { return data[:0] })
		}
	}
	clone = MustReturn(bkv.Open(directory, servers.Options))
	defer func() { MustSucceed(clone.Close()) }()
	if _, err := clone.VerifyRemote(ctx, "", bkv.VerifyRemoteOptions{}); err != nil {
		t.Errorf("verify of an intact remote = %v", err)
	}
}
