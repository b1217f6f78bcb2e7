package sim

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"
)

const (
	mutationVariable = "BKV_SIMULATION_MUTATION"
	// maxMutationSeed bounds the search for a schedule that catches a mutation.
	maxMutationSeed = 1000
)

// mutation breaks one rule of the protocol in a copy of package remote, which only this test builds.
type mutation struct {
	name string
	// expected matches the violation that the checks must report.
	expected string
	// The file runs statement, if the mutation is selected, before the statement that begins with anchor.
	fileName, anchor, statement string
}

func listMutations() []mutation {
	return []mutation{
		{"I2: truncate without a seal", "^I2: .* not durably sealed",
			"rollback.go", "return state.Packs[id].IsSealed(", "return true"},
		{"I2: truncate to the rollback copy", "^I2: .* whose committed length is",
			"rollback.go", "if stored.epoch == epoch &&", "pack.final = stored.Lengths"},
		{"I3: trust an acknowledged append", "^I3: ",
			"packwriter.go", "hasMarker := func(", "return durable, nil"},
		{"I3: trust a size without an acknowledgement", "^I3: ",
			"packwriter.go", "isInterrupted := reliable.", "err = nil"},
		{"I4: report an unsynced head as saved", "^promise 1: ",
			"view.go", "return ref.End <= s.view.getDurableSummary().Position.Offset", "return true"},
		{"I4: take every record read as durable", "^I[24]: ",
			"view.go", "s.Memory.Durable = lengthlog.SelectLater(", "s.view.durableCount = len(records)"},
		{"I5: leave objects out without a confirmation", "^I5: ",
			"plan.go", "isConfirmed := make(", "return true, nil"},
		{"promise 3: push a diverged head", "^promise 3: ",
			"history.go", "return headsDiverge, nil", "return commitIsNewer, nil"},
	}
}

// mustBuildMutant builds the simulator with every mutation, each behind mutationVariable.
func mustBuildMutant(t *testing.T) (executable string) {
	directory := mustGetAbsolutePath(t, "../remote")
	sources := overlay{filepath.Join(directory, "mutation.go"): fmt.Sprintf("package remote\nimport \"os\"\nvar mutation = os.Getenv(%q)\n", mutationVariable)}
	for _, m := range listMutations() {
		replacement := fmt.Sprintf("if mutation == %q { %s }\n%s", m.name, m.statement, m.anchor)
		if err := sources.replaceText(filepath.Join(directory, m.fileName), m.anchor, replacement); err != nil {
			t.Fatalf("mutation %q: %v", m.name, err)
		}
	}
	executable = filepath.Join(t.TempDir(), "mutant.exe")
	mustBuildSimulator(t, executable, sources)
	return executable
}

func TestChecksCatchEachMutation(t *testing.T) {
	const batchSize = 10
	executable := mustBuildMutant(t)
	for _, m := range listMutations() {
		t.Run(m.name, func(t *testing.T) {
			for seed := uint64(0); seed < maxMutationSeed; seed += batchSize {
				for _, result := range runWorker(executable, []string{mutationVariable + "=" + m.name}, seed, seed+batchSize) {
					if regexp.MustCompile(m.expected).MatchString(result.Violation) {
						t.Logf("seed %d: %s", result.Seed, result.Violation)
						return
					}
				}
			}
			t.Errorf("no seed below %d reported a violation that matches %q", maxMutationSeed, m.expected)
		})
	}
}
