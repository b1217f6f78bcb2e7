package main

import (
	"os"
	"strings"
	"testing"
)

func TestRunTestsReportsEveryOutcome(t *testing.T) {
	const passingTest = "func TestA(t *testing.T) {}\n"
	tests := []struct {
		name, source, secondPass, testPattern string
		expectedText                          string
		isSuccess                             bool
	}{
		{name: "kinds", isSuccess: true, expectedText: "3 passed, 0 failed, 1 skipped\n", source: passingTest + `
			func TestAB(t *testing.T) { t.Skip() }
			func FuzzA(f *testing.F) { f.Add(1); f.Fuzz(func(*testing.T, int) {}) }
			func BenchmarkA(b *testing.B) { b.Fatal() }
			func Example() {
				os.Stdout.WriteString("text")
				// Output: text
			}`},
		{name: "failure", expectedText: "1 passed, 1 failed", source: passingTest + "func TestB(t *testing.T) { t.Fail() }"},
		{name: "panic", expectedText: "1 passed, 1 failed", source: "func TestB(t *testing.T) { panic(1) }\n" + passingTest},
		{name: "exit in a test", expectedText: "0 passed, 1 failed", source: "func TestA(t *testing.T) { os.Exit(0) }"},
		{name: "failure after the tests", expectedText: "1 passed, 1 failed", source: passingTest +
			`func TestMain(m *testing.M) { m.Run(); if testing.Verbose() { os.Exit(1) } }`},
		{name: "ignored exit code", expectedText: "0 passed, 1 failed", source: `func TestA(t *testing.T) { t.Fail() }
			func TestMain(m *testing.M) { m.Run(); os.Exit(0) }`},
		{name: "dropped test", expectedText: "0 passed, 1 failed", source: passingTest +
			`func TestMain(m *testing.M) { if len(os.Args) == 2 { m.Run() } }`},
		{name: "empty list", expectedText: "prints no test", source: passingTest + "func TestMain(m *testing.M) {}"},
		{name: "compile error", expectedText: "[build failed]", source: "func TestA(t *testing.T) { undefined() }"},
		{name: "no match", testPattern: "TestB", expectedText: "no test in", source: passingTest},
		{name: "unknown pass", secondPass: "other", expectedText: `unknown pass "other"`, source: passingTest},
		{name: "environment of a pass", secondPass: "variable", expectedText: "FAILED in example/internal/push [variable]: TestA",
			source: `func TestA(t *testing.T) { if os.Getenv("BKV_TEST_VARIABLE") == "1" { t.Fail() } }`},
	}
	allPasses = append(allPasses, pass{name: "variable", environment: []string{"BKV_TEST_VARIABLE=1"}})
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			if err := os.MkdirAll("internal/push", 0o700); err != nil {
				t.Fatal(err)
			}
			for path, content := range map[string]string{
				"go.mod":                  "module example\ngo 1.26\n",
				"internal/push/a_test.go": "package push\nimport (\"os\"; \"testing\")\nvar _ = os.Args\n" + test.source,
			} {
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			var output strings.Builder
			err := runTests(t.Context(), options{
				packagePatterns: []string{"./..."}, passNames: strings.Fields("default " + test.secondPass),
				testPattern: test.testPattern, jobCount: 2,
			}, &output)
			if err != nil {
				output.WriteString(err.Error())
			}
			if (err == nil) != test.isSuccess || !strings.Contains(output.String(), test.expectedText) {
				t.Errorf("runTests returned %v, expected success: %t and %q in its output:\n%s", err, test.isSuccess, test.expectedText, &output)
			}
		})
	}
}
