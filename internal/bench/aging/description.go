// Package aging generates a pair of servers that a long history of pushes has aged, gives workloads disposable
// copies of it, and measures the daily commands on one.
package aging

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cuvela/bkv/internal/bench"
)

const (
	descriptionName = "description.json"
	// ValuesPerPush gives about 40 objects a push, with the tree nodes and the commit.
	ValuesPerPush = 35
	// MainBranch merges the branches of the analysts, each of which merges those of LabsPerAnalyst labs.
	MainBranch     = "main"
	LabsPerAnalyst = 50
	// rootKey is the only key of the commit from which every lab starts.
	rootKey = "about"
)

// Stages are the directories with the appends that follow the history of the servers: one day, and then a few minutes.
var Stages = []string{"next-day", "next-minutes"}

// Description determines the content of an aged pair, and records its size before Stages.
type Description struct {
	Seed        uint64 `json:"seed"`
	BranchCount int    `json:"branch_count"`
	PushCount   int    `json:"push_count"`
	// KeyCounts has the number of keys of each lab on its own branch, and MergedKeyCounts that on MainBranch.
	KeyCounts       []int `json:"key_counts"`
	MergedKeyCounts []int `json:"merged_key_counts"`
	// ObjectCount and ObjectBytes are the totals of the records on one server.
	ObjectCount int64 `json:"object_count"`
	ObjectBytes int64 `json:"object_bytes"`
}

// GetBranch returns the name of a lab's branch.
func GetBranch(lab int) string { return fmt.Sprintf("lab/%03d", lab) }

// GetKey returns the key that a lab adds at index. A lab's keys ascend.
func GetKey(lab, index int) string { return fmt.Sprintf("%s/%08d", GetBranch(lab), index) }

// GetValue returns the value of any key.
func (d Description) GetValue(key string) string {
	return fmt.Sprintf("%016x", xxhash.Sum64String(key)^d.Seed)
}

// GetServerRoot returns the directory of one server of the pair in directory.
func GetServerRoot(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("server-%d", index))
}

func (d Description) write(directory string) error {
	encoded, err := json.Marshal(d)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, descriptionName), append(encoded, '\n'), 0o666)
}

// CopyPair copies the aged pair in directory to the run's directory, which must be on the same file system.
func CopyPair(ctx context.Context, environment *bench.Environment, directory string) (description Description, err error) {
	encoded, err := os.ReadFile(filepath.Join(directory, descriptionName))
	if err == nil {
		err = json.Unmarshal(encoded, &description)
	}
	if err != nil {
		return description, fmt.Errorf("read the aged pair, which \"bkv-bench age --output DIR\" creates: %w", err)
	}
	return description, appendPair(ctx, directory, environment.Root)
}

// appendPair appends each file of the servers in source to that in destination. It makes hard links to packs, since a new client
// appends only to packs of its own.
func appendPair(ctx context.Context, source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, destinationPath := filepath.Join(source, name), filepath.Join(destination, name)
		switch err = errors.Join(err, ctx.Err()); {
		case err != nil || !strings.HasPrefix(name, "server-"):
			return err
		case entry.IsDir():
			return os.MkdirAll(destinationPath, 0o777)
		case strings.Contains(name, "/packs/"):
			return os.Link(sourcePath, destinationPath)
		}
		data, err := os.ReadFile(sourcePath)
		return errors.Join(err, appendFile(destinationPath, data))
	})
}

func appendFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
