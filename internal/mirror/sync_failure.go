package mirror

import "strconv"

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
