package remote

import "slices"

// HasSeenLoss reports whether this client has seen that either server returned to service after a loss of data.
func (m *ServerState) HasSeenLoss() bool {
	return slices.ContainsFunc(slices.Concat(parseEpochMarkers(m.EpochMarkers, 0), parseEpochMarkers(m.EpochMarkers, 1)), epochMarker.isAdmission)
}
