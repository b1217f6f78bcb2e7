package bkv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/tree"
	"github.com/cuvela/bkv/internal/value"
	"github.com/cuvela/bkv/internal/vfs"
)

// BenchmarkReportRenamedRows reports the conflict of one edit with new keys for all rows of a large table.
func BenchmarkReportRenamedRows(b *testing.B) {
	repository := mustReturn(Init("/repository", Options{Author: "tester", fileSystem: vfs.NewMemory()}))
	defer repository.Close()
	commitValue := func(key, text string) {
		mustSucceed(repository.Put(b.Context(), key, strings.NewReader(text)))
		mustReturn(repository.Commit(b.Context(), "edit"))
	}
	table := []byte("id,a,b\n")
	for row := range 200_000 {
		table = fmt.Appendf(table, "r%d,%[1]d,0\n", row)
	}
	commitValue(RulesKey, "[[rule]]\npattern = '*.csv'\nmerge = 'csv'\nkey = 'id'\n")
	commitValue("t.csv", string(table))
	mustReturn(repository.SwitchToNewBranch(b.Context(), "lab", "main"))
	commitValue("t.csv", strings.ReplaceAll(string(table), "r", "s"))
	mustReturn(repository.Switch(b.Context(), "main"))
	commitValue("t.csv", strings.Replace(string(table), "r14,14,0", "r14,14,1", 1))
	for b.Loop() {
		if _, err := repository.Merge(b.Context(), []string{"lab"}, MergeOptions{}); !errors.Is(err, ErrConflict) {
			b.Fatalf("Merge returned %v; expected ErrConflict", err)
		}
	}
}

const dailyLabCount = 36

// dailyCommit is a commit in which the key of each lab holds the number of a day, modulo a number of values.
type dailyCommit struct {
	hash       Hash
	generation int64
	days       [dailyLabCount]int
}

// writeDailyCommit writes a commit with the latest days of parents, which is the result of their merge.
func writeDailyCommit(b *testing.B, repository *Repository, valueCount int, parents ...dailyCommit) (next dailyCommit) {
	commit := object.Commit{Generation: 1}
	for _, parent := range parents {
		for lab, day := range parent.days {
			next.days[lab] = max(next.days[lab], day)
		}
		commit.Parents, commit.Generation = append(commit.Parents, parent.hash), max(commit.Generation, parent.generation+1)
	}
	slices.SortFunc(commit.Parents, Hash.Compare)
	if commit.Parents = slices.Compact(commit.Parents); len(commit.Parents) > 1 {
		commit.MergeRecord = []byte{1, 0, 0, 0, 0} // version 1, without rules or resolutions
	}
	commit.Tree = mustReturn(tree.Apply(b.Context(), repository.objects, tree.EmptyRoot, func(yield func(tree.Entry, error) bool) {
		for lab, day := range next.days {
			ref, err := value.WriteBytes(repository.objects, fmt.Append(nil, day%valueCount))
			if !yield(tree.Entry{Key: fmt.Appendf(nil, "%02d", lab), Value: ref}, err) {
				return
			}
		}
	}))
	next.hash, next.generation = mustReturn(repository.objects.Write(object.KindCommit, commit.Encode())), commit.Generation
	return next
}

// BenchmarkDailyMerges times an analyst's merge on day 365, in a new clone. Each day each of 36 labs merges its
// analyst's branch and updates its own key, and each of 10 analysts merges 18 labs.
func BenchmarkDailyMerges(b *testing.B) {
	for _, valueCount := range []int{366, 2} {
		b.Run(fmt.Sprint("values=", valueCount), func(b *testing.B) { runDailyMerges(b, valueCount) })
	}
}

func runDailyMerges(b *testing.B, valueCount int) {
	const analystCount, dayCount = 10, 365
	ctx, source, urls := b.Context(), mustInit(b), []string{b.TempDir()}
	mustSucceed(InitRemote(ctx, urls, RemoteOptions{}))
	mustSucceed(source.AddRemote(ctx, DefaultRemote, urls...))
	root, random := writeDailyCommit(b, source, valueCount), rand.New(rand.NewPCG(1, 2))
	labs, analysts := slices.Repeat([]dailyCommit{root}, dailyLabCount), slices.Repeat([]dailyCommit{root}, analystCount)
	var parents []dailyCommit
	for day := 1; day <= dayCount; day++ {
		for lab := range labs {
			labs[lab] = writeDailyCommit(b, source, valueCount, labs[lab], analysts[lab%analystCount])
			labs[lab].days[lab] = day
			labs[lab] = writeDailyCommit(b, source, valueCount, labs[lab])
		}
		for analyst := range analysts {
			parents = []dailyCommit{analysts[analyst]}
			for _, lab := range random.Perm(dailyLabCount)[:18] {
				parents = append(parents, labs[lab])
			}
			analysts[analyst] = writeDailyCommit(b, source, valueCount, parents...)
		}
	}
	for index, parent := range parents {
		mustReturn(source.CreateBranch(ctx, fmt.Sprint("head/", index), parent.hash.String()))
	}
	mustReturn(source.Push(ctx, PushOptions{Branches: []string{"head/*"}}))
	expectedTree := mustReturn(source.core.ReadTree(ctx, analysts[analystCount-1].hash))
	for _, isLazy := range []bool{false, true} {
		b.Run(fmt.Sprint("lazy=", isLazy), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				clone, _, err := Clone(ctx, urls, b.TempDir(), CloneOptions{Lazy: isLazy})
				mustSucceed(err)
				b.StartTimer()
				result := mustReturn(clone.Merge(ctx, []string{"origin/head/*"}, MergeOptions{}))
				if actual := mustReturn(clone.core.ReadTree(ctx, result.Commit)); actual != expectedTree {
					b.Fatalf("the merged tree is %s, expected %s", actual, expectedTree)
				}
				mustSucceed(clone.Close())
			}
		})
	}
}
