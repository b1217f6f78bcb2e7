package bkv_test

import (
	"errors"
	"iter"
	"reflect"
	"testing"
	"time"

	"github.com/cuvela/bkv"
	. "github.com/cuvela/bkv/internal/remotetest"
)

func TestDateThatIsResolvedOnOneServerHasAValidResult(t *testing.T) {
	servers := StartLocal(t, 2)
	servers.Options.Remote.AllowPartial = false
	lab := servers.CloneFrom()
	head := SaveNewCommit(t, lab, "first")
	servers.Servers[1].IsDown.Store(true)
	ctx, revision := t.Context(), "main@{"+time.Now().Add(time.Hour).Format(time.RFC3339)+"}"
	MustSucceed(lab.PutBytes(ctx, "staged", nil))
	key := "first/0"
	for name, read := range map[string]func(revision string) (any, error){
		"Resolve":        func(revision string) (any, error) { return lab.Resolve(ctx, revision) },
		"ReadCommit":     func(revision string) (any, error) { return lab.ReadCommit(ctx, revision) },
		"Get":            func(revision string) (any, error) { return lab.Get(ctx, revision, key) },
		"FindMergeBases": func(revision string) (any, error) { return lab.FindMergeBases(ctx, revision, revision) },
		"Log":            func(revision string) (any, error) { return getFirstItem(lab.Log(ctx, revision)) },
		"LogKey":         func(revision string) (any, error) { return getFirstItem(lab.LogKey(ctx, key, revision)) },
		"Diff":           func(revision string) (any, error) { return getFirstItem(lab.Diff(ctx, revision, bkv.Staged, "")) },
		"empty Diff":     func(revision string) (any, error) { return getFirstItem(lab.Diff(ctx, revision, "main", "")) },
		"DiffContents": func(revision string) (any, error) {
			return getFirstItem(lab.DiffContents(ctx, revision, bkv.Staged, "", bkv.ContentOptions{}))
		},
		"OpenSnapshot": func(revision string) (any, error) {
			snapshot, err := lab.OpenSnapshot(ctx, revision)
			return MustReturn(snapshot.Get(ctx, key)), err
		},
	} {
		expected := MustReturn(read(head.String()))
		if actual, err := read(revision); !errors.Is(err, bkv.ErrPartial) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s = %v, %v; expected %v with ErrPartial", name, actual, err, expected)
		}
	}
	if _, err := lab.Get(ctx, revision, "absent"); !errors.Is(err, bkv.ErrPartial) || !errors.Is(err, bkv.ErrKeyNotFound) {
		t.Errorf("Get of an absent key returned %v, expected ErrPartial and ErrKeyNotFound", err)
	}
	if _, err := lab.CreateBranch(ctx, "dated", revision); !errors.Is(err, bkv.ErrPartial) || len(MustReturn(lab.ListBranches())) != 1 {
		t.Errorf("CreateBranch returned %v, expected ErrPartial and no new branch", err)
	}
}

// getFirstItem returns the first element of items, or zero and nil.
func getFirstItem[T any](items iter.Seq2[T, error]) (zero T, _ error) {
	for item, err := range items {
		return item, err
	}
	return zero, nil
}
