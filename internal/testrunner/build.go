package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// A binary is the compiled tests of one package. Passes with equal build flags share a binary.
type binary struct {
	importPath, directory string
	isRace                bool
	path                  string
	environment           []string
	testNames             []string
	err                   error
}

var listedNamePattern = regexp.MustCompile(`(?m)^(Test|Fuzz|Example|Benchmark)\S*$`)

func newCommand(ctx context.Context, directory string, environment []string, program string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, args...)
	command.Dir = directory
	command.Env = append(command.Environ(), environment...)
	command.WaitDelay = time.Minute // a leaked child process can keep the output pipe open
	return command
}

// readOutput returns the stdout of command, or an error that includes its stdout and stderr.
func readOutput(command *exec.Cmd) (string, error) {
	var stderr strings.Builder
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", command, err, stdout, &stderr)
	}
	return string(stdout), err
}

func newGoCommand(ctx context.Context, isRace bool, verb string, args ...string) *exec.Cmd {
	if isRace {
		return newCommand(ctx, "", []string{"CGO_ENABLED=1"}, "go", append([]string{verb, "-race"}, args...)...)
	}
	return newCommand(ctx, "", nil, "go", append([]string{verb}, args...)...)
}

// listPackages maps the directory of each package that matches patterns and has test files to its import path.
func listPackages(ctx context.Context, patterns []string) (map[string]string, error) {
	const template = `{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.Module.Path}}{{end}}`
	output, err := readOutput(newGoCommand(ctx, false, "list", append([]string{"-f", template}, patterns...)...))
	importPaths := map[string]string{}
	for line := range strings.Lines(output) {
		importPath, modulePath, _ := strings.Cut(strings.TrimSpace(line), " ")
		importPaths[filepath.ToSlash(filepath.Clean("."+strings.TrimPrefix(importPath, modulePath)))] = importPath
	}
	return importPaths, err
}

// build compiles b to b.path, and lists its tests.
func (b *binary) build(ctx context.Context) error {
	if _, err := readOutput(newGoCommand(ctx, b.isRace, "test", "-c", "-vet=off", "-ldflags=-s -w", "-o", b.path, b.importPath)); err != nil {
		return err
	}
	output, err := readOutput(newCommand(ctx, b.directory, nil, b.path, "-test.list=."))
	if err != nil {
		return err
	}
	names := listedNamePattern.FindAllString(output, -1)
	if len(names) == 0 {
		return fmt.Errorf("%s has test files, but -test.list prints no test", b.importPath)
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "Benchmark") {
			b.testNames = append(b.testNames, name)
		}
	}
	if b.directory != "internal/sim" {
		return nil
	}
	// The seeded tests share one simulator. TestBuildSimulator writes none if the toolchain accepts no overlay.
	simulatorPath := b.path + ".simulator.exe"
	_, err = readOutput(newCommand(ctx, b.directory, nil, b.path, "-test.run=^TestBuildSimulator$", "-output", simulatorPath))
	if _, statErr := os.Stat(simulatorPath); statErr == nil {
		b.environment = []string{"BKV_TEST_SIMULATOR=" + simulatorPath}
	}
	return err
}
