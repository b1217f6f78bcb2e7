package fetch_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvela/bkv/internal/backend"
	"github.com/cuvela/bkv/internal/commitlog"
	"github.com/cuvela/bkv/internal/failure"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/replica/replicatest"
	"github.com/cuvela/bkv/internal/transfer/fetch"
	"github.com/cuvela/bkv/internal/transfer/indexer"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
)

// pushRandomly makes count pushes of branches, merges and tags, some with parts or several commits.
func (f *fleet) pushRandomly(random *rand.Rand, count int) {
	for range count {
		name, other := fmt.Sprintf("heads/lab%d", random.IntN(4)), f.heads[fmt.Sprintf("heads/lab%d", random.IntN(4))]
		f.partSize = []int{0, 0, 3000}[random.IntN(3)]
		switch kind := random.IntN(8); {
		case kind == 0 && !other.IsZero():
			f.push(fmt.Sprintf("tags/v%d", len(f.heads)), other)
		case kind == 1 && other != f.heads[name]:
			f.pushValues(name, 1, 100, other)
		case kind == 2:
			f.push(name, f.commit(newValues(fmt.Sprint(random.Int()), 2, 50), f.commit(newValues(fmt.Sprint(random.Int()), 1, 300_000), f.heads[name])))
		default:
			f.pushValues(name, 1+random.IntN(30), 20+random.IntN(900))
		}
	}
}

func TestEachReaderGetsEveryObjectOfARandomHistory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFleet(t, 1+int(seed%2)), rand.New(rand.NewPCG(seed, 0))
			full, lazy := f.newClone(false), f.newClone(true)
			lazy.Config.Environment.Sizes.EagerHistory = []int64{0, 1000}[seed/2%2]
			for range 5 {
				f.pushRandomly(random, 1+random.IntN(25))
				if random.IntN(2) == 0 {
					f.updateIndexes(indexer.Options{Duration: []time.Duration{0, 1}[random.IntN(2)]})
				}
				f.pushRandomly(random, random.IntN(5))
				full.mustFetch("*")
				lazy.mustFetch("*")
				heads := slices.SortedFunc(maps.Values(f.heads), object.Hash.Compare)
				MustSucceed(t, lazy.downloadClosure(heads...))
				MustSucceed(t, f.newClone(true).downloadClosure(heads[0])) // It has seen no head.
				if random.IntN(3) == 0 {
					MustSucceed(t, lazy.run(func(ctx context.Context, client fetch.Client) error { return client.CompleteHistory(ctx, heads) }))
					if !lazy.Config.Local.Graph.Contains(heads[0]) {
						t.Errorf("the graph lacks %s after CompleteHistory", heads[0])
					}
				}
			}
			if warnings := slices.Concat(full.warnings, lazy.warnings); len(warnings) > 0 {
				t.Errorf("warnings: %q", warnings)
			}
		})
	}
}

func TestFetchOverOpenSSH(t *testing.T) {
	t.Parallel()
	f := newFleetOn(t, replicatest.NewOnSFTP(t, 2, nil))
	f.pushRandomly(rand.New(rand.NewPCG(1, 0)), 20)
	f.updateIndexes(indexer.Options{})
	head, lazy := f.pushValues(mainName, 3, 100, f.heads["heads/lab0"]), f.newClone(true)
	f.newClone(false).mustFetch("*")
	lazy.mustFetch(mainName)
	MustSucceed(t, lazy.downloadClosure(head))
}

func (c *clone) listRefs(patterns ...string) (refs []backend.Ref) {
	c.T.Helper()
	MustSucceed(c.T, c.run(func(ctx context.Context, client fetch.Client) (err error) {
		refs, err = client.ListRefs(ctx, patterns)
		return err
	}))
	return refs
}

