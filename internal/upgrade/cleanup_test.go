package upgrade_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/commitlog"
	. "github.com/cuvela/bkv/internal/remotetest"
	"github.com/cuvela/bkv/internal/transport"
)

// removeLastMove returns record without the newest move of its last entry, if that has several.
func removeLastMove(record []byte) []byte {
	accepted := commitlog.Extent{Data: record}.Decode().Accepted
	last := accepted[len(accepted)-1]
	update := MustReturn(commitlog.DecodeUpdate(last.Payload))
	update.Moves = update.Moves[:max(len(update.Moves)-1, 1)]
	return append(record[:last.Start], MustReturn(commitlog.EncodeEntry(last.Nonce, last.Base, update.Encode()))...)
}

func TestOldFilesAreDeletedOnlyWhileFormat3IsIntact(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(fixture) fixture{
		"outage":       func(f fixture) fixture { return f.withOutage(1) },
		"empty server": func(f fixture) fixture { f.ReplaceDisk(1, ""); return f },
		"corrupt value": func(f fixture) fixture {
			CorruptValue(t, f.GlobFiles(1, "store-*/packs/*/*.data"), "a value that rots")
			return f
		},
		"old head after an upgrade without marks": func(f fixture) fixture {
			for index := range f.Roots {
				MustSucceed(os.Remove(f.GlobFiles(index, "store-*/marks")[0]))
				f.EditFiles(index, "store-*/heads/*/*", removeLastMove)
			}
			return f
		},
		"lost tags": func(f fixture) fixture {
			for _, path := range slices.Concat(f.GlobFiles(0, "store-*/tags/*"), f.GlobFiles(1, "store-*/tags/*")) {
				MustSucceed(os.RemoveAll(path))
			}
			return f
		},
	} {
		f := openFixture(t, "small-0.4")
		MustSucceed(f.upgrade())
		f = damage(f)
		before := f.readFiles("packs")
		if err := f.upgradeWith(bkv.ConvertOptions{DeleteOldFiles: true}); err == nil || f.readFiles("packs") != before {
			t.Errorf("%s: the deletion ends with %v, expected a refusal and the same old packs", name, err)
		}
	}
}

func TestDeletionOfTheOldFilesKeepsARetainedPack(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "small-0.4")
	stem := strings.TrimSuffix(f.GlobFiles(0, "packs/*.data")[0], ".data")
	MustSucceed(os.Mkdir(stem+".retained", 0o700))
	MustSucceed(f.upgrade())
	MustSucceed(f.upgradeWith(bkv.ConvertOptions{DeleteOldFiles: true}))
	if left := f.GlobFiles(0, "packs/*.*"); !slices.Equal(left, []string{stem + ".data", stem + ".index", stem + ".retained"}) {
		t.Errorf("the old packs are %q, expected the files of %s", left, stem)
	}
}

func TestDeletionOfTheOldFilesKeepsTheFence(t *testing.T) {
	t.Parallel()
	f := openFixture(t, "restored-0")
	MustSucceed(f.upgrade())
	fence := f.readFiles("lengths") + f.readFiles("packs/failed-fsync")
	if err := f.withHook(func(next request) error {
		if next.operation == "delete" && strings.HasSuffix(next.path, ".index") {
			return transport.ErrRejected
		}
		return next.send()
	}).upgradeWith(bkv.ConvertOptions{DeleteOldFiles: true}); err == nil {
		t.Fatal("the interrupted deletion has succeeded")
	}
	MustSucceed(f.upgradeWith(bkv.ConvertOptions{DeleteOldFiles: true}))
	for index := range f.Roots {
		if left := slices.Concat(f.GlobFiles(index, "packs/*"), f.GlobFiles(index, "buckets/*"), f.GlobFiles(index, "locks/*")); len(left) != 1 {
			t.Errorf("the old files are %q, expected only the marker", left)
		}
	}
	if f.readFiles("lengths")+f.readFiles("packs/failed-fsync") != fence {
		t.Error("the deletion has changed the fence")
	}
	MustSucceed(f.upgrade())
	f.expectReflog()
	f.expectOldContent()
}
