package sim

import (
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	mutationVariable = "BKV_SIMULATION_MUTATION"
	// maxMutationSeed bounds the search for a schedule that catches a mutation.
	maxMutationSeed = 1000
)

// mutation breaks one rule of the protocol in a copy of the client, which only this test builds.
type mutation struct {
	name string
	// expected matches the violation that the checks must report.
	expected string
	// The file, relative to the module, runs statement, if the mutation is selected, before the statement that begins with anchor.
	// The anchor "func NAME" stands for the first statement of that function.
	fileName, anchor, statement string
}

// mustBuildMutant builds the simulator with mutations, each behind mutationVariable.
func mustBuildMutant(t *testing.T, mutations []mutation) (executable string) {
	sources := overlay{}
	for _, m := range mutations {
		path := mustGetAbsolutePath(t, "../../"+m.fileName)
		statement := fmt.Sprintf("if mutation == %q { %s }", m.name, m.statement)
		var err error
		if function, isFunction := strings.CutPrefix(m.anchor, "func "); isFunction {
			err = sources.prependStatement(path, function, statement)
		} else {
			err = sources.replaceText(path, m.anchor, statement+"\n"+m.anchor)
		}
		if err != nil {
			t.Fatalf("mutation %q: %v", m.name, err)
		}
		packageClause := regexp.MustCompile(`(?m)^package \w+`).FindString(sources[path])
		sources[filepath.Join(filepath.Dir(path), "mutation.go")] =
			fmt.Sprintf("%s\nimport \"os\"\nvar mutation = os.Getenv(%q)\n", packageClause, mutationVariable)
	}
	executable = filepath.Join(t.TempDir(), "mutant.exe")
	mustBuildSimulator(t, executable, sources)
	return executable
}

// runMutations requires for each mutation a seed that fails with it, and passes without it. It searches a range, as any change
// of the requests shifts every later draw.
func runMutations(t *testing.T, mutationsByFirstSeed map[uint64][]mutation) {
	const batchSize = 10
	executable := mustBuildMutant(t, slices.Concat(slices.Collect(maps.Values(mutationsByFirstSeed))...))
	for firstSeed, mutations := range mutationsByFirstSeed {
		for _, m := range mutations {
			t.Run(m.name, func(t *testing.T) {
				t.Parallel()
				for seed := firstSeed; seed < firstSeed+maxMutationSeed; seed += batchSize {
					for _, result := range runWorker(executable, []string{mutationVariable + "=" + m.name}, seed, seed+batchSize) {
						if regexp.MustCompile(m.expected).MatchString(result.Violation) &&
							runWorker(executable, nil, result.Seed, result.Seed+1)[0].Violation == "" {
							t.Logf("seed %d: %s", result.Seed, result.Violation)
							return
						}
					}
				}
				t.Errorf("none of %d seeds from %d reported a violation that matches %q", maxMutationSeed, firstSeed, m.expected)
			})
		}
	}
}
