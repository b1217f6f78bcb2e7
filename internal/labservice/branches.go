package labservice

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// branchesFileName holds the branch to which each import is bound. Unlike the state file, it is durable.
const branchesFileName = "watch-branches.json"

// branchBinding is one element of that file.
type branchBinding struct {
	Directory string `json:"directory"`
	Prefix    string `json:"prefix"`
	Branch    string `json:"branch"`
}

// readBindings returns the stored bindings of the other imports, and the stored branch of config, which may be empty.
func readBindings(repositoryDirectory string, config ImportConfig) (others []branchBinding, branch string, _ error) {
	path := getStorePath(repositoryDirectory, branchesFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, "", nil
	} else if err == nil {
		err = json.Unmarshal(data, &others)
	}
	if err != nil {
		return nil, "", fmt.Errorf("%s: %w; switch to the lab's branch, and then delete that file", path, err)
	}
	return slices.DeleteFunc(others, func(binding branchBinding) bool {
		isOwn := binding.Directory == config.writtenDirectory && binding.Prefix == config.Prefix
		if isOwn {
			branch = binding.Branch
		}
		return isOwn
	}), branch, nil
}

// bindBranch returns the only branch to which config may commit: that of its setting, or else the one of its first scan.
func (s *Service) bindBranch(config ImportConfig, currentBranch string) (string, error) {
	s.branchesMutex.Lock()
	defer s.branchesMutex.Unlock()
	others, stored, err := readBindings(s.Repository.Directory(), config)
	branch := cmp.Or(config.Branch, stored, currentBranch)
	if err != nil || branch == stored {
		return branch, err
	}
	data, err := json.Marshal(append(others, branchBinding{config.writtenDirectory, config.Prefix, branch}))
	if err != nil {
		return "", err
	}
	return branch, replaceStoreFile(getStorePath(s.Repository.Directory(), branchesFileName), data, true)
}

func checkBranch(boundBranch, currentBranch string) error {
	if boundBranch == currentBranch {
		return nil
	}
	return fmt.Errorf("it commits only to branch %s, and the current branch is %s; switch back, or set `branch = %q` in its [[import]]",
		boundBranch, currentBranch, currentBranch)
}
