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
	"slices"
	"strings"

	"github.com/cuvela/bkv/internal/bench"
)

// gitSystem uses a bare repository with a commit graph, one pack, synced writes and no rename
// detection. A key is stored under two levels of directories, so that no tree is large.
type gitSystem struct {
	environment *bench.Environment
	history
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

func getGitPath(key string) string { return key[:2] + "/" + key[2:4] + "/" + key[4:] }

func (g gitSystem) buildHistory(ctx context.Context, directory string) (string, error) {
	if _, err := g.readOutput(ctx, directory, "init", "--bare"); err != nil {
		return "", err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(g.writeImportStream(writer)) }()
	if _, err := g.runGit(ctx, directory, reader, "fast-import", "--quiet"); err != nil {
		return "", err
	}
	if _, err := g.readOutput(ctx, directory, "commit-graph", "write", "--reachable"); err != nil {
		return "", err
	}
	return g.readOutput(ctx, directory, "rev-parse", mainBranch)
}

func (g gitSystem) writeImportStream(output io.Writer) error {
	buffer, time := bufio.NewWriter(output), 1_700_000_000
	writeCommit := func(branch string, edits ...bench.Record) {
		time++
		fmt.Fprintf(buffer, "commit refs/heads/%s\ncommitter bench <bench@example.invalid> %d +0000\ndata 0\n", branch, time)
		for _, edit := range edits {
			fmt.Fprintf(buffer, "M 644 inline %s\ndata %d\n%s\n", getGitPath(edit.Key), len(edit.Value), edit.Value)
		}
	}
	writeCommit(mainBranch, slices.SortedFunc(g.generateBase(), func(a, b bench.Record) int { return strings.Compare(a.Key, b.Key) })...)
	for _, branch := range []string{ourBranch, theirBranch} {
		fmt.Fprintf(buffer, "reset refs/heads/%s\nfrom refs/heads/%s\n", branch, mainBranch)
		for edit := range g.generateEdits(branch) {
			writeCommit(branch, edit)
		}
	}
	return buffer.Flush()
}

func (g gitSystem) findMergeBases(ctx context.Context, directory string) (bench.Result, error) {
	return g.runGit(ctx, directory, nil, "merge-base", "--all", ourBranch, theirBranch)
}

func (g gitSystem) mergeBranches(ctx context.Context, directory string) (string, error) {
	root, err := g.readOutput(ctx, directory, "merge-tree", "--write-tree", ourBranch, theirBranch)
	if err != nil {
		return "", err
	}
	commit, err := g.readOutput(ctx, directory, "commit-tree", root, "-p", ourBranch, "-p", theirBranch, "-m", "merge")
	if err == nil {
		_, err = g.readOutput(ctx, directory, "update-ref", "refs/heads/"+ourBranch, commit)
	}
	return commit, err
}

func (g gitSystem) checkContents(ctx context.Context, directory, commit string) error {
	output, err := g.readOutput(ctx, directory, "diff-tree", "-r", mainBranch, commit)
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
