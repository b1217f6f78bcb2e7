package replica

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/commitlog"
)

// Origin says where the files of an admitted store directory come from.
type Origin int

// The results of ReadOrigin.
const (
	// OriginUnknown is that of a directory without a snapshot from before its admission, such as an empty one.
	OriginUnknown Origin = iota
	// OriginOwn is that of the member's own disk, or of a backup of it.
	OriginOwn
	// OriginPeer is that of a directory that was seeded by a file copy of the other member.
	OriginPeer
)

// ReadOrigin returns the origin of m, which has been admitted and has not returned to service. peer is the other member.
//
// The record "state" stores that: each server gets a snapshot in an entry with a nonce of its own, so two records begin with the same
// entry only if one is a copy of the other. That copy belongs to an earlier admission if one has ended on m since.
func (m *Member) ReadOrigin(ctx context.Context, peer *Member) (Origin, error) {
	var entries [2][]commitlog.Entry
	for index, member := range []*Member{m, peer} {
		extent, err := member.Files.readToEnd(ctx, member.Files.GetPath(StatePath), 0, member.newStateRead().known.entry.End)
		if err != nil {
			return OriginUnknown, err
		}
		entries[index] = extent.Decode().Accepted
	}
	origin, wasAdmitted := OriginUnknown, [2]bool{}
	for _, entry := range entries[0] {
		snapshot, _ := decodeSnapshot(entry) // a malformed one has no member
		isShared := slices.ContainsFunc(entries[1], func(other commitlog.Entry) bool { return other.Nonce == entry.Nonce })
		for index, member := range snapshot.Members[:min(len(snapshot.Members), len(wasAdmitted))] {
			isAdmitted := member.StaleReasons&commitlog.StaleAdmission != 0
			if isShared {
				origin = OriginPeer
			} else if !isAdmitted && (wasAdmitted[index] || (origin == OriginUnknown && index == m.GetIndex())) {
				origin = OriginOwn
			}
			wasAdmitted[index] = isAdmitted
		}
	}
	return origin, nil
}
