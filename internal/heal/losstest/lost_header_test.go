package losstest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// corruptHeadAndHeader corrupts the head of the ref name, and the header of its slice, on the first server.
func corruptHeadAndHeader(servers *Remote, name string) {
	move := readLastMove(servers, 0, name)
	corruptObject(servers, move.Head, 0)
	corruptHeader(servers, 0, move.Slice)
}

// loseMergeWithItsHeader accepts the loss of a merge and of its slice header, which alone lead to the upload of a refused push.
// It returns an error unless a recovered branch keeps that push. corruptAncestor, unless it is nil, gets the first of its two commits.
func loseMergeWithItsHeader(t *testing.T, servers *Remote, corruptAncestor func(*Remote, bkv.Hash)) error {
	ctx := t.Context()
	writer := servers.CloneFrom()
	pushVersions(t, writer, "first")
	lab := servers.CloneFrom()
	pushVersions(t, lab, "second")
	MustReturn(writer.Pull(ctx, bkv.PullOptions{}))
	previous := pushVersions(t, writer, "third")["third"]
	ancestor := CommitKey(t, lab, "note", getVersion("draft"))
	parent := CommitKey(t, lab, "note", "text")
	ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
	MustReturn(lab.Pull(ctx, bkv.PullOptions{}))
	ExpectPush(t, lab, bkv.PushSaved, nil)
	if corruptAncestor != nil {
		corruptAncestor(servers, ancestor)
	}
	corruptHeadAndHeader(servers, "heads/main")

	acceptLoss(servers)
	ExpectRevision(t, servers.CloneLazily(), "main", previous)
	if heads := listRecoveredHeads(servers); !slices.Equal(heads, []bkv.Hash{parent}) {
		return fmt.Errorf("the recovered branches have the heads %v, expected %s", heads, parent)
	}
	ExpectValue(t, servers.CloneFrom(), parent.String(), "note", "text")
	return nil
}

func TestAcceptedLossKeepsTheIntactParentOfAMergeThatIsLostWithItsHeader(t *testing.T) {
	if err := loseMergeWithItsHeader(t, newRemote(t, 1), nil); err != nil {
		t.Error(err)
	}
}

func TestAcceptedLossKeepsAnIntactParentInAnotherPack(t *testing.T) {
	servers := newRemote(t, 1)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.Pack = 1 })
	if err := loseMergeWithItsHeader(t, servers, nil); err != nil {
		t.Error(err)
	}
}

