package labservice

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cuvela/bkv"
	"github.com/cuvela/bkv/internal/vfs"
)

const (
	// stateRefreshPeriod bounds how often an unchanged job writes the state file.
	stateRefreshPeriod = time.Minute
	// missedRunCount is the number of periods without a run after which a job is stale.
	missedRunCount = 3
)

// JobName identifies a job of a Config.
type JobName struct {
	// Kind is "import", "export" or "gc".
	Kind      string `json:"kind"`
	Directory string `json:"directory"`
	Prefix    string `json:"prefix"`
	Branch    string `json:"branch,omitempty"`
	// Repetition counts the earlier jobs whose other fields are the same.
	Repetition int `json:"repetition,omitempty"`
}

// JobState is the result of the latest runs of a job.
type JobState struct {
	JobName
	// Commit is the last one that the job has created or fully exported.
	Commit bkv.Hash `json:"commit,omitzero"`
	// Error is empty if the last run has succeeded.
	Error string `json:"error,omitempty"`
	// FailedFiles has the first files, by path, that the last scan of an import could not take.
	FailedFiles   []bkv.SkippedFile `json:"failed_files,omitempty"`
	LastSuccessAt time.Time         `json:"last_success_at,omitzero"`
	// LastRunAt is the end of the last run. If no other has ended by StaleAt, the watcher has stopped or hangs.
	LastRunAt time.Time `json:"last_run_at,omitzero"`
	StaleAt   time.Time `json:"stale_at,omitzero"`
}

// IsStale reports whether the job has not run when it should have. A run in the future counts, since the clock was corrected.
func (s JobState) IsStale(now time.Time) bool {
	return now.After(s.StaleAt) || s.LastRunAt.After(now.Add(stateRefreshPeriod))
}

func (s *JobState) recordRun(result runResult, startTime time.Time, interval time.Duration) {
	s.LastRunAt, s.Error, s.FailedFiles = time.Now(), "", result.failedFiles
	s.StaleAt = s.LastRunAt.Add(missedRunCount * (interval + s.LastRunAt.Sub(startTime)))
	if !result.commit.IsZero() {
		s.Commit = result.commit
	}
	if result.err != nil {
		s.Error = result.err.Error()
	} else {
		s.LastSuccessAt = s.LastRunAt
	}
}

// replaceStoreFile gives the file the access of the others in its store, which a group may share.
func replaceStoreFile(path string, data []byte, isDurable bool) error {
	return vfs.ReplaceFile(vfs.ProtectOwner(vfs.OS, filepath.Dir(path)), path, data, isDurable)
}

func getStatePath(repositoryDirectory string) string {
	return getStorePath(repositoryDirectory, "watch-state.json")
}

// ReadStates returns the stored state of each job of c: the imports, the exports, and then the collection. A job that has none is stale.
func (c Config) ReadStates(repositoryDirectory string) (jobs []JobState) {
	counts := map[JobName]int{}
	for _, job := range c.Imports {
		name := JobName{Kind: "import", Directory: job.Directory, Prefix: job.Prefix}
		counts[name]++
		name.Repetition = counts[name] - 1
		jobs = append(jobs, JobState{JobName: name})
	}
	for _, job := range c.Exports {
		jobs = append(jobs, JobState{JobName: JobName{Kind: "export", Directory: job.Directory, Prefix: job.Prefix, Branch: job.Branch}})
	}
	if c.maxSize > 0 {
		jobs = append(jobs, JobState{JobName: JobName{Kind: "gc", Directory: getStorePath(repositoryDirectory, "")}})
	}
	var stored []JobState
	if data, err := os.ReadFile(getStatePath(repositoryDirectory)); err != nil || json.Unmarshal(data, &stored) != nil {
		return jobs // the file is not durable, and the next run of each job replaces it
	}
	for index, job := range jobs {
		if storedIndex := slices.IndexFunc(stored, func(state JobState) bool { return state.JobName == job.JobName }); storedIndex >= 0 {
			jobs[index] = stored[storedIndex]
		}
	}
	return jobs
}

// stateFile holds the states as they were last written. It is safe for concurrent use.
type stateFile struct {
	path  string
	mutex sync.Mutex
	jobs  []JobState
	// isUnwritten is set if the last write has failed.
	isUnwritten bool
}

func (f *stateFile) listJobs() []JobState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.jobs)
}

// storeJob writes the file, unless only the times of job have changed, and the stored ones are recent enough.
func (f *stateFile) storeJob(index int, job JobState) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stored := f.jobs[index]
	refreshTime := stored.LastRunAt.Add(min(stateRefreshPeriod, stored.StaleAt.Sub(stored.LastRunAt)/missedRunCount))
	if !f.isUnwritten && job.Error == stored.Error && job.Commit == stored.Commit && slices.Equal(job.FailedFiles, stored.FailedFiles) &&
		job.LastRunAt.After(stored.LastRunAt) && job.LastRunAt.Before(refreshTime) {
		return nil
	}
	f.jobs[index] = job
	data, err := json.Marshal(f.jobs)
	if err != nil {
		return err
	}
	err = replaceStoreFile(f.path, data, false)
	f.isUnwritten = err != nil
	return err
}
