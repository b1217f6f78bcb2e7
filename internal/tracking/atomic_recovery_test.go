package tracking_test

import (
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/tracking"
)

// loseBranchAndTag returns a clone whose push of the branch copy and the tag v1 both servers have lost. Its current
// commit is that of v1, a child of that of copy.
func loseBranchAndTag(t *testing.T, servers *Remote) *bkv.Repository {
	ctx, author := t.Context(), servers.OpenClone(false)
	SaveNewCommit(t, author, "old")
	restoreBackups := servers.TakeBackups()
	operator := servers.OpenClone(false)
	MustReturn(author.CreateBranch(ctx, "copy", "HEAD"))
	CommitRandomValues(t, author, "new", 2, 100)
	MustReturn(author.CreateTag(ctx, "v1", "HEAD"))
	MustReturn(author.Push(ctx, bkv.PushOptions{Branches: []string{"copy", "v1"}}))
	restoreBackups()
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	return author
}

func TestLostTagIsPushedBackAfterAPushHasPlannedOnIt(t *testing.T) {
	servers := StartLocal(t, 2)
	author := loseBranchAndTag(t, servers)
	SaveNewCommit(t, author, "later")

	MustReturn(author.Fetch(t.Context(), bkv.FetchOptions{}))
	expectRestored(t, servers, author, "heads/copy", "tags/v1")
}

func TestLostTagIsPushedBackAfterAnInterruptedFetch(t *testing.T) {
	servers := StartLocal(t, 2)
	author := loseBranchAndTag(t, servers)
	session, names := MustReturn(OpenBackend(author, bkv.DefaultRemote)), backend.Patterns{"heads/copy", "tags/v1"}
	defer session.Close()
	// This updates the session's state and moves no local ref, like a fetch that is killed between the two.
	MustReturn(session.Fetch(t.Context(), names, nil))

	tracker := tracking.Session{Remote: session, RemoteName: bkv.DefaultRemote, Store: GetStore(author), Warn: func(string) {}}
	MustReturn(tracker.Fetch(t.Context(), names))
	expectRestored(t, servers, author, "heads/copy", "tags/v1")
}
