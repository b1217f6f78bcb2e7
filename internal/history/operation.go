// Package history defines the record of what bkv clients sent and received, and checks such a record
// against the product's promises. It knows the command line only, and imports none of the protocol.
package history

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// Kind is the type of an Operation.
type Kind string

// The kinds from KindPush to KindVerify are the bkv commands of the same name.
const (
	KindPush     Kind = "push"
	KindSync     Kind = "sync"
	KindPull     Kind = "pull"
	KindFetch    Kind = "fetch"
	KindList     Kind = "ls-remote"
	KindClone    Kind = "clone"
	KindCommit   Kind = "commit"
	KindMerge    Kind = "merge"
	KindExport   Kind = "export"
	KindLog      Kind = "log"
	KindRepair   Kind = "repair"
	KindMaintain Kind = "maintain"
	KindVerify   Kind = "verify"
	// KindAdmit is "repair --start".
	KindAdmit Kind = "admit"
	// KindCollect is "gc" or "remote gc".
	KindCollect Kind = "gc"
	// KindCopy is "remote copy", with the heads that the destination has afterwards.
	KindCopy Kind = "copy"
	// KindDate resolves the one branch in Branches at Date.
	KindDate Kind = "date"
	// KindLocal is any other local command.
	KindLocal Kind = "local"
	// KindLocks lists the locks of a server that should have none.
	KindLocks Kind = "locks"
	// KindUpgrade spans all attempts of "bkv remote upgrade".
	KindUpgrade Kind = "upgrade"
	// KindOutage is a server that was killed or paused or lost power, or a partition.
	KindOutage Kind = "outage"
	// KindConnection is a fault of one connection to a server.
	KindConnection Kind = "connection"
	// KindAgent is a client's "bkv agent" or watcher that was killed or paused. It excuses nothing.
	KindAgent Kind = "agent"
	// KindEmptyDisk and KindOldDisk run from a server's data loss to the end of its repair or maintenance.
	KindEmptyDisk Kind = "empty-disk"
	KindOldDisk   Kind = "old-disk"
	// KindBitRot runs from damage to a server's files to the end of its repair. It excuses no old head.
	KindBitRot Kind = "bit-rot"
)

// Head is the commit of a branch, or of a tag (see TagPrefix).
type Head struct {
	Branch string `json:"branch"`
	Commit string `json:"commit"`
}

// RefStatus is the outcome of a push for the ref with the full name Name.
type RefStatus struct {
	Name   string `json:"name"`
	Status string `json:"status"`
}

// Commit is one line of "bkv log".
type Commit struct {
	Hash    string   `json:"commit"`
	Parents []string `json:"parents,omitempty"`
	Message string   `json:"message,omitempty"`
}

