// Package loss lists what `bkv repair --accept-loss` has given up.
//
// One rule applies to a history with such losses: a walk skips a listed object that has no copy, and continues from a
// listed commit with its listed ancestors. Any other absent object is a failure, and so is a read of the lost bytes.
package loss

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"github.com/cuvela/bkv/internal/object"
)

// Entry is one fact about an accepted loss. The fields that are set decide its meaning:
//
//   - Object: that object has no copy.
//   - Object and MaxGeneration: the object is a commit, and the entry is a gap.
//   - Commit: that commit is stored without its lost objects.
//   - Commit and Object: the closure check of that commit may lack that object.
//   - Commit, Object and IsNewer, only in a clone: that commit is no ancestor of the gap Object, since it was published after the loss.
//   - Commit and Ref: that ref has moved back to before that commit.
type Entry struct {
	Object object.Hash `json:"object,omitzero"`
	Commit object.Hash `json:"commit,omitzero"`
	Ref    string      `json:"ref,omitzero"`

	IsNewer bool `json:"is_newer,omitzero"`

	// MaxGeneration is an upper bound of the generation of a gap's commit.
	MaxGeneration int64 `json:"max_generation,omitzero"`
	// Ancestors are certainly ancestors of that commit. It may have others.
	Ancestors []object.Hash `json:"ancestors,omitempty"`
	// Witness, unless it is zero, is the commit or a descendant. A walk from Witness that follows Ancestors reaches all
	// parents of the commit.
	Witness object.Hash `json:"witness,omitzero"`
	// IsLocal is set, only in a clone, if that had the commit with its history when it read the entry, or if the remote has
	// the commit again. Its own walks then use the commit.
	IsLocal bool `json:"is_local,omitzero"`
}

// IsGap reports whether e describes a lost commit within a history.
func (e Entry) IsGap() bool { return e.MaxGeneration > 0 }

// entryKey identifies an entry. Of several entries with one key, the first counts.
type entryKey struct {
	object, commit object.Hash
	ref            string
	isGap, isNewer bool
}

func (e Entry) getKey() entryKey { return entryKey{e.Object, e.Commit, e.Ref, e.IsGap(), e.IsNewer} }

// EncodeEntries returns one line for each of entries. A line starts with its line feed, so a torn one hides no later one.
func EncodeEntries(entries []Entry) (data []byte) {
	for _, entry := range entries {
		body, _ := json.Marshal(entry) // this type always encodes
		data = fmt.Appendf(data, "\n%s %s", computeChecksum(body), body)
	}
	return data
}

// DecodeEntries returns the entries of the valid lines of data.
func DecodeEntries(data []byte) (entries []Entry) {
	for line := range bytes.SplitSeq(data, []byte("\n")) {
		var entry Entry
		checksum, body, _ := bytes.Cut(line, []byte(" "))
		if string(checksum) == computeChecksum(body) && json.Unmarshal(body, &entry) == nil {
			entries = append(entries, entry)
		}
	}
	return entries
}

func computeChecksum(body []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(body)) }
