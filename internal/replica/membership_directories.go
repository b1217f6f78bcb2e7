package replica

import (
	"context"
	"slices"
)

// ReportOtherStoreDirectories warns of each store directory beside that of m. Clients ignore those, but the backup refuses the server.
func (m *ServerFiles) ReportOtherStoreDirectories(ctx context.Context) error {
	entries, err := m.Client.List(ctx, ".")
	if others := slices.DeleteFunc(listStoreDirectories(entries), func(name string) bool { return name == m.GetDirectory() }); len(others) > 0 {
		m.Warnf("the remote uses only %q, but the server has %d more such directories, of which the first is %.80q; move them elsewhere",
			m.GetDirectory(), len(others), others[0])
	}
	return err
}