func TestAcceptedLossKeepsAnIntactParentWhoseOwnParentIsCorrupt(t *testing.T) {
	for name, corruptAncestor := range map[string]func(*Remote, bkv.Hash){
		"lost":       func(servers *Remote, commit bkv.Hash) { corruptObject(servers, commit, 0) },
		"incomplete": func(servers *Remote, _ bkv.Hash) { corruptVersion(servers, "draft", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			if err := loseMergeWithItsHeader(t, newRemote(t, 1), corruptAncestor); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestFetchPushesBackAHeadWhoseRecoveredBranchWasDiscardedToo(t *testing.T) {
	ctx, servers := t.Context(), startRemote(t, 1)
	lab := servers.CloneFrom()
	commit := pushVersions(t, lab, "lost")["lost"]
	appendMove(servers, 0, backend.GetRecoveredName(backend.Head{Name: "heads/main", Commit: commit}), func(*commitlog.Move) {})
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	corruptVersion(servers, "lost", 0)
	acceptLoss(servers)

	lab = reopenClone(servers, lab)
	MustReturn(lab.Fetch(ctx, bkv.FetchOptions{}))
	if heads := listRecoveredHeads(servers); !slices.Contains(heads, commit) {
		t.Errorf("the recovered branches have the heads %v, expected %s among them", heads, commit)
	}
	if status := MustReturn(lab.GetRemoteStatus(ctx, ""))[0]; status.Health != bkv.ServerHealthy {
		t.Errorf("status = %+v, expected a healthy server", status)
	}
}

func TestReflogListsEachMoveOnceAfterAnAcceptedLoss(t *testing.T) {
	for _, name := range []string{"both servers are corrupt", "one is empty"} {
		t.Run(name, func(t *testing.T) {
			servers := startRemote(t, 2)
			commits := pushVersions(t, servers.CloneFrom(), "intact", "lost")
			corruptVersion(servers, "lost", 0, 1)
			if name == "one is empty" {
				servers.ReplaceDisk(1, "")
			}
			acceptLoss(servers)

			entries := MustReturn(servers.CloneLazily().ReadReflog(t.Context(), "", "main"))
			expected := []bkv.Hash{commits["intact"], commits["lost"], commits["intact"]}
			hasCommit := func(entry bkv.ReflogEntry, commit bkv.Hash) bool { return entry.Commit == commit }
			if !slices.EqualFunc(entries, expected, hasCommit) || !strings.Contains(entries[0].Author, "--accept-loss") {
				t.Errorf("reflog = %+v, expected the accepted loss after two pushes", entries)
			}

			servers.ReplaceDisk(1, "")
			expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{}, nil)
			entries = MustReturn(servers.CloneLazily().ReadReflog(t.Context(), ""))
			if entries = slices.DeleteFunc(entries, func(entry bkv.ReflogEntry) bool { return entry.Name == "main" }); len(entries) != 1 {
				t.Errorf("reflog = %+v, expected one move of the recovered branch", entries)
			}
		})
	}
}

func TestAcceptedLossOfAPartialPushKeepsNoIncompleteRefusedCommit(t *testing.T) {
	servers := newRemote(t, 2)
	writer := servers.CloneFrom()
	first := pushVersions(t, writer, "first")["first"]
	lab := servers.CloneFrom()
	pushVersions(t, lab, "second")
	MustReturn(writer.Pull(t.Context(), bkv.PullOptions{}))
	pushVersions(t, writer, "third")
	CommitKey(t, lab, "note", getVersion("refused"))
	ExpectPush(t, lab, bkv.PushRefused, bkv.ErrRefused)
	MustSucceed(SwitchTo(t.Context(), lab, "side", first.String()))
	CommitKey(t, lab, "partial", "text")
	rejecting := servers.WithAppendHook(1, func(string, []byte) error { return transport.ErrRejected })
	ExpectPush(t, reopenClone(rejecting, lab), bkv.PushPartial, bkv.ErrPartial)
	corruptVersion(servers, "refused", 0, 1)
	corruptHeadAndHeader(servers, "heads/side")

	expectRepair(t, createEmptyClone(servers), bkv.RepairOptions{AcceptLoss: true}, nil)
	if heads := listRecoveredHeads(servers); len(heads) > 0 {
		t.Errorf("the recovered branches have the heads %v, expected none", heads)
	}
}

func TestReflogDoesNotMatchAnAcceptedLossWithAPartialPush(t *testing.T) {
	servers := startRemote(t, 2)
	lab := servers.CloneFrom()
	pushVersions(t, lab, "first")
	for pushIndex, serverIndex := range []int{0, 0, 1} {
		lab = reopenClone(servers.WithAppendHook(serverIndex, func(string, []byte) error { return transport.ErrRejected }), lab)
		PushPartially(t, lab, fmt.Sprint("partial", pushIndex))
	}
	pushVersions(t, reopenClone(servers, lab), "lost")
	corruptVersion(servers, "lost", 0, 1)
	acceptLoss(servers)

	entry := MustReturn(servers.CloneLazily().ReadReflog(t.Context(), "", "main"))[0]
	if !strings.Contains(entry.Author, "--accept-loss") || len(entry.URLs) != 2 {
		t.Errorf("the last move is %+v, expected the accepted loss on both servers", entry)
	}
}

func TestAcceptLossSucceedsForItsOwnHeadBehindAGap(t *testing.T) {
	servers := newRemote(t, 1)
	lab := servers.CloneFrom()
	seen := pushVersions(t, lab, "first", "seen")["seen"]
	operator := servers.CloneLazily()
	lost := []bkv.Hash{seen, commitVersions(t, lab, "second"), commitVersions(t, lab, "third")}
	head := pushVersions(t, lab, "last")["last"]
	for _, commit := range lost {
		corruptObject(servers, commit, 0)
	}
	corruptVersion(servers, "seen", 0)
	corruptHeader(servers, 0, readLastMove(servers, 0, "heads/main").Slice)

	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
	ExpectRevision(t, servers.CloneFrom(), "main", head)
	expectRepair(t, operator, bkv.RepairOptions{AcceptLoss: true}, nil)
}
