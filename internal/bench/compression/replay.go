package compression

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cuvela/bkv/internal/bench"
	"github.com/cuvela/bkv/internal/object"
	"github.com/cuvela/bkv/internal/value"
)

// dataSet is one set of a corpus. It is an object.Writer that collects distinct blobs.
type dataSet struct {
	name              string
	commitDirectories []string

	mutex   sync.Mutex
	blobs   [][]byte
	isKnown map[object.Hash]bool
}

func readDataSet(directory string) (*dataSet, error) {
	commitDirectories, err := bench.ListCorpusDirectories(directory, "*")
	if err != nil {
		return nil, err
	}
	set := &dataSet{name: filepath.Base(directory), commitDirectories: commitDirectories}
	set.isKnown = map[object.Hash]bool{}
	for _, commitDirectory := range commitDirectories {
		if err := bench.VisitFiles(commitDirectory, set.addFile); err != nil {
			return nil, err
		}
	}
	return set, nil
}

func (s *dataSet) addFile(data []byte) error {
	_, err := value.WriteBytes(s, data)
	return err
}

func (s *dataSet) Write(kind object.Kind, body []byte) (object.Hash, error) {
	hash := object.ComputeHash(kind, body)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if kind == object.KindBlob && !s.isKnown[hash] {
		s.isKnown[hash] = true
		s.blobs = append(s.blobs, bytes.Clone(body))
	}
	return hash, nil
}

// replayWithBKV pushes each commit of set to a new server, and returns the growth of its directory.
func replayWithBKV(ctx context.Context, environment *bench.Environment, set *dataSet) (int, error) {
	root := environment.GetPath("server-" + set.name)
	if _, err := environment.RunBKV(ctx, "remote", "init", root); err != nil {
		return 0, err
	}
	emptySize, err := bench.MeasureDirectory(root)
	if err != nil {
		return 0, err
	}
	client := environment.NewClient("client-" + set.name)
	if _, err := client.Clone(ctx, []string{root}); err != nil {
		return 0, err
	}
	for _, directory := range set.commitDirectories {
		for _, args := range [][]string{{"import", directory, "--force"}, {"commit", "-m", filepath.Base(directory)}, {"push"}} {
			if _, err := client.Run(ctx, args...); err != nil {
				return 0, err
			}
		}
	}
	if err := environment.WaitForMaintenance(ctx); err != nil {
		return 0, err
	}
	size, err := bench.MeasureDirectory(root)
	return int(size - emptySize), err
}

// replayWithGit returns the total size of the thin packs that git, with its default settings, would
// push for the commits of set.
func replayWithGit(ctx context.Context, environment *bench.Environment, set *dataSet) (int, error) {
	size := 0
	revisions := "HEAD\n"
	for _, directory := range set.commitDirectories {
		message := filepath.Base(directory)
		var result bench.Result
		for _, args := range [][]string{
			{"init"},
			{"add", "--force", "--ignore-removal", "."},
			{"-c", "user.name=bench", "-c", "user.email=bench@example.invalid", "commit", "-m", message},
			{"pack-objects", "--revs", "--thin", "--delta-base-offset", "--threads=1", "--stdout"},
		} {
			command := environment.NewCommand(ctx, "git", args...)
			command.Dir = directory
			command.Env = append(command.Env, "GIT_DIR="+environment.GetPath("git-"+set.name),
				"GIT_WORK_TREE="+directory, "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
			command.Stdin = strings.NewReader(revisions)
			result = bench.StartProcess(command).Wait()
			if result.ExitCode != bench.ExitOK {
				return 0, fmt.Errorf("replay %s: %w", directory, result.Err())
			}
		}
		size += len(result.Stdout)
		revisions = "HEAD\n^HEAD~\n"
	}
	return size, nil
}