func TestOfTwoHeadsTheDescendantIsUsed(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	base := f.pushValues(mainName, 1, 100)
	var expected []backend.Ref
	for index, name := range []string{"heads/ahead0", "heads/ahead1"} {
		f.servers = []int{0, 1}
		f.push(name, base)
		f.servers = []int{index}
		f.pushValues(name, 1, 100)
		expected = append(expected, backend.Ref{Name: name, Head: f.pushValues(name, 1, 100)})
	}
	expected = append(expected, backend.Ref{Name: mainName, Head: base}, backend.Ref{Name: "heads/only1", Head: f.pushValues("heads/only1", 1, 100)})
	for _, name := range []string{"heads/split", "tags/split"} {
		var heads [2]object.Hash
		for index := range heads {
			f.servers, f.heads[name] = []int{index}, base
			heads[index] = f.pushValues(name, 1, 100)
		}
		expected = append(expected, backend.Ref{Name: name, Head: heads[0], SplitHead: heads[1]})
	}
	expected = append(expected, backend.Ref{Name: "tags/unsaved", Head: f.push("tags/unsaved", f.heads["heads/only1"])})
	f.servers = []int{0, 1}
	expected = append(expected, backend.Ref{Name: "tags/v1", Head: f.push("tags/v1", base), IsSavedTag: true})

	for _, isLazy := range []bool{false, true} {
		c := f.newClone(isLazy)
		if refs := c.listRefs("*"); !slices.Equal(refs, expected) || mustReturn(c.Store.Has(expected[4].Head)) {
			t.Errorf("listed %v, expected %v and no stored commit", refs, expected)
		}
		if result := mustReturn(c.fetch(allRefs)); !slices.Equal(result.Refs, expected) || !result.IsComplete || c.readErr != nil {
			t.Errorf("fetched %+v with %v, expected %v", result, c.readErr, expected)
		}
		for _, ref := range expected {
			MustSucceed(t, c.downloadClosure(ref.Head, cmp.Or(ref.SplitHead, base)))
		}
		saved := mustReturn(replica.ReadSavedState(t.Context(), c.Config)).Heads
		if !maps.Equal(saved, map[string]object.Hash{"main": base, "ahead0": base, "ahead1": base}) {
			t.Errorf("the saved heads are %v, expected %s on three branches", saved, base)
		}
	}
}

func TestListingOmitsAMergedRecoveredBranch(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	head := f.commit(newValues("recovered", 1, 100), f.pushValues(mainName, 1, 100))
	name := backend.GetRecoveredName(backend.Head{Name: mainName, Commit: head})
	f.push(name, head)
	c := f.newClone(true)
	if refs := c.listRefs("*"); len(refs) != 2 {
		t.Errorf("listed %v before the merge, expected two branches", refs)
	}
	f.pushValues(mainName, 1, 100, head)
	if all, named := c.listRefs("*"), c.listRefs("*", name); len(all) != 1 || len(named) != 2 {
		t.Errorf("listed %v, and %v by name, expected one and two branches", all, named)
	}
}

func TestSavedHeadsThatBothServersHaveLostAreReported(t *testing.T) {
	t.Parallel()
	for _, isLazy := range []bool{false, true} {
		f := newFleet(t, 2)
		base := f.pushValues(mainName, 1, 100)
		backups := []string{f.Servers[0].Backup(), f.Servers[1].Backup()}
		head, c := f.pushValues(mainName, 1, 100), f.newClone(isLazy)
		f.push("tags/v1", head)
		c.mustFetch("*")
		for index, server := range f.Servers { // The packs stay, as after a power loss.
			for _, name := range []string{replica.BranchDirectory, replica.TagDirectory, replica.FeedDirectory} {
				MustSucceed(t, os.RemoveAll(server.GetPath(name)))
				MustSucceed(t, os.CopyFS(server.GetPath(name), os.DirFS(filepath.Join(backups[index], filepath.Base(server.GetPath(".")), name))))
			}
		}
		// Without a repair, the confirmed entries that the clone has read would take both servers out of service.
		operator := f.NewClone().Open()
		MustSucceed(t, operator.RunOperation(t.Context(), func(ctx context.Context) error {
			_ = operator.Refresh(ctx, nil)
			return operator.FinishRepair(ctx, mustReturn(operator.BeginRepair(ctx, commitlog.StaleLoss, operator.Members...)), operator.Members...)
		}))
		lost := []backend.Head{{Name: mainName, Commit: head}, {Name: "tags/v1", Commit: head}}
		expected := []backend.MissingHead{{Head: lost[0], WasDurable: true}, {Head: lost[1], WasDurable: true}}
		if c.listRefs("*"); len(c.warnings) != 4 {
			t.Errorf("the listing has warned %q, expected two heads on two servers", c.warnings)
		}
		for range 2 {
			if result := mustReturn(c.fetch(allRefs)); !slices.Equal(result.Missing, expected) || !result.IsCompared || result.GetRef(mainName).Head != base {
				t.Errorf("fetched %+v, expected the missing heads %v", result, expected)
			}
		}
		MustSucceed(t, c.downloadClosure(head))
		MustSucceed(t, c.run(func(ctx context.Context, client fetch.Client) error {
			mustReturn(client.Fetch(ctx, backend.Patterns{"heads/other"}, nil))
			return client.RestoreLostHeads(ctx, nil, true, func(heads []backend.Head) error {
				if client.ForgetMissingHeads(heads); !slices.Equal(heads, lost) {
					t.Errorf("the lost heads are %v, expected %v", heads, lost)
				}
				return nil
			})
		}))
		if result := mustReturn(c.fetch(allRefs, lost[0])); !slices.Equal(result.Missing, expected[:1]) {
			t.Errorf("%v are missing after ForgetMissingHeads, expected only the tracked head", result.Missing)
		}
	}
}

