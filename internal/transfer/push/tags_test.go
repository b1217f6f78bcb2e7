package push_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

func TestSecondServerAloneAcceptsNoNewTag(t *testing.T) {
	ctx, pair := t.Context(), StartLocal(t, 2)
	author := pair.OpenClone(false)
	PushTag(t, author, "saved", nil)
	MustSucceed(author.SetRemoteURLs(ctx, bkv.DefaultRemote, pair.Roots[1]))
	PushPartially(t, author, "with a saved tag")

	MustReturn(author.CreateTag(ctx, "v2", "HEAD"))
	_, err := author.Push(ctx, bkv.PushOptions{Tags: true})
	if !errors.Is(err, bkv.ErrInvalid) || !strings.Contains(err.Error(), `tag "v2"`) {
		t.Errorf("push = %v, expected ErrInvalid that names the tag", err)
	}
	if tags := MustReturn(author.ListRemote(ctx, "")).Tags; len(tags) != 1 {
		t.Errorf("the second server has the tags %v, expected only v1", tags)
	}
}

func TestNewTagIsPartialIfTheSecondServerShowsNoOtherValue(t *testing.T) {
	failRequests := func(isSelected func(transport.Request) bool, err error) func(*fixture) {
		return func(f *fixture) {
			f.Servers[1].SetHook(func(request transport.Request, apply applyFunc) (transport.Reply, error) {
				if isSelected(request) {
					return transport.Reply{}, err
				}
				return apply(request)
			})
		}
	}
	for name, failSecond := range map[string]func(*fixture){
		"full disk":          failRequests(IsWrite, transport.ErrNoSpace),
		"no write access":    failRequests(IsWrite, transport.ErrRejected),
		"interrupted upload": failRequests(func(request transport.Request) bool { return len(request.Data) > 4000 }, errReset),
		"stale": func(f *fixture) {
			f.updateSnapshot(func(next *commitlog.Snapshot) { next.Members[1].StaleReasons = commitlog.StaleLoss })
		},
	} {
		for _, isTaken := range []bool{false, true}[:map[bool]int{false: 2, true: 1}[name == "stale"]] {
			t.Run(fmt.Sprint(name, ", name taken ", isTaken), func(t *testing.T) {
				runOnServers(t, 2, func(t *testing.T, f *fixture) {
					writer := f.newLab()
					writer.save("first")
					if isTaken { // the first server has lost the tag, and no witness shows that
						other, backup := f.newLab(), f.Servers[0].Backup()
						other.expectPush(backend.Saved, rename(other.commit("other"), tagRef))
						f.Servers[0].RollBack(backup)
						MustSucceed(os.Truncate(f.Servers[1].GetPath("feeds/witness-0"), 0))
					}
					failSecond(f)
					tag := rename(writer.commit("second"), tagRef)
					result, _, err := writer.run(t.Context(), newRequest(tag))
					if expectEqual(t, "the creation of the tag", f.readHead(0, tagRef) == tag.Commit, !isTaken); errors.Is(err, bkv.ErrPartial) == isTaken {
						t.Errorf("the push has returned %q and %v", result.Status, err)
					}
				})
			})
		}
	}
}

func TestPushOfManyTagsIsSavedBesideAnotherWriter(t *testing.T) {
	RunOnLinks(t, func(t *testing.T, r *Remote) {
		const tagCount = 600
		ctx, other := t.Context(), r.CloneThrough(NewFastLink())
		MustSucceed(SwitchTo(ctx, other, "other"))
		lab := r.CloneThrough(NewFastLink())
		SaveNewCommit(t, lab, "base")
		for index := range tagCount {
			MustReturn(lab.CreateTag(ctx, fmt.Sprintf("calibration/%04d", index), "main"))
		}
		var pushes sync.WaitGroup
		pushes.Go(func() { PushCommits(t, other, "other", 10, 1) })
		MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
		pushes.Wait()
		expectEqual(t, "the number of saved tags", len(MustReturn(r.CloneThrough(NewFastLink()).ListTags())), tagCount)
	})
}

func TestListingChecksTheUploadOfUnconfirmedTagsOnce(t *testing.T) {
	const tagCount = 20
	ctx, servers := t.Context(), StartLocal(t, 1)
	AdjustEnvironment(&servers.Options.Remote, func(environment *backend.Environment) { environment.Sizes.Part = 10_000 })
	lab := servers.CloneFrom()
	CommitRandomValues(t, lab, "run", 40, 10_000)
	ExpectPush(t, lab, bkv.PushSaved, nil)
	for index := range tagCount {
		MustReturn(lab.CreateTag(ctx, fmt.Sprint("run-", index), "HEAD"))
	}
	MustReturn(lab.Push(ctx, bkv.PushOptions{Tags: true}))
	countReads := func() int64 {
		readCount, _ := servers.CountReads(func() {
			expectEqual(t, "the number of tags", len(MustReturn(bkv.ListRemote(ctx, servers.URLs, servers.Options.Remote)).Tags), tagCount)
		})
		return readCount
	}
	confirmedReadCount := countReads()
	for index := range tagCount {
		servers.HideAcknowledgement(fmt.Sprint(backend.TagPrefix, "run-", index))
	}
	if readCount := countReads(); readCount > 3*confirmedReadCount {
		t.Errorf("the listing has taken %d reads, against %d for confirmed tags", readCount, confirmedReadCount)
	}
}