// Operation is one command or fault. It is written before it starts, and again after it ends.
type Operation struct {
	ID string `json:"id"`
	// Client names the repository. Its operations do not overlap.
	Client string `json:"client,omitempty"`
	Kind   Kind   `json:"kind"`
	// Servers lists the indexes of the servers that the command was given.
	Servers []int     `json:"servers,omitempty"`
	Start   time.Time `json:"start"`
	// End is zero if the recorder itself was killed first.
	End      time.Time `json:"end,omitzero"`
	ExitCode int       `json:"exit_code"`
	Status   string    `json:"status,omitempty"`
	// ExpectedExitCode is set when the faults in force permit only one outcome.
	ExpectedExitCode *int `json:"expected_exit_code,omitempty"`
	// Fault is FaultKilled or FaultPaused if the process received a signal, or the variant of a fault.
	Fault string `json:"fault,omitempty"`
	// Lazy marks a lazy clone, whose local commands may need a server.
	Lazy bool `json:"lazy,omitempty"`
	// OldRelease names the released build that ran the command. It is empty for the build under test.
	OldRelease string `json:"old_release,omitempty"`
	// AllowsPartial marks a command that asked for exit code 0 after a read of one server of a pair.
	AllowsPartial bool `json:"allows_partial,omitempty"`
	// SkippedServers lists those of Servers that the command reported as not read.
	SkippedServers []int `json:"skipped_servers,omitempty"`
	// StaleServers lists those of Servers that the command reported as having lost data.
	StaleServers []int `json:"stale_servers,omitempty"`

	// Sent holds the heads given to a push or sync.
	Sent []Head `json:"sent,omitempty"`
	// MovesRefsSeparately marks a push of several refs to a remote of format 3. RefStatuses is set if their outcomes differ.
	MovesRefsSeparately bool        `json:"moves_refs_separately,omitempty"`
	RefStatuses         []RefStatus `json:"ref_statuses,omitempty"`
	// Branches limits a fetch or clone. Received holds the heads that it, or ls-remote, reported.
	Branches []string  `json:"branches,omitempty"`
	Received []Head    `json:"received,omitempty"`
	Date     time.Time `json:"date,omitzero"`
	// ListsTags marks an ls-remote of the tags, which reports no branch.
	ListsTags bool `json:"lists_tags,omitempty"`
	// Branch is the current local branch, and Before and After are its heads around the command.
	Branch string `json:"branch,omitempty"`
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
	// Revision is the commit that is merged or exported, and Digest is DigestContent of the export.
	Revision string `json:"revision,omitempty"`
	Digest   string `json:"digest,omitempty"`
	// Message identifies a commit, by its message or else its hash, and Edits maps its keys to DigestValue, or to "" for a deletion.
	Message      string            `json:"message,omitempty"`
	Edits        map[string]string `json:"edits,omitempty"`
	ConflictKeys []string          `json:"conflict_keys,omitempty"`
	// Commits holds the commits of a log that the recorder had not seen before.
	Commits []Commit `json:"commits,omitempty"`
	// Problems holds the findings of verify, or the names of remaining locks.
	Problems    []string `json:"problems,omitempty"`
	Diagnostics string   `json:"diagnostics,omitempty"`

	// checkedWith holds the unsaved heads of the whole push, of which splitPushes has made this part. Each can cause a refusal of all.
	checkedWith []Head
}

// Values of Operation.OldRelease. In FirstRelease, a read of one server of a pair exits 0, and nothing heals.
const (
	FirstRelease  = "0.1"
	SecondRelease = "0.2"
)

// OldReleases are all values of Operation.OldRelease.
var OldReleases = []string{FirstRelease, SecondRelease, "0.3", "0.4", "0.5"}

// Values of Operation.Fault. A pause lasts longer than the lock timeout.
const (
	FaultKilled = "killed"
	FaultPaused = "paused"
	// FaultPowerLoss discards a server's unsynced writes. In FaultPartition, each site reaches a different server.
	FaultPowerLoss = "power-loss"
	FaultPartition = "partition"
	// The files of an atomic backup are from one instant. Those of a non-atomic one were copied during pushes.
	FaultAtomicBackup    = "atomic"
	FaultNonAtomicBackup = "non-atomic"
)

// DigestValue returns a short digest of one value.
func DigestValue(value string) string {
	digest := sha256.Sum256([]byte(value))
	return fmt.Sprintf("%x", digest[:8])
}

// DigestContent returns the key count and digest of a tree, given DigestValue of each key's value.
func DigestContent(content map[string]string) string {
	digest := sha256.New()
	for _, key := range slices.Sorted(maps.Keys(content)) {
		fmt.Fprintf(digest, "%s\x00%s\x00", key, content[key])
	}
	return fmt.Sprintf("%d:%x", len(content), digest.Sum(nil)[:8])
}

// Writer appends operations to a file without buffering. It is safe for concurrent use.
type Writer struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// OpenWriter opens path for appending, and creates it if necessary.
func OpenWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
	return &Writer{file: file}, err
}

// Write appends one line. Close reports the first error.
func (w *Writer) Write(operation *Operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(operation)
	}
}

// Close closes the file.
func (w *Writer) Close() error { return errors.Join(w.err, w.file.Close()) }

// ReadFiles returns the last version of each operation in the files, ordered by start time.
func ReadFiles(paths ...string) ([]*Operation, error) {
	operations := map[string]*Operation{}
	for _, path := range paths {
		if err := readFile(path, operations); err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
	}
	return slices.SortedFunc(maps.Values(operations), compareStarts), nil
}

func compareStarts(left, right *Operation) int { return left.Start.Compare(right.Start) }

func readFile(path string, operations map[string]*Operation) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); ; {
		operation := new(Operation)
		if err := decoder.Decode(operation); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if operation.ID == "" || operation.Kind == "" {
			return fmt.Errorf("the line that ends at byte %d has no id or kind", decoder.InputOffset())
		}
		operations[operation.ID] = operation
	}
}