func TestOnlyAConfirmedHeadCountsAsSaved(t *testing.T) {
	t.Parallel()
	for serverCount := 1; serverCount <= 2; serverCount++ {
		f := newFleet(t, serverCount)
		confirmed, c := f.pushValues(mainName, 1, 100), f.newClone(true)
		for range 2 {
			c.mustFetch(mainName)
			if saved := mustReturn(replica.ReadSavedState(t.Context(), c.Config)).Heads["main"]; saved != confirmed {
				t.Errorf("the saved head on %d servers is %s, expected %s", serverCount, saved, confirmed)
			}
			f.omitsConfirmation = true
			f.pushValues(mainName, 1, 100)
		}
	}
}

func TestFetchFromOneServerOfAPairIsPartial(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	f.pushValues(mainName, 3, 100)
	f.Servers[0].IsDown.Store(true)
	c := f.newClone(false)
	if result := c.mustFetch("*"); result.IsComplete || result.IsCompared || !errors.Is(c.readErr, failure.ErrPartial) {
		t.Errorf("fetched %+v with %v, expected a partial read", result, c.readErr)
	}
	if saved := mustReturn(replica.ReadSavedState(t.Context(), c.Config)); len(saved.SeenHeads) > 0 {
		t.Errorf("%v count as saved", saved.SeenHeads)
	}
}

func TestLocatorTellsSavedCommitsFromSingleCopies(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 2)
	old := f.pushValues(mainName, 1, 100)
	saved, mirrored := f.pushValues(mainName, 1, 100), f.pushValues("heads/mirrored", 1, 100)
	f.updateIndexes(indexer.Options{})
	f.servers = []int{0}
	unseen := f.pushValues("heads/lab", 1, 100)
	f.pushValues("heads/lab", 1, 100)
	single := f.pushValues(mainName, 1, 100, f.heads["heads/lab"])
	f.updateIndexes(indexer.Options{})
	commits := []object.Hash{old, saved, mirrored, unseen, single, {1}}
	for _, expected := range [][]backend.Redundancy{
		{backend.RedundancySaved, backend.RedundancySaved, backend.RedundancySaved, backend.RedundancyUnsaved, backend.RedundancyUnsaved, backend.RedundancyAbsent},
		{backend.RedundancySaved, backend.RedundancyUnconfirmed, backend.RedundancyUnconfirmed, backend.RedundancyUnsaved, backend.RedundancyUnsaved, backend.RedundancyAbsent},
	} {
		MustSucceed(t, f.newClone(true).run(func(ctx context.Context, client fetch.Client) error {
			mustReturn(client.Fetch(ctx, backend.Patterns{mainName, "heads/mirrored"}, nil))
			for index, location := range mustReturn(client.NewCommitLocator().LocateCommits(ctx, commits)) {
				if location.Redundancy != expected[index] {
					t.Errorf("commit %d has redundancy %d, expected %d", index, location.Redundancy, expected[index])
				}
				if location.Upload != nil {
					if size, found, err := location.Upload.ReadSize(ctx); size < 100 || size > 1000 || !found || err != nil {
						t.Errorf("the upload of commit %d has %d bytes: %v, %v", index, size, found, err)
					}
				}
			}
			return nil
		}))
		f.Servers[1].IsDown.Store(true)
	}
}

func TestProvisionalHeadOfASingleServerWasNotDurable(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1)
	f.pushValues(mainName, 1, 100)
	recordPath := filepath.Join(f.Servers[0].Root, f.session.Members[0].Files.GetRecordPath(commitlog.GetRefID(mainName)))
	size := mustReturn(os.Stat(recordPath)).Size()
	f.omitsConfirmation = true
	head, c := backend.Head{Name: mainName, Commit: f.pushValues(mainName, 1, 100)}, f.newClone(true)
	c.mustFetch(mainName)
	MustSucceed(t, os.Truncate(recordPath, size))
	if result := mustReturn(c.fetch(backend.Patterns{mainName})); !slices.Equal(result.Missing, []backend.MissingHead{{Head: head}}) {
		t.Errorf("%+v are missing, expected %v without WasDurable", result.Missing, head)
	}
}
