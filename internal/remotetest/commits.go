package remotetest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/transport"
)

// CommitRandomValues commits valueCount incompressible values of valueSize bytes under prefix.
func CommitRandomValues(t *testing.T, repository *bkv.Repository, prefix string, valueCount, valueSize int) bkv.Hash {
	t.Helper()
	var seed [32]byte
	copy(seed[:], prefix)
	random, content := rand.NewChaCha8(seed), make([]byte, valueSize)
	MustSucceed(repository.Update(t.Context(), func(batch *bkv.Batch) error {
		for index := range valueCount {
			MustReturn(random.Read(content))
			MustSucceed(batch.PutBytes(fmt.Sprintf("%s/%d", prefix, index), content))
		}
		return nil
	}))
	return MustReturn(repository.Commit(t.Context(), prefix))
}

// CommitBytes commits size incompressible bytes.
func CommitBytes(t *testing.T, repository *bkv.Repository, size int) {
	const valueSize = 20_000
	CommitRandomValues(t, repository, "data", size/valueSize, valueSize)
}

// GetTestKey returns the key of CommitKeys with index.
func GetTestKey(prefix string, index int) string { return fmt.Sprintf("%s/%05d", prefix, index) }

// GetTestValue returns the value that CommitKeys gives key.
func GetTestValue(key string) string { return "value of " + key }

// CommitKeys commits the keys under prefix from start to end.
func CommitKeys(t *testing.T, repository *bkv.Repository, prefix string, start, end int) bkv.Hash {
	t.Helper()
	MustSucceed(repository.Update(t.Context(), func(batch *bkv.Batch) (err error) {
		for index := start; index < end; index++ {
			err = errors.Join(err, batch.PutBytes(GetTestKey(prefix, index), []byte(GetTestValue(GetTestKey(prefix, index)))))
		}
		return err
	}))
	return MustReturn(repository.Commit(t.Context(), prefix))
}

// CommitKey commits content under key.
func CommitKey(t *testing.T, repository *bkv.Repository, key, content string) bkv.Hash {
	MustSucceed(repository.Put(t.Context(), key, strings.NewReader(content)))
	return MustReturn(repository.Commit(t.Context(), "put "+key))
}

// SaveNewCommit commits two values under prefix, and checks that their push is saved.
func SaveNewCommit(t *testing.T, repository *bkv.Repository, prefix string) bkv.Hash {
	t.Helper()
	commit := CommitRandomValues(t, repository, prefix, 2, 2000)
	ExpectPush(t, repository, bkv.PushSaved, nil)
	return commit
}

// PushCommits makes pushCount pushes of one commit, each with keyCount new keys under prefix.
func PushCommits(t *testing.T, repository *bkv.Repository, prefix string, pushCount, keyCount int) (commits []bkv.Hash) {
	t.Helper()
	for index := range pushCount {
		commits = append(commits, CommitKeys(t, repository, prefix, index*keyCount, (index+1)*keyCount))
		MustReturn(repository.Push(t.Context(), bkv.PushOptions{}))
	}
	return commits
}

// PushLongHistory pushes commits to the current branch that a lazy clone defers, and returns them.
func PushLongHistory(t *testing.T, repository *bkv.Repository) (commits []bkv.Hash) {
	t.Helper()
	for index := range 60 {
		MustSucceed(repository.PutBytes(t.Context(), "counter", fmt.Append(nil, index)))
		commits = append(commits, MustReturn(repository.Commit(t.Context(), strings.Repeat("long message ", 200))))
		if index%20 == 19 {
			MustReturn(repository.Push(t.Context(), bkv.PushOptions{}))
		}
	}
	return commits
}

// PushTag commits a key under prefix, and pushes only the tag v1 of that commit.
func PushTag(t *testing.T, repository *bkv.Repository, prefix string, expectedErr error) bkv.Hash {
	t.Helper()
	commit := CommitKeys(t, repository, prefix, 0, 1)
	MustReturn(repository.CreateTag(t.Context(), "v1", "HEAD"))
	if _, err := repository.Push(t.Context(), bkv.PushOptions{Branches: []string{"v1"}}); !errors.Is(err, expectedErr) {
		t.Fatalf("push = %v, expected %v", err, expectedErr)
	}
	return commit
}

// PushUnsavedTag is PushTag, with a second server that answers reads and rejects each append for which IsSecondCopyOfATag is true.
func (r *Remote) PushUnsavedTag(t *testing.T, repository *bkv.Repository, prefix string) bkv.Hash {
	t.Helper()
	options := &GetOptions(repository).Remote
	original := *options
	defer func() { *options = original }()
	*options = r.WithAppendHook(1, func(path string, data []byte) error {
		if IsEntryAppend(path, data) {
			return transport.ErrNoSpace
		}
		return nil
	}).Options.Remote
	options.StartUpkeep = skipUpkeep // a full disk makes a step due, which would copy the tag once the hook has gone
	return PushTag(t, repository, prefix, bkv.ErrPartial)
}

// UnsavedValueSize makes a push of a few values exceed the sizes that a lazy clone downloads as a precaution.
const UnsavedValueSize = 100 << 10

// PushPartially commits large values under prefix, and pushes them while one server is down.
func PushPartially(t *testing.T, repository *bkv.Repository, prefix string) bkv.Hash {
	t.Helper()
	commit := CommitRandomValues(t, repository, prefix, 4, UnsavedValueSize)
	if _, err := repository.Push(t.Context(), bkv.PushOptions{Tags: true}); !errors.Is(err, bkv.ErrPartial) {
		t.Fatalf("push = %v, expected ErrPartial", err)
	}
	return commit
}

// SwitchTo makes branch current. It creates it, at start or else at the current commit, if necessary.
func SwitchTo(ctx context.Context, repository *bkv.Repository, branch string, start ...string) error {
	if _, err := repository.Switch(ctx, branch); !errors.Is(err, bkv.ErrNotFound) {
		return err
	}
	_, err := repository.SwitchToNewBranch(ctx, branch, append(start, "HEAD")[0])
	return err
}

// ReadAllValues returns the values at revision by key.
func ReadAllValues(t *testing.T, repository *bkv.Repository, revision string) map[string]string {
	snapshot := MustReturn(repository.OpenSnapshot(t.Context(), revision))
	values := map[string]string{}
	for _, entry := range CollectItems(snapshot.List(t.Context(), "")) {
		values[entry.Key] = string(MustReturn(snapshot.Get(t.Context(), entry.Key)))
	}
	return values
}

// ExportValues returns the keys with prefix at revision as JSON Lines.
func ExportValues(t *testing.T, repository *bkv.Repository, revision, prefix string) string {
	t.Helper()
	var output strings.Builder
	MustReturn(MustReturn(repository.OpenSnapshot(t.Context(), revision)).ExportJSONLines(t.Context(), &output, bkv.ExportOptions{Prefix: prefix}))
	return output.String()
}
