package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Go orders simultaneous timers, ready select cases and the cancellation of child contexts at random,
// and preempts goroutines by real time. The simulator is this package's test binary, built with an
// overlay of the standard library in which those orders follow from the run's seed, and preemption does
// not happen. Map order stays random, so TestReplay finds any request that depends on it.

var outputFlag = flag.String("output", "", "the path to which TestBuildSimulator writes the simulator")

// seedRuntime is set only in the simulator.
var seedRuntime func(seed uint64)

// advanceClock adds nanoseconds to the simulated time and returns true, unless a timer would fire by then. Only the
// simulator can do that.
var advanceClock = func(nanoseconds int64) bool { return false }

const (
	seededRuntimeSource = `
var simulationSeed uint64
var timerCount uint32

func SeedSimulation(seed uint64) { simulationSeed, timerCount = seed, 0 }

// Simultaneous timers fire in the order in which they were set, or in reverse.
func getTimerRank() uint32 {
	timerCount++
	return timerCount ^ -uint32(simulationSeed&1)
}

// The order of select cases depends on the seed and the time, but not on how many selects have run.
func drawSelectIndex(count uint32) uint32 {
	bubble := getg().bubble
	if bubble == nil {
		return cheaprandn(count)
	}
	return uint32((simulationSeed+uint64(bubble.now))*0x9e3779b97f4a7c15>>32) % count
}
`
	cancelOrderSource = `for len(c.children) > 0 {
		var child canceler
		for other, number := range c.children {
			if child == nil || number < c.children[child] {
				child = other
			}
		}
		delete(c.children, child)`
	seedHookSource = "package sim\nimport \"runtime\"\nfunc init() { seedRuntime, advanceClock = runtime.SeedSimulation, runtime.AdvanceClock }\n"
)

// overlay maps absolute paths to the contents that a build sees instead of the files'.
type overlay map[string]string

// loadFile adds the file at path to o, unless o has it.
func (o overlay) loadFile(path string) error {
	if o[path] != "" {
		return nil
	}
	content, err := os.ReadFile(path)
	o[path] = string(content)
	return err
}

// prependStatement makes statement the first of the named function or method in the file at path.
func (o overlay) prependStatement(path, function, statement string) error {
	if err := o.loadFile(path); err != nil {
		return err
	}
	signature := regexp.MustCompile(`(?ms)^func (\([^)]*\) )?` + function + `\(.*?\{`).FindString(o[path])
	if signature == "" {
		return fmt.Errorf("%s has no function %s; update its name", path, function)
	}
	return o.replaceText(path, signature, signature+statement+";")
}

// replaceText replaces the first occurrence of anchor in the file at path.
func (o overlay) replaceText(path, anchor, replacement string) error {
	if err := o.loadFile(path); err != nil {
		return err
	}
	if !strings.Contains(o[path], anchor) {
		return fmt.Errorf("%s does not contain %q; update the anchor", path, anchor)
	}
	o[path] = strings.Replace(o[path], anchor, replacement, 1)
	return nil
}

// replacePattern replaces every match of the regular expression pattern in the file at path.
func (o overlay) replacePattern(path, pattern, replacement string) error {
	if err := o.loadFile(path); err != nil {
		return err
	}
	expression := regexp.MustCompile(pattern)
	if !expression.MatchString(o[path]) {
		return fmt.Errorf("%s has no match of %q; update the pattern", path, pattern)
	}
	o[path] = expression.ReplaceAllString(o[path], replacement)
	return nil
}

func mustGetAbsolutePath(t *testing.T, path string) string {
	absolute, err := filepath.Abs(path)
	if err != nil {
		t.Fatal(err)
	}
	return absolute
}

func mustRunGo(t *testing.T, arguments ...string) string {
	output, err := exec.Command("go", arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("go %v: %v\n%s", arguments, err, output)
	}
	return strings.TrimSpace(string(output))
}

// mustBuildSimulator writes the simulator to executable. sources are further changes for the build.
func mustBuildSimulator(t *testing.T, executable string, sources overlay) {
	root := mustRunGo(t, "env", "GOROOT")
	if strings.HasPrefix(root, mustRunGo(t, "env", "GOMODCACHE")) {
		report := t.Skipf
		if os.Getenv("BKV_TEST_REQUIRE_SIMULATION") == "1" {
			report = t.Fatalf
		}
		report("the go command accepts no overlay for the downloaded toolchain %s; install that version of Go", root)
	}
	sources[mustGetAbsolutePath(t, "seed_hook_test.go")] = seedHookSource
	for _, edit := range []struct{ fileName, anchor, replacement string }{
		// Over 256 runnable goroutines overflow into the global queue, whose periodic poll depends on all earlier scheduling.
		{"runtime/proc.go", "pp.schedtick%61 == 0", "false"},
		{"context/context.go", "children map[canceler]struct{}", "childCount int; children map[canceler]int"},
		{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
		{"context/context.go", "p.children[child] = struct{}{}", "p.childCount++; p.children[child] = p.childCount"},
		{"context/context.go", "for child := range c.children {", cancelOrderSource},
		{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "drawSelectIndex(uint32(norder + 1))"},
		{"runtime/select.go", "const debugSelect", seededRuntimeSource + "const debugSelect"},
		{"runtime/time.go", "t.rand = cheaprand()", "t.rand = getTimerRank()"},
		{"runtime/proc.go", "const forcePreemptNS = 10 *", "const forcePreemptNS = 5000 *"},
		// Simulated time advances while a goroutine waits for a mutex whose holder waits for a reply.
		{"runtime/runtime2.go", "isIdleInSynctest = [len(waitReasonStrings)]bool{", "isIdleInSynctest = [len(waitReasonStrings)]bool{waitReasonSyncMutexLock: true,"},
		{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"},
	} {
		if err := sources.replaceText(filepath.Join(root, "src", edit.fileName), edit.anchor, edit.replacement); err != nil {
			t.Fatal(err)
		}
	}
	mustAddRuntimeTuning(t, sources, filepath.Join(root, "src", "runtime"))
	directory, replacements := t.TempDir(), map[string]string{}
	writeFile := func(name string, content []byte) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, source := range sources {
		replacements[path] = writeFile(fmt.Sprintf("%d.go", len(replacements)), []byte(source))
	}
	encoded, _ := json.Marshal(map[string]any{"Replace": replacements}) // a map of strings is encodable
	mustRunGo(t, "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", writeFile("overlay.json", encoded), "-o", executable)
}

// mustGetSimulator returns the path of the simulator, which it builds unless this is the simulator, or
// BKV_TEST_SIMULATOR names one.
func mustGetSimulator(t *testing.T) string {
	if executable := os.Getenv("BKV_TEST_SIMULATOR"); executable != "" {
		return executable
	}
	if seedRuntime != nil {
		executable, err := os.Executable()
		if err != nil {
			t.Fatal(err)
		}
		return executable
	}
	executable := filepath.Join(t.TempDir(), "simulator.exe")
	mustBuildSimulator(t, executable, overlay{})
	return executable
}

// TestBuildSimulator writes the simulator to -output, for `make test` and `make simulate`.
func TestBuildSimulator(t *testing.T) {
	if *outputFlag == "" {
		t.Skip("needs -output")
	}
	mustBuildSimulator(t, *outputFlag, overlay{})
}
