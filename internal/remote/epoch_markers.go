package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cuvela/bkv/internal/lengthlog"
	"github.com/cuvela/bkv/internal/transport"
)

// A restore can repeat an epoch's number, and a replacement has the Format of the server that it replaces. So each epoch
// after the first also has a random ID. Its marker is created on both servers of a pair before the epoch starts, and a
// clone stores the markers that it has seen at each URL.

const epochsDirectory = PacksDirectory + "/epochs"

// epochMarker is the name of a directory in epochsDirectory.
type epochMarker struct {
	// index is the Format.Index of the server that starts the epoch.
	index int
	epoch int32
	id    uint64
	// urlDigest is 0 for a fence. After a loss it identifies the URL at which the directory was admitted.
	urlDigest uint64
	// generation orders the admissions of one server before epoch does. Only the repair command increments it.
	generation uint64
}

const epochMarkerLayout = "%d-%d-%016x-%016x"

func (m epochMarker) String() string {
	name := fmt.Sprintf(epochMarkerLayout, m.index, m.epoch, m.id, m.urlDigest)
	if m.generation == 0 {
		return name
	}
	return fmt.Sprint(name, "-", m.generation)
}

// isSameEpoch reports whether m and other differ at most in their generation.
func (m epochMarker) isSameEpoch(other epochMarker) bool {
	m.generation = other.generation
	return m == other
}

func (m epochMarker) isAdmission() bool { return m.urlDigest != 0 }

// parseEpochMarkers returns those of names that are markers of the server at index.
func parseEpochMarkers(names []string, index int) (markers []epochMarker) {
	for _, name := range names {
		var m epochMarker
		_, err := fmt.Sscanf(name+"-0", epochMarkerLayout+"-%d", &m.index, &m.epoch, &m.id, &m.urlDigest, &m.generation)
		if err == nil && m.index == index && m.String() == name {
			markers = append(markers, m)
		}
	}
	return markers
}

func findLatestEpoch(markers []epochMarker) (epoch int64) {
	for _, marker := range markers {
		epoch = max(epoch, int64(marker.epoch))
	}
	return epoch
}

func selectEpoch(markers []epochMarker, epoch int64) []epochMarker {
	return slices.DeleteFunc(markers, func(marker epochMarker) bool { return int64(marker.epoch) != epoch })
}

func hasCommonMarker(first, second []epochMarker) bool {
	return slices.ContainsFunc(first, func(marker epochMarker) bool { return slices.ContainsFunc(second, marker.isSameEpoch) })
}

// listEpochMarkers returns the names of the valid markers of both servers. It is safe for concurrent use.
func (s *Server) listEpochMarkers(ctx context.Context) (names []string, err error) {
	entries, err := s.Client.List(ctx, epochsDirectory)
	for _, entry := range entries {
		if name := []string{entry.Name}; parseEpochMarkers(name, 0) != nil || parseEpochMarkers(name, 1) != nil {
			names = append(names, entry.Name)
		}
	}
	return names, IgnoreAbsence(err)
}

// createEpochMarkers creates the named markers, and deletes the reserve file if the disk is full.
func (s *Server) createEpochMarkers(ctx context.Context, names ...string) error {
	return s.useReserve(ctx, func() error {
		for _, path := range []string{PacksDirectory, epochsDirectory} {
			if err := s.makeDirectory(ctx, path); err != nil {
				return err
			}
		}
		return ForEach(ctx, names, func(ctx context.Context, name string) error {
			return s.makeDirectory(ctx, epochsDirectory+"/"+name)
		})
	})
}

