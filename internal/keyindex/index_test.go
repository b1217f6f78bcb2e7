package keyindex

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/ancestry"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/objectindex"
	"github.com/cuvela/bkv/internal/pipeline"
	"github.com/cuvela/bkv/internal/transport"
	"github.com/cuvela/bkv/internal/transport/local"
	. "github.com/cuvela/bkv/internal/transport/transporttest" //nolint:staticcheck // assertion helpers
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
)

type memorySource struct{ object.Memory }

func (*memorySource) NeedsDownload(object.Hash) bool                        { return false }
func (*memorySource) PrefetchHistory(context.Context, []object.Hash, int64) {}

func (*memorySource) FetchNodes(context.Context, []object.Hash) (map[object.Hash]objectindex.Location, error) {
	return nil, nil
}

// Commit number n of 40 writes the key n % 10, except that the tree of commit 15 is lost.
func TestUncoveredCommitsAreCandidatesAndAGapIsAnError(t *testing.T) {
	t.Parallel()
	ctx, source, directory := t.Context(), &memorySource{}, t.TempDir()
	root, heads := tree.EmptyRoot, []object.Hash(nil)
	for number := 1; number <= 40; number++ {
		ref, err := value.WriteBytes(source, fmt.Append(nil, number))
		MustSucceed(t, err)
		root, err = tree.Apply(ctx, source, root, pipeline.IterateSlice([]tree.Entry{{Key: fmt.Append(nil, number%10), Value: ref}}))
		MustSucceed(t, err)
		commit := object.Commit{Tree: root, Parents: heads, Generation: int64(number), Time: int64(number)}
		if number == 15 {
			commit.Tree = object.Hash{1}
		}
		head, err := source.Write(object.KindCommit, commit.Encode())
		MustSucceed(t, err)
		heads = []object.Hash{head}
	}
	builder, err := ancestry.NewBuilder(ctx, ancestry.Open(nil, nil, source))
	MustSucceed(t, err)
	MustSucceed(t, builder.Add(ctx, heads))
	_, file, manifest, err := builder.Finish(ctx)
	MustSucceed(t, err)
	openIndex := func() *Index {
		readFile := func(_ context.Context, _ string, offset, length int64) ([]byte, error) {
			return file[offset:][:length], nil
		}
		x, err := Open(ctx, Server{
			Transport: local.NewUnsynced(directory, transport.Options{}), Path: Directory,
			OpenAncestry: func(context.Context) (*ancestry.Index, error) { return ancestry.Open(manifest, readFile, source), nil },
		})
		MustSucceed(t, err)
		return x
	}
	addCommits := func(x *Index, limit int) bool {
		hasWorked, err := x.Update(ctx, source, limit, func(context.Context) error { return nil })
		MustSucceed(t, err)
		return hasWorked
	}
	// A negative number is the position of a candidate that is not listed.
	expectCandidates := func(name string, expected ...int) {
		candidates, _, err := openIndex().Find(ctx, heads, Key+"3")
		var actual []int
		for _, c := range candidates {
			actual = append(actual, map[bool]int{true: 1, false: -1}[c.IsListed]*int(c.Position))
		}
		if !slices.Equal(actual, expected) || (err == nil) != (expected != nil) {
			t.Errorf("%s: the candidates are %v, %v; expected %v", name, actual, err, expected)
		}
	}
	expectCandidates("no index")
	addCommits(openIndex(), 10)
	expectCandidates("a quarter of the commits")
	addCommits(openIndex(), 28)
	expectCandidates("a stale index", 3, 13, -15, -16, 23, 33, -39, -40)
	paths, _ := filepath.Glob(filepath.Join(directory, Directory, "0-*"))
	MustSucceed(t, os.Remove(paths[0]))
	expectCandidates("a missing run")
	x := openIndex()
	for MustSucceed(t, x.Verify(ctx)); addCommits(x, 3); {
	}
	expectCandidates("a repaired index", 3, 13, -15, -16, 23, 33)
}
