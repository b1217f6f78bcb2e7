package sim

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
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
	// The file runs statement, if the mutation is selected, before the line that contains anchor.
	fileName, anchor, statement string
}

func listMutations() []mutation {
	return []mutation{
		{"I2: truncate without a seal", "^I2: .* not durably sealed",
			"rollback.go", "var ids []lengthlog.ID", `
				state, err := s.Resolve(ctx, lengthlog.Selection{AllPacks: true})
				if err != nil { return err }
				return forEach(ctx, batch, func(ctx context.Context, pack abandonedPack) error {
					return s.truncatePack(ctx, pack, state.Packs[pack.id].Lengths, 1)
				})`},
		{"I2: truncate to the rollback copy", "^I2: .* whose committed length is",
			"rollback.go", "if stored.Server == s.view.format.Server", "if stored.Epoch != 0 { final = stored.Lengths }"},
		{"I3: trust an acknowledged append", "^I3: ",
			"packwriter.go", "hasMarker := func(", "return durable, nil"},
		{"I3: trust a size without an acknowledgement", "^I3: ",
			"packwriter.go", "cancelCheck()", "err = nil"},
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

// mustBuildMutant builds this package's tests with every mutation, each behind mutationVariable.
func mustBuildMutant(t *testing.T) (executable string) {
	directory, err := filepath.Abs("../remote")
	if err != nil {
		t.Fatal(err)
	}
	sources := map[string]string{"mutation.go": "package remote\nimport \"os\"\nvar mutation = os.Getenv(\"" + mutationVariable + "\")\n"}
	for _, m := range listMutations() {
		if sources[m.fileName] == "" {
			content, _ := os.ReadFile(filepath.Join(directory, m.fileName)) // a missing file has no anchor
			sources[m.fileName] = string(content)
		}
		source := sources[m.fileName]
		offset := strings.Index(source, m.anchor)
		if offset < 0 {
			t.Fatalf("mutation %q: %s no longer contains %q; update the anchor", m.name, m.fileName, m.anchor)
		}
		offset = strings.LastIndexByte(source[:offset], '\n') + 1
		sources[m.fileName] = source[:offset] + "if mutation == " + strconv.Quote(m.name) + " {" + m.statement + "}\n" + source[offset:]
	}
	output, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(output, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for name, source := range sources {
		replacements[filepath.Join(directory, name)] = writeFile(name, []byte(source))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // a map of strings is encodable
	executable = filepath.Join(output, "mutant.exe")
	if log, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", writeFile("overlay.json", overlay), "-o", executable).CombinedOutput(); err != nil {
		t.Fatalf("build the mutant: %v\n%s", err, log)
	}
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
