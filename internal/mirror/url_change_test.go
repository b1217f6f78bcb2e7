package mirror_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestNewPairIsAcceptedAfterOnlyTheSecondURL(t *testing.T) {
	pair := StartWithSmallPacks(t, 2)
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "result")
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	MustSucceed(errors.Join(os.CopyFS(first, os.DirFS(pair.Roots[0])), os.CopyFS(second, os.DirFS(pair.Roots[1]))))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.URLs[1]))
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, first, second))
	MustReturn(lab.Sync(t.Context(), bkv.SyncOptions{}))
}

func TestCorrectPairIsAcceptedAfterAnySequenceOfURLs(t *testing.T) {
	pair, foreign := StartWithSmallPacks(t, 2), StartOnHTTP(t, 2)
	SaveNewCommit(t, pair.CloneFrom(), "result")
	pair.Options.Remote.AllowPartial = true
	// urls has three URLs of each server of the pair, and then those of the other repository.
	urls := [][]string{nil, nil, foreign.URLs}
	for index, root := range pair.Roots {
		alias := filepath.Join(t.TempDir(), "alias")
		MustSucceed(os.Symlink(root, alias))
		urls[index] = []string{pair.URLs[index], root, alias}
	}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 5))
		selectURL := func(index int) string { return urls[index][random.IntN(len(urls[index]))] }
		lab, _, err := bkv.Clone(t.Context(), pair.URLs[random.IntN(2):], t.TempDir(), bkv.CloneOptions{Options: pair.Options})
		MustSucceed(err)
		for range 1 + random.IntN(4) {
			next := []string{selectURL(random.IntN(3)), selectURL(random.IntN(3))}[random.IntN(2):]
			if lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, next...) == nil && random.IntN(3) > 0 {
				_, _ = lab.Sync(t.Context(), bkv.SyncOptions{}) // most of these URLs are wrong
			}
		}
		firstIndex := random.IntN(2)
		MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, selectURL(firstIndex), selectURL(1-firstIndex)))
		if _, err := lab.Sync(t.Context(), bkv.SyncOptions{}); err != nil {
			t.Errorf("seed %d: sync with the correct pair = %v", seed, err)
		}
		MustSucceed(lab.Close())
	}
	if files := append(foreign.GlobFiles(0, "packs/*"), foreign.GlobFiles(1, "packs/*")...); len(files) > 0 {
		t.Errorf("the other repository has %v, expected no file", files)
	}
}

func TestRepairFillsAnEmptyServerWhoseNewURLIsGivenInEitherOrder(t *testing.T) {
	pair := StartWithSmallPacks(t, 2)
	lab := pair.CloneFrom()
	SaveNewCommit(t, lab, "result")
	pair.ReplaceDisk(1, "")
	MustSucceed(lab.SetRemoteURLs(t.Context(), bkv.DefaultRemote, pair.Roots[1], pair.Roots[0]))
	ExpectRepair(t, lab, bkv.RepairOptions{Quick: true}, nil)
	SaveNewCommit(t, lab, "later")
	pair.ExpectIntact(lab)
}
