package oldformat

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/codec"
)

// An Admission is the marker by which release 0.4 has made one directory a server of a pair, and has retired every other one.
type Admission struct {
	epoch         int64
	id, urlDigest uint64
	// generation orders the admissions of one server before epoch does.
	generation uint64
}

// ReadAdmissions returns the markers on s that admit a directory as the server at index.
func (s Server) ReadAdmissions(ctx context.Context, index int) (admissions []Admission, _ error) {
	entries, err := s.Client.List(ctx, PacksDirectory+"/epochs")
	for _, entry := range entries {
		var next Admission
		var serverIndex int
		// A name omits the generation 0. The marker of a fence has no URL.
		_, err := fmt.Sscanf(entry.Name+"-0", "%d-%d-%016x-%016x-%d", &serverIndex, &next.epoch, &next.id, &next.urlDigest, &next.generation)
		if err == nil && serverIndex == index && next.urlDigest != 0 {
			admissions = append(admissions, next)
		}
	}
	return admissions, IgnoreAbsence(err)
}

// IsRetired reports whether the latest of recorded, which the other server has, admit another directory than the one at url. That has
// the markers own, unless a restore has removed them.
func IsRetired(url string, own, recorded []Admission) bool {
	if len(recorded) == 0 {
		return false
	}
	compareAdmissions := func(a, b Admission) int {
		return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.epoch, b.epoch))
	}
	latest, digest := slices.MaxFunc(recorded, compareAdmissions), codec.ComputeDigest([]byte(url))
	return !slices.ContainsFunc(recorded, func(next Admission) bool {
		return compareAdmissions(next, latest) == 0 && (next.urlDigest == binary.BigEndian.Uint64(digest[:])|1 ||
			slices.ContainsFunc(own, func(marker Admission) bool { return marker.id == next.id && marker.epoch == next.epoch }))
	})
}
