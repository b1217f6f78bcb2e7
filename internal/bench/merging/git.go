package merging

import (
	"bufio"
	"context"
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/bench"
)

// gitSystem uses a bare repository with a commit graph, one pack, synced writes and no rename
// detection. A key is stored under two levels of directories, so that no tree is large.
type gitSystem struct {
	environment *bench.Environment
	*history
}

func (g gitSystem) runGit(ctx context.Context, directory string, input io.Reader, args ...string) (bench.Result, error) {
	settings := []string{"--git-dir", directory}
	for _, setting := range []string{"core.fsync=all", "core.compression=1", "gc.auto=0", "merge.renames=false", "user.name=bench", "user.email=bench@example.invalid"} {
		settings = append(settings, "-c", setting)
	}
	command := g.environment.NewCommand(ctx, g.GitPath, append(settings, args...)...)
	command.Env = append(command.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "MALLOC_TOP_PAD_=67108864")
	command.Stdin = input
	result := bench.StartProcess(command).Wait()
	return result, result.Err()
}

func (g gitSystem) readOutput(ctx context.Context, directory string, args ...string) (string, error) {
	result, err := g.runGit(ctx, directory, nil, args...)
	return strings.TrimSpace(string(result.Stdout)), err
}

func getGitPath(key string) string {
	start := strings.LastIndexByte(key, '/') + 1
	return key[:start+2] + "/" + key[start+2:start+4] + "/" + key[start+4:]
}

func (g gitSystem) buildHistory(ctx context.Context, directory string) ([]string, error) {
	if _, err := g.readOutput(ctx, directory, "init", "--bare"); err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(g.writeImportStream(writer)) }()
	marksPath := filepath.Join(directory, "marks")
	if _, err := g.runGit(ctx, directory, reader, "fast-import", "--quiet", "--active-branches=100", "--export-marks="+marksPath); err != nil {
		return nil, err
	}
	if _, err := g.readOutput(ctx, directory, "commit-graph", "write", "--reachable"); err != nil {
		return nil, err
	}
	marks, err := os.ReadFile(marksPath)
	commits := slices.Collect(strings.Lines(strings.TrimSpace(string(marks))))
	for index, line := range commits {
		commits[index] = strings.Fields(line)[1]
	}
	return commits, err
}

// writeImportStream gives the last commit of operation N the mark N+1.
func (g gitSystem) writeImportStream(output io.Writer) error {
	buffer, time := bufio.NewWriter(output), 1_700_000_000
	writeCommit := func(branch string, index int) {
		time++
		fmt.Fprintf(buffer, "commit refs/heads/%s\nmark :%d\ncommitter bench <bench@example.invalid> %d +0000\ndata 0\n", branch, index+1, time)
	}
	writeEdits := func(edits ...bench.Record) {
		for _, edit := range edits {
			fmt.Fprintf(buffer, "M 644 inline %s\ndata %d\n%s\n", getGitPath(edit.Key), len(edit.Value), edit.Value)
		}
	}
	writeCommit(mainBranch, 0)
	writeEdits(slices.SortedFunc(g.generateBase(), func(a, b bench.Record) int { return strings.Compare(a.Key, b.Key) })...)
	for _, branch := range g.branches[1:] {
		fmt.Fprintf(buffer, "reset refs/heads/%s\nfrom :1\n", branch)
	}
	for index, current := range g.operations {
		if current.merged == nil {
			for _, edit := range current.edits {
				writeCommit(current.branch, index)
				writeEdits(edit)
			}
			continue
		}
		writeCommit(current.branch, index)
		for _, merged := range current.merged {
			fmt.Fprintf(buffer, "merge :%d\n", merged+1)
		}
		writeEdits(current.edits...)
	}
	return buffer.Flush()
}

func (g gitSystem) findMergeBases(ctx context.Context, directory, left, right string) (bench.Result, error) {
	return g.runGit(ctx, directory, nil, "merge-base", "--all", left, right)
}

// mergeBranches merges one head at a time, since git's octopus merge needs a working tree.
func (g gitSystem) mergeBranches(ctx context.Context, directory, ours string, theirs []string) (string, error) {
	commit := ours
	for _, branch := range theirs {
		root, err := g.readOutput(ctx, directory, "merge-tree", "--write-tree", commit, branch)
		if err != nil {
			return "", err
		}
		if commit, err = g.readOutput(ctx, directory, "commit-tree", root, "-p", commit, "-p", branch, "-m", "merge"); err != nil {
			return "", err
		}
	}
	_, err := g.readOutput(ctx, directory, "update-ref", "refs/heads/"+ours, commit)
	return commit, err
}

func (g gitSystem) checkContents(ctx context.Context, directory, commit string) error {
	base, err := g.readOutput(ctx, directory, "rev-list", "--max-parents=0", commit)
	if err != nil {
		return err
	}
	output, err := g.readOutput(ctx, directory, "diff-tree", "-r", base, commit)
	if err != nil {
		return err
	}
	actual, expected := map[string]string{}, map[string]string{}
	for line := range strings.Lines(output) {
		fields := strings.Fields(line) // two modes, two hashes, the status and the path
		actual[fields[5]] = fields[3]
	}
	for key, value := range g.mapEdits() {
		hash := sha1.Sum(fmt.Appendf(nil, "blob %d\x00%s", len(value), value))
		expected[getGitPath(key)] = hex.EncodeToString(hash[:])
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("the %d changes of the merge differ from the %d edits", len(actual), len(expected))
	}
	return nil
}
