// Package aging generates a pair of servers that a long history of pushes has aged, and gives
// workloads disposable copies of it.
package aging

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/cuvela/bkv/internal/bench"
)

const (
	descriptionName = "description.json"
	// ValuesPerPush gives about 40 objects a push, with the tree nodes and the commit.
	ValuesPerPush = 35
	// MainBranch merges the branches of all labs.
	MainBranch = "main"
	// rootKey is the only key of the commit from which every lab starts.
	rootKey = "about"
)

// Description determines the content of an aged pair, and records its size.
type Description struct {
	Seed        uint64 `json:"seed"`
	BranchCount int    `json:"branch_count"`
	// PushesPerBranch is the number of pushes of each lab. Each has one commit of ValuesPerPush new keys.
	PushesPerBranch int `json:"pushes_per_branch"`
	// ObjectCount and ObjectBytes are the totals of the records on one server.
	ObjectCount int64 `json:"object_count"`
	ObjectBytes int64 `json:"object_bytes"`
}

// GetPushCount returns the number of pushes of all labs.
func (d Description) GetPushCount() int { return d.BranchCount * d.PushesPerBranch }

// GetKeysPerBranch returns the number of keys that each lab has added.
func (d Description) GetKeysPerBranch() int { return d.PushesPerBranch * ValuesPerPush }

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

// StartCopy serves a copy of the aged pair in directory, which stays unchanged. The run's directory
// must be on the same file system.
func StartCopy(ctx context.Context, environment *bench.Environment, directory string, options bench.ServerOptions) (description Description, servers []*bench.Server, err error) {
	encoded, err := os.ReadFile(filepath.Join(directory, descriptionName))
	if err == nil {
		err = json.Unmarshal(encoded, &description)
	}
	if err != nil {
		return description, nil, fmt.Errorf("read the aged pair, which \"bkv-bench age --output DIR\" creates: %w", err)
	}
	for index := range 2 {
		name := fmt.Sprintf("server-%d", index)
		if err := copyServer(ctx, GetServerRoot(directory, index), environment.GetPath(name)); err != nil {
			return description, nil, err
		}
		options.Seed += 1 << 32
		server, err := environment.StartServer(name, options)
		if err != nil {
			return description, nil, err
		}
		servers = append(servers, server)
	}
	return description, servers, nil
}

// copyServer copies the files at the top of source, and makes hard links to the others: a new client
// appends only to packs of its own, and derived files are replaced, not modified.
func copyServer(ctx context.Context, source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, destinationPath := filepath.Join(source, name), filepath.Join(destination, name)
		switch err = errors.Join(err, ctx.Err()); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(destinationPath, 0o777)
		case name != entry.Name():
			return os.Link(sourcePath, destinationPath)
		}
		return copyFile(sourcePath, destinationPath)
	})
}

func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(destinationPath)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
