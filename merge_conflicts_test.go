package bkv

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

const labTableRowCount = 8

// labTable maps a row of the key "t.csv" to the name of the side that last edited it.
type labTable map[int]string

func (table labTable) encode() string {
	text := "id,editor\n"
	for row := range labTableRowCount {
		text += fmt.Sprintf("%d,%s\n", row, table[row])
	}
	return text
}

// labScenario is a repository in which main and the branches lab/N have edited one table.
type labScenario struct {
	repository *Repository
	labs       []string
	// editors lists, for each row, the sides whose edits of it no descendant has overwritten.
	editors map[int][]string
	// editingSides lists the sides that edited the table, and did not delete it.
	editingSides []string
	// hasOurEdit holds main, and the labs that started after its edit.
	hasOurEdit map[string]bool
}

// generateLabScenario starts some labs before main's edit, and some after it. A few delete the table.
func generateLabScenario(t *testing.T, random *rand.Rand) labScenario {
	repository := initRepositoryAt(t, new(int64(1))) // the hashes decide the order of the heads
	commitKey(t, repository, RulesKey, "[[rule]]\npattern = '*.csv'\nmerge = 'csv'\nkey = 'id'\n")
	commitKey(t, repository, "t.csv", labTable{}.encode())
	mainRow := random.IntN(labTableRowCount)
	commitKey(t, repository, "t.csv", labTable{mainRow: TakeOurs}.encode())
	scenario := labScenario{repository, nil, map[int][]string{mainRow: {TakeOurs}}, []string{TakeOurs}, map[string]bool{TakeOurs: true}}
	for index := range 2 + random.IntN(6) {
		lab, start, table := fmt.Sprint("lab/", index), "main~1", labTable{}
		if random.IntN(2) == 0 {
			start, table[mainRow], scenario.hasOurEdit[lab] = "main", TakeOurs, true
		}
		scenario.labs = append(scenario.labs, lab)
		mustReturn(repository.SwitchToNewBranch(t.Context(), lab, start))
		if random.IntN(8) == 0 {
			mustSucceed(repository.Delete(t.Context(), "t.csv"))
			commitKey(t, repository, lab, "deleted the table")
			continue
		}
		rows := slices.DeleteFunc(random.Perm(labTableRowCount), func(row int) bool { return table[row] != "" })
		for _, row := range rows[:1+random.IntN(2)] {
			table[row] = lab
			scenario.editors[row] = append(scenario.editors[row], lab)
		}
		scenario.editingSides = append(scenario.editingSides, lab)
		commitKey(t, repository, "t.csv", table.encode())
	}
	mustReturn(repository.Switch(t.Context(), "main"))
	return scenario
}

// forEachConflictedScenario calls check for the seeded scenarios whose merge has a conflict.
func forEachConflictedScenario(t *testing.T, check func(*testing.T, *rand.Rand, labScenario, MergeResult)) {
	conflictedCount := 0
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			scenario := generateLabScenario(t, random)
			result, err := scenario.repository.Merge(t.Context(), scenario.labs, MergeOptions{})
			if !errors.Is(err, ErrConflict) {
				mustSucceed(err)
				return
			}
			conflictedCount++
			check(t, random, scenario, result)
		})
	}
	if conflictedCount == 0 {
		t.Error("no scenario has a conflict")
	}
}

func TestAdvisedExclusionsAreSufficientAndNecessary(t *testing.T) {
	forEachConflictedScenario(t, func(t *testing.T, _ *rand.Rand, scenario labScenario, result MergeResult) {
		mergeWithout := func(names []string) error {
			_, err := scenario.repository.Merge(t.Context(), scenario.labs, MergeOptions{Exclude: names, DryRun: true})
			return err
		}
		advised := result.ConflictingBranches
		if err := mergeWithout(advised); err != nil {
			t.Errorf("merge without %q: %v", advised, err)
		}
		for index, name := range advised {
			if mergeWithout(slices.Concat(advised[:index], advised[index+1:])) == nil {
				t.Errorf("%s need not be among %q", name, advised)
			}
		}
	})
}

