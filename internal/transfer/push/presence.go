package push

import (
	"context"
	"slices"

	"github.com/cuvela/bkv/internal/packstore"
	"github.com/cuvela/bkv/internal/replica"
	"github.com/cuvela/bkv/internal/slice"
	"github.com/cuvela/bkv/internal/sliceutil"
	"github.com/cuvela/bkv/internal/transport"
)

// A restore that nobody has announced can remove a slice at any time. So a server counts only if, after its entries, it still has the
// trailer of each slice of the push, and of each that the push links to.

// maxProbeCount bounds the trailers that are read in the batch of an entry.
const maxProbeCount = 64

// reduceUnchecked omits each slice that precedes, in its pack, one that this attempt has appended and checks too.
func (a *attempt) reduceUnchecked(s *server) {
	s.unchecked = slices.DeleteFunc(sliceutil.RemoveDuplicates(s.unchecked), func(address slice.Address) bool {
		return address.GetEnd() < a.uploader.GetAppendedLength(s.index, address.Pack)
	})
}

// newProbes returns reads of the first unchecked slices of s, which save checkSlices its round trip. After they have run, finish
// removes from s.unchecked what they have found.
func (a *attempt) newProbes(s *server) (probes []*replica.Probe, finish func()) {
	addresses, packs := map[*replica.Probe]slice.Address{}, s.Files.GetPacks()
	for _, address := range s.unchecked[:min(len(s.unchecked), maxProbeCount)] {
		addProbe := func(path string, end int64) {
			request := transport.NewReadRequest(path, end-slice.TrailerSize, slice.TrailerSize)
			request.IsOptional, request.ZeroesBadSectors = true, true
			probe := &replica.Probe{Request: request}
			probes, addresses[probe] = append(probes, probe), address
		}
		addProbe(packs.GetPackPath(address.Pack, packstore.DataSuffix), address.GetEnd())
		if address.GetEnd() != a.uploader.GetAppendedLength(s.index, address.Pack) {
			addProbe(packs.GetSidePath(address), address.Length)
		}
	}
	return probes, func() {
		isFound := map[slice.Address]bool{}
		for probe, address := range addresses {
			isFound[address] = isFound[address] || slice.MatchesTrailer(address, probe.Reply.Data)
		}
		s.unchecked = slices.DeleteFunc(s.unchecked, func(address slice.Address) bool { return isFound[address] })
	}
}

// checkSlices follows the entries on s. It reports a loss unless s has each of its unchecked slices.
func checkSlices(ctx context.Context, s *server) error { return s.CheckSlices(ctx, s.unchecked) }
