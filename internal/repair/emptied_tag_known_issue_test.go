package repair_test

import (
	"fmt"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/knownissue"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestKnownIssueCloneKeepsAnEmptiedTagAfterARestore(t *testing.T) {
	ctx, servers := t.Context(), StartWithSmallPacks(t, 1)
	lab := servers.CloneFrom()
	commit := pushVersions(t, lab, "first", "tagged")["tagged"]
	MustReturn(lab.CreateTag(ctx, "release", commit.String()))
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	restoreBackups := servers.TakeBackups()
	corruptVersion(servers, "tagged", 0)
	acceptLoss(servers)
	reader := servers.CloneFrom()
	restoreBackups(0)
	reader = reopenClone(servers, reader)
	ExpectRepair(t, reader, bkv.RepairOptions{}, nil)
	ExpectRevision(t, servers.CloneLazily(), "release", commit)

	MustReturn(reader.Fetch(ctx, bkv.FetchOptions{}))
	var err error
	if actual := MustReturn(reader.Resolve(ctx, "release")); actual != commit {
		err = fmt.Errorf("the local tag stays at %s, expected %s", actual, commit)
	}
	knownissue.ExpectFailure(t, "XU6", "the local tag stays", err)
}
