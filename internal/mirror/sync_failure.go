package mirror

import (
	"slices"
	"strconv"

	"github.com/cuvela/bkv/internal/remote"
)

// A local file with this suffix holds the epoch of a failed fsync that the server may have no marker of, or 0. A read-only
// session writes it too.
const syncFailureSuffix = "-failed-fsync"

// loadSyncFailure connects m to that file.
func (s *Session) loadSyncFailure(m *Member) {
	files := s.getWritableFiles()
	if files == nil {
		return
	}
	var epoch int64
	if content, err := files.ReadFile(m.fileName + syncFailureSuffix); err == nil {
		epoch, _ = strconv.ParseInt(string(content), 10, 64)
	}
	m.TrackSyncFailure(epoch, func(epoch int64) error {
		return files.WriteFile(m.fileName+syncFailureSuffix, strconv.AppendInt(nil, epoch, 10), true)
	})
}

// copySyncFailures gives each new URL of next the unrecorded failed fsync of the same server at one of previous. The repair that
// admits a replacement supersedes it. previousStates and states belong to previous and next.
func copySyncFailures(files Files, name string, previous, next []string, previousStates, states []*remote.ServerState) error {
	for previousIndex, url := range previous {
		content, err := files.ReadFile(getStateFileName(name, url) + syncFailureSuffix)
		if err != nil || string(content) == "0" {
			continue
		}
		for index, state := range states {
			if slices.Contains(previous, next[index]) || state.Format.Server != previousStates[previousIndex].Format.Server {
				continue
			}
			if err := files.WriteFile(getStateFileName(name, next[index])+syncFailureSuffix, content, true); err != nil {
				return err
			}
		}
	}
	return nil
}
