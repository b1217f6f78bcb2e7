package tracking_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

// cloneWithTags saves the tag v1, and returns its commit and a clone that also has the unpushed tag "local".
func cloneWithTags(t *testing.T, servers *Remote) (archive *bkv.Repository, tagged bkv.Hash) {
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "base")
	tagged = PushTag(t, lab, "tagged", nil)
	archive = servers.CloneFrom()
	MustReturn(archive.CreateTag(t.Context(), "local", "main"))
	return archive, tagged
}

func TestRebuildAtNewURLsRestoresTheSavedTags(t *testing.T) {
	for name, repairs := range map[string][]bkv.RepairOptions{"one repair": {{}}, "resumed repair": {{Start: true}, {}}} {
		t.Run(name, func(t *testing.T) {
			archive, tagged := cloneWithTags(t, StartWithSmallPacks(t, 2))
			replacements := StartOnHTTP(t, 2)
			replacements.ReplaceDisk(0, "")
			replacements.ReplaceDisk(1, "")
			MustSucceed(archive.SetRemoteURLs(t.Context(), bkv.DefaultRemote, t.TempDir(), t.TempDir()))
			MustSucceed(archive.SetRemoteURLs(t.Context(), bkv.DefaultRemote, replacements.URLs...))
			for _, options := range repairs {
				ExpectRepair(t, archive, options, nil)
			}
			for index := range replacements.Roots {
				heads := replacements.ReadHeads(index)
				if head := heads["tags/v1"]; head != tagged || len(heads) != 2 {
					t.Errorf("server %d has %d refs and v1 at %s, expected 2 and %s", index, len(heads), head, tagged)
				}
			}
			MustReturn(archive.Fetch(t.Context(), bkv.FetchOptions{Tags: true}))
			if pending := MustReturn(GetStore(archive).Local.GetState()).ListRefs("pending/"); len(pending) > 0 {
				t.Errorf("pending refs after a fetch = %v, expected none", pending)
			}
		})
	}
}

func TestRepairOfACopyGetsNoTagOfAnEarlierURL(t *testing.T) {
	servers := StartWithSmallPacks(t, 1)
	SaveNewCommit(t, servers.CloneFrom(), "old")
	copied := StartOnHTTP(t, 1)
	copied.ReplaceDisk(0, servers.BackUp(0))
	archive, _ := cloneWithTags(t, servers)
	MustSucceed(archive.SetRemoteURLs(t.Context(), bkv.DefaultRemote, copied.URLs...))
	ExpectRepair(t, archive, bkv.RepairOptions{}, nil)
	if heads := copied.ReadHeads(0); len(heads) != 1 {
		t.Errorf("the copy has the refs %v, expected only main", heads)
	}
}

// replaceSecondServer gives clones an empty directory as their second server, and returns the new pair.
func replaceSecondServer(t *testing.T, servers *Remote, clones ...*bkv.Repository) []string {
	urls := []string{servers.URLs[0], t.TempDir()}
	servers.Roots, servers.Servers = append(servers.Roots, urls[1]), append(servers.Servers, &Server{})
	for _, clone := range clones {
		MustSucceed(clone.SetRemoteURLs(t.Context(), bkv.DefaultRemote, urls...))
	}
	return urls
}

func TestLazyCloneRestoresItsSavedRefsAfterAChangeOfOneURL(t *testing.T) {
	servers := StartLocal(t, 2)
	full := servers.CloneFrom()
	SaveNewCommit(t, full, "old")
	operator, backup := servers.CloneLazily(), servers.BackUp(0)
	CommitRandomValues(t, full, "parent", 1, UnsavedValueSize)
	MustReturn(full.Push(t.Context(), bkv.PushOptions{}))
	lab := servers.CloneLazily()
	MustSucceed(SwitchTo(t.Context(), lab, "run"))
	saved := PushTag(t, lab, "run", nil)
	MustReturn(lab.Push(t.Context(), bkv.PushOptions{}))
	servers.ReplaceDisk(0, backup)
	urls := replaceSecondServer(t, servers, operator, lab, full)
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	ExpectRepair(t, lab, bkv.RepairOptions{}, bkv.ErrCorrupt)
	_, _ = full.Repair(t.Context(), bkv.RepairOptions{}) // it may report the heads that only lab has
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	reader := servers.CloneFrom(urls...)
	ExpectRevision(t, reader, "origin/run", saved)
	ExpectRevision(t, reader, "v1", saved)
}

