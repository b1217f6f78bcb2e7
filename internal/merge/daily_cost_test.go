package merge

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/cuvela/bkv/internal/knownissue"
	"github.com/cuvela/bkv/internal/object"
)

// dailyEdits has the numbers of labs that also set "date" each day, and that never pull.
type dailyEdits struct {
	dateWriterCount, isolatedCount int
	// changesRules gives the analysts newer rules than the labs, and makes the counts include tree nodes.
	changesRules bool
	// appendsRecords makes the key a log, to which each lab appends.
	appendsRecords bool
	// editCache, unless it is nil, precedes each measured merge.
	editCache func(memoryFiles)
}

func replaceNumber(text, name string, number int) string {
	return regexp.MustCompile(`(`+name+`\D+)\d+`).ReplaceAllString(text, fmt.Sprint("${1}", number))
}

// countReads returns the number of values that an analyst's merge reads on each day. Each day, every lab pulls one of three
// analysts and sets its own field. Each analyst then merges most labs. The measured analyst's clone has the cache of its own merges.
func (d dailyEdits) countReads(t *testing.T, dayCount int) (blobCounts []int) {
	const labCount, key = 6, "shared"
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	root := f.addCommit(contents{RulesKey: "rule = [{pattern = 'shared', merge = 'json'}]", key: `{"L0":0,"L1":0,"L2":0,"L3":0,"L4":0,"L5":0,"date":0}`})
	if d.appendsRecords {
		root = f.addCommit(contents{RulesKey: "rule = [{pattern = 'shared', merge = 'set'}]", key: "start\n"}, root)
	}
	labs, analysts := slices.Repeat([]object.Hash{root}, labCount), slices.Repeat([]object.Hash{root}, 3)
	if d.changesRules {
		analysts = slices.Repeat([]object.Hash{f.addCommit(contents{RulesKey: f.contents[root][RulesKey] + "\n"}, root)}, len(analysts))
	}
	for day := 1; day <= dayCount; day++ {
		for lab := range labs {
			head := labs[lab]
			if lab >= d.isolatedCount {
				head = f.mustMerge(Options{}, head, analysts[random.IntN(len(analysts))])
			}
			text := replaceNumber(f.contents[head][key], fmt.Sprint("L", lab), day*labCount+lab)
			if lab < d.dateWriterCount {
				text = replaceNumber(text, "date", day)
			}
			if d.appendsRecords {
				text += fmt.Sprintln("day", day, "lab", lab)
			}
			labs[lab] = f.addCommit(contents{key: text}, head)
		}
		previous := slices.Clone(analysts)
		for analyst := range analysts {
			heads := slices.Clone(previous)
			for _, lab := range random.Perm(labCount)[:labCount*2/3] {
				heads = append(heads, labs[lab])
			}
			if analyst == 0 {
				if d.editCache != nil {
					d.editCache(f.files)
				}
				result, store := f.runRecordedMerge(Options{DryRun: true, Files: f.files}, analysts[analyst], heads)
				if d.changesRules {
					store.blobCount += store.nodeCount
				}
				if blobCounts = append(blobCounts, store.blobCount); result.Commit != f.mustMerge(Options{}, analysts[analyst], heads...) {
					t.Errorf("day %d: the cache changes the merge", day)
				}
			}
			analysts[analyst] = f.mustMerge(Options{}, analysts[analyst], heads...)
		}
	}
	return blobCounts
}

// checkReadGrowth returns an error if the merge of day 10 reads over twice as many values as that of day 4.
func (d dailyEdits) checkReadGrowth(t *testing.T) error {
	counts := d.countReads(t, 10)
	if counts[9] > 2*counts[3] {
		return fmt.Errorf("the number of read values grows with the history: %v", counts)
	}
	return nil
}

func TestEqualDailyWritesDoNotMakeAMergeReadTheWholeHistory(t *testing.T) {
	t.Parallel()
	if err := (dailyEdits{dateWriterCount: 1}).checkReadGrowth(t); err != nil {
		t.Errorf("with one writer of the date, %v", err)
	}
	if err := (dailyEdits{dateWriterCount: 6}).checkReadGrowth(t); err != nil {
		t.Errorf("with 6 writers of the date, %v", err)
	}
}

// A merge replays the commits that such a lab lacks until a fold is cheaper, which takes up to about 20 days here.
func TestLabThatNeverPullsDoesNotMakeAMergeReadTheWholeHistory(t *testing.T) {
	t.Parallel()
	for _, edits := range []dailyEdits{{isolatedCount: 2}, {isolatedCount: 6, changesRules: true}} {
		if counts := edits.countReads(t, 32); slices.Max(counts[24:]) > 2*counts[3] {
			t.Errorf("with %d isolated labs, the number of read objects grows with the history: %v", edits.isolatedCount, counts)
		}
	}
}

// The replay and the fold of a log order its records differently, so only the whole replay decides between them.
func TestKnownIssueLogOfLabsThatNeverPullMakesAMergeReadTheWholeHistory(t *testing.T) {
	t.Parallel()
	var failure error
	if counts := (dailyEdits{isolatedCount: 6, appendsRecords: true}).countReads(t, 24); slices.Max(counts[18:]) > 2*counts[3] {
		failure = fmt.Errorf("the number of read values grows with the history: %v", counts)
	}
	knownissue.ExpectFailure(t, "N39", "grows with the history", failure)
}

// Until a fold is cheaper, the merge replays every commit that such a lab lacks.
func TestKnownIssueLabThatNeverPullsMakesEarlyMergesReadTheWholeHistory(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "N39", "grows with the history", dailyEdits{isolatedCount: 2}.checkReadGrowth(t))
}

func TestKnownIssueFirstMergeOfACloneReadsTheWholeHistoryOfEqualWrites(t *testing.T) {
	t.Parallel()
	edits := dailyEdits{dateWriterCount: 6, editCache: func(files memoryFiles) { clear(files) }}
	knownissue.ExpectFailure(t, "ME9", "grows with the history", edits.checkReadGrowth(t))
}