func TestReportedCellsNameTheirEditors(t *testing.T) {
	forEachConflictedScenario(t, func(t *testing.T, _ *rand.Rand, scenario labScenario, result MergeResult) {
		expected, actual := map[string][]string{}, map[string][]string{}
		hasDeletion := len(scenario.editingSides) <= len(scenario.labs)
		for row, editors := range scenario.editors {
			if len(editors) > 1 && !hasDeletion {
				expected[fmt.Sprint(row)] = editors
			}
		}
		for _, cell := range result.Conflicts[0].Cells {
			for _, side := range cell.Sides {
				actual[cell.Row[0]] = append(actual[cell.Row[0]], side.Name)
			}
		}
		if !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("sides by row = %v, expected %v", actual, expected)
		}
	})
}

func TestPreferredSidesAndCellsKeepEveryCleanEdit(t *testing.T) {
	forEachConflictedScenario(t, func(t *testing.T, random *rand.Rand, scenario labScenario, result MergeResult) {
		sides := scenario.editingSides
		random.Shuffle(len(sides), func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
		resolution := Resolution{Key: "t.csv", Prefer: sides[0], ThenPrefer: sides[1:]}
		resolution.ConflictID = result.Conflicts[0].ID
		expected := labTable{}
		var undecided []CellResolution
		for _, row := range slices.Sorted(maps.Keys(scenario.editors)) {
			editors := scenario.editors[row]
			isEditor := func(side string) bool { return slices.Contains(editors, side) }
			expected[row] = sides[slices.IndexFunc(sides, isEditor)]
			location := CellLocation{Row: []string{fmt.Sprint(row)}, Column: "editor"}
			hasOurEdit := func(side string) bool { return scenario.hasOurEdit[side] }
			if len(editors) > 1 && random.IntN(3) == 0 {
				expected[row] = editors[random.IntN(len(editors))]
				resolution.Cells = append(resolution.Cells, CellResolution{CellLocation: location, Take: expected[row]})
			} else if isEditor(TakeOurs) && expected[row] != TakeOurs && slices.IndexFunc(sides, hasOurEdit) < slices.Index(sides, expected[row]) {
				// On another current branch, the lab that has main's edit would win.
				undecided = append(undecided, CellResolution{CellLocation: location, Take: expected[row]})
			}
		}
		if len(undecided) > 0 {
			options := MergeOptions{Resolutions: []Resolution{resolution}}
			if _, err := scenario.repository.Merge(t.Context(), scenario.labs, options); !errors.Is(err, ErrConflict) {
				t.Fatalf("merge that prefers %q, with the editors %v: %v, expected a conflict", sides, scenario.editors, err)
			}
			resolution.Cells = append(resolution.Cells, undecided...)
		}
		options := MergeOptions{Resolutions: []Resolution{resolution}}
		if _, err := scenario.repository.Merge(t.Context(), scenario.labs, options); err != nil {
			t.Fatalf("merge that prefers %q, with the editors %v: %v", sides, scenario.editors, err)
		}
		if actual := readAllValues(t, scenario.repository, "main")["t.csv"]; actual != expected.encode() {
			t.Errorf("table = %q, expected %q", actual, expected.encode())
		}
	})
}

func TestTakeIsRefusedExactlyIfItDiscardsCleanSide(t *testing.T) {
	forEachConflictedScenario(t, func(t *testing.T, random *rand.Rand, scenario labScenario, _ MergeResult) {
		taken := scenario.editingSides[random.IntN(len(scenario.editingSides))]
		takenTable := readAllValues(t, scenario.repository, strings.Replace(taken, TakeOurs, "main", 1))["t.csv"]
		isInConflict := map[string]bool{}
		for _, editors := range scenario.editors {
			for _, editor := range editors {
				isInConflict[editor] = isInConflict[editor] || len(editors) > 1
			}
		}
		var expected error
		for _, side := range scenario.editingSides {
			if !isInConflict[side] && !strings.Contains(takenTable, side) {
				expected = ErrInvalid
			}
		}
		if len(scenario.labs) == 2 && len(scenario.editingSides) == 2 {
			return // one lab edits and one deletes, so the edit is in conflict
		}
		options := MergeOptions{Resolutions: []Resolution{{Key: "t.csv", Take: taken}}}
		if _, err := scenario.repository.Merge(t.Context(), scenario.labs, options); !errors.Is(err, expected) {
			t.Errorf("taking %s with the editors %v: %v, expected %v", taken, scenario.editors, err, expected)
		}
	})
}