func TestRepairRestoresTheSavedHeadBeforeAPartialPushToAReplacedURL(t *testing.T) {
	for _, variant := range []string{"plain", "push of another branch", "two changes"} {
		t.Run(variant, func(t *testing.T) { checkSavedHeadBeforeAPartialPush(t, variant) })
	}
}

func checkSavedHeadBeforeAPartialPush(t *testing.T, variant string) {
	servers := StartLocal(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "old")
	MustReturn(lab.CreateBranch(t.Context(), "side", "HEAD"))
	operator, backup := servers.CloneLazily(), servers.BackUp(0)
	saved := SaveNewCommit(t, lab, "saved")
	servers.Servers[0].IsDown.Store(true)
	PushPartially(t, lab, "partial")
	servers.ReplaceDisk(0, backup)
	servers.Servers[0].IsDown.Store(false)
	if variant == "two changes" {
		MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0]))
	}
	urls := replaceSecondServer(t, servers, operator, lab)
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	if variant == "push of another branch" {
		MustReturn(lab.Push(t.Context(), bkv.PushOptions{Branches: []string{"side"}}))
	}
	if _, err := lab.VerifyRemote(t.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("VerifyRemote = %v, expected ErrCorrupt", err)
	}
	ExpectRepair(t, lab, bkv.RepairOptions{}, nil)
	ExpectRevision(t, servers.CloneFrom(urls...), "origin/main", saved) // the partial push was seen only at the old URL
}

func TestCopiesThatReplaceBothURLsInTurnHaveLostNothing(t *testing.T) {
	servers, copies := StartOnHTTP(t, 2), StartOnHTTP(t, 2)
	lab := servers.CloneFrom()
	old := SaveNewCommit(t, lab, "old")
	for index := range copies.URLs {
		copies.ReplaceDisk(index, servers.BackUp(index))
	}
	SaveNewCommit(t, lab, "new")
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0], copies.URLs[1]))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, copies.URLs...))
	MustReturn(lab.VerifyRemote(t.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{}))
	var warnings string
	GetOptions(lab).Remote.OnWarning = func(message string) { warnings += message }
	MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
	copies.ExpectHeads(0, map[string]bkv.Hash{"main": old})
	if !strings.Contains(warnings, "the local branch contains it") {
		t.Errorf("the warnings are %q, expected that the local branch contains the commit", warnings)
	}
}

func TestSavedTagIsRestoredAfterAURLIsRemovedAndAnotherIsAdded(t *testing.T) {
	servers := StartLocal(t, 2)
	lab := servers.CloneFrom()
	SaveNewCommit(t, lab, "old")
	operator, backup := servers.CloneLazily(), servers.BackUp(0)
	saved := PushTag(t, lab, "saved", nil)
	servers.ReplaceDisk(0, backup)
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, servers.URLs[0]))
	urls := replaceSecondServer(t, servers, operator, lab)
	ExpectRepair(t, operator, bkv.RepairOptions{}, nil)
	if _, err := lab.VerifyRemote(t.Context(), bkv.DefaultRemote, bkv.VerifyRemoteOptions{}); !errors.Is(err, bkv.ErrCorrupt) {
		t.Errorf("VerifyRemote = %v, expected ErrCorrupt", err)
	}
	MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{}))
	ExpectRevision(t, servers.CloneFrom(urls...), "v1", saved)
}