// reserveEpoch creates marker on the server, and then on peer unless that is nil or has no format file. The second copy
// keeps the number from being chosen again if this disk is lost before an entry of peer records it.
func (s *Server) reserveEpoch(ctx context.Context, marker epochMarker, peer *Server) error {
	// The entry of a fence may still fit on a full disk.
	if err := s.createEpochMarkers(ctx, marker.String()); err != nil && (marker.isAdmission() || !errors.Is(err, transport.ErrNoSpace)) {
		return err
	}
	if peer == nil || peer.GetFormat().IsZero() {
		return nil
	}
	err := peer.createEpochMarkers(ctx, marker.String())
	if err == nil && marker.isAdmission() {
		err = peer.blockEarlierHealing(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", peer.URL, err)
	}
	return nil
}

// markerListing is a result of listEpochMarkers that was requested after the server had shown epoch.
type markerListing struct {
	epoch int64
	names []string
}

// readNewEpochMarkers sets listing to the markers up to epoch, unless it or ServerState has them.
func (s *Server) readNewEpochMarkers(ctx context.Context, epoch int64, listing *markerListing) error {
	if epoch <= 1 || epoch == s.State.MarkerEpoch || epoch == listing.epoch {
		return nil
	}
	names, err := s.listEpochMarkers(ctx)
	if err == nil {
		*listing = markerListing{epoch: epoch, names: names}
	}
	return err
}

// recordEpochMarkers adds the markers of the loaded epoch to ServerState. listing may already have them.
func (s *Server) recordEpochMarkers(ctx context.Context, listing markerListing) error {
	epoch := s.GetSummary().Position.Epoch
	if err := s.readNewEpochMarkers(ctx, epoch, &listing); err != nil || listing.epoch != epoch {
		return err
	}
	names := slices.Concat(s.State.EpochMarkers, listing.names)
	slices.Sort(names)
	s.State.EpochMarkers, s.State.MarkerEpoch = slices.Compact(names), epoch
	return nil
}

// getKnownIndex returns the Format.Index that the server has, or had when this client last saw it.
func (s *Server) getKnownIndex() int { return cmp.Or(s.view.format, s.State.Format).Index }

// maxLostEpochCount bounds the fences of supersedeLostPosition. Beyond it, the server is healed like any other that has
// lost data.
const maxLostEpochCount = 1000

// supersedeLostPosition handles loss, which says that the length record lacks position. If the server's epoch has another
// ID than this clone knows for that number, a repair has started it after a restore, and would supersede position if its
// number were higher. So fences raise that number, and the server stays in service. Otherwise the result is loss.
func (s *Server) supersedeLostPosition(ctx context.Context, position lengthlog.Position, loss error) error {
	index := s.view.format.Index
	if s.State.forbidsFences || len(s.State.EpochMarkers) == 0 {
		return loss
	}
	// The positions of this session must not reach ServerState, which still describes the lost epochs of those numbers.
	session := s.ForkSession(&ServerState{Format: s.view.format, IsProbed: s.State.IsProbed})
	if err := session.Load(ctx, lengthlog.Selection{}); IsLoss(err) {
		return loss
	} else if err != nil {
		return err
	}
	if epoch := session.GetSummary().Position.Epoch; epoch <= position.Epoch {
		known := selectEpoch(parseEpochMarkers(s.State.EpochMarkers, index), epoch)
		current := selectEpoch(parseEpochMarkers(session.State.EpochMarkers, index), epoch)
		if len(known) == 0 || len(current) == 0 || hasCommonMarker(known, current) || position.Epoch-epoch >= maxLostEpochCount {
			return loss
		}
		if isUnrepaired, err := session.HasLossMarker(ctx, restoredMarker); err != nil || isUnrepaired {
			return cmp.Or(err, loss)
		}
	}
	for session.GetSummary().Position.Epoch <= position.Epoch {
		if err := session.Fence(ctx, nil); IsWriteRefused(err) || IsLoss(err) {
			return loss
		} else if err != nil {
			return err
		}
	}
	return s.checkPosition(ctx, position)
}

// ForbidFences makes Load report a lost position that it could supersede by fences, so that Load never writes.
func (s *Server) ForbidFences() { s.State.forbidsFences = true }
