package bkv

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvela/bkv/internal/vfs"
)

// cellModel computes the changes of a cell from their definition, with a set of ancestors for each commit.
type cellModel struct {
	order     []Commit // parents first
	ancestors map[Hash]map[Hash]bool
	cells     map[Hash]map[string]string
}

// parseCells returns the cells of a table with the columns id, a and b, by "ROW COLUMN".
func parseCells(data []byte) map[string]string {
	cells := map[string]string{}
	for _, line := range strings.Fields(string(data))[1:] {
		fields := strings.Split(line, ",")
		cells[fields[0]+" id"], cells[fields[0]+" a"], cells[fields[0]+" b"] = fields[0], fields[1], fields[2]
	}
	return cells
}

func newCellModel(t *testing.T, repository *Repository) *cellModel {
	m := &cellModel{ancestors: map[Hash]map[Hash]bool{}, cells: map[Hash]map[string]string{}}
	for commit, err := range repository.Log(t.Context(), "HEAD") {
		mustSucceed(err)
		m.order = slices.Insert(m.order, 0, commit)
	}
	for _, commit := range m.order {
		m.ancestors[commit.Hash] = map[Hash]bool{}
		for _, parent := range commit.Parents {
			maps.Copy(m.ancestors[commit.Hash], m.ancestors[parent])
			m.ancestors[commit.Hash][parent] = true
		}
		if data, err := repository.Get(t.Context(), commit.Hash.String(), "t.csv"); err == nil {
			m.cells[commit.Hash] = parseCells(data)
		}
	}
	return m
}

// listLatest returns those of changes that are ancestors of commit, and of no other such change.
func (m *cellModel) listLatest(changes []Hash, commit Hash) []Hash {
	return slices.DeleteFunc(slices.Clone(changes), func(change Hash) bool {
		return !m.ancestors[commit][change] || slices.ContainsFunc(changes, func(other Hash) bool { return m.ancestors[commit][other] && m.ancestors[other][change] })
	})
}

// listChanges returns the commits whose cell differs from that of a latest change among their ancestors, newest first.
func (m *cellModel) listChanges(cell string) (changes []Hash) {
	for _, commit := range m.order {
		latest, text := m.listLatest(changes, commit.Hash), m.cells[commit.Hash][cell]
		if len(latest) == 0 && text != "" || slices.ContainsFunc(latest, func(change Hash) bool { return m.cells[change][cell] != text }) {
			changes = slices.Insert(changes, 0, commit.Hash)
		}
	}
	return changes
}

// findSource returns the newest commit that has written the value which cell has in commit, and from which commit has kept it.
func (m *cellModel) findSource(changes []Hash, cell string, commit Hash) Hash {
	var sources []Hash
	for _, change := range m.listLatest(changes, commit) {
		if m.cells[change][cell] == m.cells[commit][cell] {
			sources = append(sources, m.findSource(changes, cell, change))
		}
	}
	if index := slices.IndexFunc(changes, func(change Hash) bool { return slices.Contains(sources, change) }); index >= 0 {
		return changes[index]
	}
	return commit
}

// editTable commits a random edit of t.csv, and returns the name of the cell that it gave text, if any.
func editTable(t *testing.T, repository *Repository, random *rand.Rand, text string) (commit Hash, cell string) {
	lines := strings.Fields(string(mustReturn(repository.Get(t.Context(), Staged, "t.csv"))))
	index := 1 + random.IntN(len(lines)-1)
	switch fields, choice := strings.Split(lines[index], ","), random.IntN(10); {
	case choice == 0 && len(lines) > 3:
		lines = slices.Delete(lines, index, index+1)
	case choice == 1:
		lines = slices.Insert(lines, index, fmt.Sprintf("n%d,0,0", random.Int64()))
	case choice > 2:
		fields[1+choice%2], cell = text, fields[0]+" "+[]string{"a", "b"}[choice%2]
		lines[index] = strings.Join(fields, ",")
	}
	mustSucceed(repository.PutBytes(t.Context(), "other", fmt.Append(nil, random.Int64())))
	return commitKey(t, repository, "t.csv", strings.Join(lines, []string{"\n", "\r\n"}[random.IntN(2)])+"\n"), cell
}

func TestBlameAndCellLogAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	decidingMergeCount := 0
	for seed := range uint64(30) {
		ctx, random, hasUniqueValues := t.Context(), rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		repository := mustReturn(Init(t.TempDir(), Options{fileSystem: vfs.NewMemory()}))
		defer repository.Close()
		commitKey(t, repository, RulesKey, "[[rule]]\npattern='t.csv'\nmerge='csv'\nkey='id'\n")
		commitKey(t, repository, "t.csv", "id,a,b\nx,0,0\ny,0,0\nz,0,0\n")
		branches, writers := []string{"b0", "b1", "b2", "b3"}, map[string]Hash{}
		for _, branch := range branches {
			mustReturn(repository.CreateBranch(ctx, branch, "HEAD"))
		}
		for step := range 60 {
			random.Shuffle(len(branches), func(i, j int) { branches[i], branches[j] = branches[j], branches[i] })
			mustReturn(repository.Switch(ctx, branches[0]))
			if text := fmt.Sprint(random.IntN(3)); step < 55 && random.IntN(5) < 3 {
				if hasUniqueValues {
					text = fmt.Sprint(100 + step)
				}
				commit, cell := editTable(t, repository, random, text)
				writers[cell+" "+text] = commit
				continue
			}
			others, options := branches[1:2+random.IntN(3)], MergeOptions{DiscardCleanEdits: true}
			for _, resolution := range []Resolution{{Key: "t.csv", Prefer: []string{TakeOurs, others[0]}[step%2]}, {Key: "t.csv", Take: TakeOurs}} {
				options.Resolutions = []Resolution{{Key: "other", Take: TakeOurs}, resolution}
				if _, err := repository.Merge(ctx, others, options); err == nil {
					break
				} else if !errors.Is(err, ErrConflict) && !errors.Is(err, ErrInvalid) { // a preference cannot resolve every row
					t.Fatal(err)
				}
			}
		}
		model := newCellModel(t, repository)
		head := model.order[len(model.order)-1].Hash
		attributions := mustReturn(mustReturn(repository.OpenSnapshot(ctx, "HEAD")).Blame(ctx, CellQuery{Key: "t.csv"}))
		if len(attributions) != len(model.cells[head]) {
			t.Fatalf("seed %d: blame has %d cells, expected %d", seed, len(attributions), len(model.cells[head]))
		}
		for _, next := range attributions {
			cell := next.Row[0] + " " + next.Column
			changes := model.listChanges(cell)
			expected := model.findSource(changes, cell, head)
			// Blame keeps no record of deleted cells, so a row that a merge has restored may keep an earlier change to its value.
			wasDeleted := slices.ContainsFunc(changes, func(change Hash) bool { return model.cells[change][cell] == "" })
			if wasDeleted && slices.Contains(changes, next.Commit) && model.cells[next.Commit][cell] == *next.Value {
				expected = next.Commit
			}
			if *next.Value != model.cells[head][cell] || next.Commit != expected {
				t.Errorf("seed %d: cell %q has %q from %s, expected %q from %s", seed, cell, *next.Value, next.Commit, model.cells[head][cell], expected)
			}
			if writer := writers[cell+" "+*next.Value]; hasUniqueValues && !writer.IsZero() && next.Commit != writer && next.Author != "" {
				t.Errorf("seed %d: cell %q is from %s, expected its only writer %s", seed, cell, next.Commit, writer)
			}
		}
		for _, cell := range []string{"x a", "x b", "y a", "y b", "z a", "z b"} {
			var actual []Hash
			query := CellQuery{Key: "t.csv", CellLocation: CellLocation{Row: []string{cell[:1]}, Column: cell[2:]}}
			for index, change := range mustReturn(repository.LogCell(ctx, query, LogFilter{}, "HEAD")) {
				value := *cmp.Or(change.Value, new(""))
				if actual = append(actual, change.Commit); value != model.cells[change.Commit][cell] || index == 0 && value != model.cells[head][cell] {
					t.Errorf("seed %d: change %d of cell %q has the wrong value %q", seed, index, cell, value)
				} else if change.Author == "" {
					decidingMergeCount++
				}
			}
			if expected := model.listChanges(cell); !slices.Equal(actual, expected) {
				t.Errorf("seed %d: the changes of cell %q are %.8s, expected %.8s", seed, cell, actual, expected)
			}
		}
	}
	if decidingMergeCount == 0 {
		t.Error("no merge has decided a cell")
	}
}