// restoreAfterTwoReplacements calls contactServers after each replacement. It returns a new clone, and the commit of the saved tag v1.
func restoreAfterTwoReplacements(t *testing.T, contactServers func(lab *bkv.Repository)) (*bkv.Repository, bkv.Hash) {
	servers, replacements, ctx := StartOnHTTP(t, 2), StartOnHTTP(t, 2), t.Context()
	lab := servers.OpenClone(false, "main")
	SaveNewCommit(t, lab, "old")
	backups := []string{servers.BackUp(0), servers.BackUp(1)}
	saved := PushTag(t, lab, "saved", nil)
	servers.Options.Remote.AllowPartial = true
	urls := []string{servers.URLs[0], servers.URLs[1]}
	for index := range urls {
		operator := servers.CloneFrom(urls...)
		replacements.ReplaceDisk(index, "")
		urls[index] = replacements.URLs[index]
		MustSucceed(errors.Join(lab.SetRemoteURLs(ctx, bkv.DefaultRemote, urls...), operator.SetRemoteURLs(ctx, bkv.DefaultRemote, urls...)))
		ExpectRepair(t, operator, bkv.RepairOptions{Quick: true}, nil)
		contactServers(lab)
	}
	for index, backup := range backups {
		replacements.ReplaceDisk(index, backup)
	}
	ExpectRepair(t, servers.CloneFrom(urls...), bkv.RepairOptions{}, nil)
	MustReturn(lab.Sync(ctx, bkv.SyncOptions{}))
	return servers.CloneFrom(urls...), saved
}

func TestSavedTagIsRestoredAfterBothServersAreReplacedInTurn(t *testing.T) {
	for name, contactServers := range map[string]func(*bkv.Repository){
		"sync":  func(lab *bkv.Repository) { MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{})) },
		"fetch": func(lab *bkv.Repository) { MustReturn(lab.Fetch(t.Context(), bkv.FetchOptions{})) },
		"push":  func(lab *bkv.Repository) { MustReturn(lab.Push(t.Context(), bkv.PushOptions{})) },
	} {
		for skipCount := range 2 {
			t.Run(fmt.Sprint(name, " from replacement ", skipCount+1), func(t *testing.T) {
				callCount := 0
				reader, saved := restoreAfterTwoReplacements(t, func(lab *bkv.Repository) {
					if callCount++; callCount > skipCount {
						contactServers(lab)
					}
				})
				ExpectRevision(t, reader, "v1", saved)
			})
		}
	}
}

func TestPushesAfterAURLChangeDoNotKeepReadingTheBranchesThatHaveMoved(t *testing.T) {
	servers := StartLocal(t, 2)
	operator := servers.CloneFrom()
	moveBranches := func(writer *bkv.Repository, key string) {
		SaveNewCommit(t, writer, key)
		for index := range 200 {
			MustReturn(writer.CreateBranch(t.Context(), fmt.Sprint("lab/", index), "main"))
		}
		MustReturn(writer.Push(t.Context(), bkv.PushOptions{Branches: []string{"lab/*"}}))
		MustReturn(writer.PerformMaintenance(t.Context(), bkv.MaintenanceOptions{}))
	}
	moveBranches(operator, "first")
	lab := servers.CloneFrom()
	MustSucceed(SwitchTo(t.Context(), lab, "own"))
	urls := replaceSecondServer(t, servers, operator, lab)
	ExpectRepair(t, operator, bkv.RepairOptions{Quick: true, Admit: true}, nil)
	moveBranches(servers.CloneFrom(urls...), "second")
	SaveNewCommit(t, lab, "own")
	moveBranches(servers.CloneFrom(urls...), "third")
	CommitKey(t, lab, "own", "later")
	if byteCount := MustReturn(lab.Push(t.Context(), bkv.PushOptions{})).IndexBytes; byteCount > 20_000 {
		t.Errorf("the push read %d bytes of index, expected at most 20,000", byteCount)
	}
}
