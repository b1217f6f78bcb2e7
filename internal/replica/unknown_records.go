package replica

import "context"

// FindUnknownBranches lists the records of the branches, so that the next ReadRefs of a glob reads those whose entries no note has named.
// The first push of such a branch was killed.
func (m *Member) FindUnknownBranches(ctx context.Context) error {
	listing, err := m.Files.ListRecords(ctx, false)
	defer m.Files.lock()()
	for ref := range listing {
		if cached := m.records[ref]; cached.entry.End == 0 {
			cached.isOutdated = true
			m.records[ref] = cached
		}
	}
	return err
}
