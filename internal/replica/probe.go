package replica

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// probedStoragePath has the identity of the storage that has last passed a probe in this store directory.
const probedStoragePath = BucketDirectory + "/probed-storage"

// ProbeStorage checks that the server's storage is safe for appends, unless a clone has done so. It must precede the first
// write. The methods of this package call it themselves.
func (m *ServerFiles) ProbeStorage(ctx context.Context) error { return m.runProbe(ctx, false) }

// runProbe is ProbeStorage. With isNewDisk, no earlier probe counts, since that may have tested another disk at the same URL.
func (m *ServerFiles) runProbe(ctx context.Context, isNewDisk bool) error {
	select {
	case m.probeTurn <- struct{}{}:
		defer func() { <-m.probeTurn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	getProbe := m.session.Config.Environment.GetProbe
	if (m.isProbed && !isNewDisk) || getProbe == nil || getProbe(m.URL) == nil {
		return nil
	}
	directory := m.GetDirectory() // the parent of a store directory may be immutable
	identity, isRecorded, err := m.readStorageIdentity(ctx)
	if err == nil && (isNewDisk || !isRecorded) {
		err = getProbe(m.URL)(ctx, m.Client, directory)
	}
	needsRecord := err == nil && identity != "" && !isRecorded
	if needsRecord && directory != "" {
		writeContext, cancel := context.WithTimeout(ctx, optionalWriteTimeout)
		_ = m.Client.Replace(writeContext, m.GetPath(probedStoragePath), []byte(identity)) // Without it, the next clone probes too.
		cancel()
	}
	defer m.lock()()
	// The first write to a new store directory probes again, and records that.
	m.isProbed = err == nil && (!needsRecord || directory != "")
	return err
}

// readStorageIdentity returns the identity of the storage, or "" if that is unknown, and whether it is that in probedStoragePath.
func (m *ServerFiles) readStorageIdentity(ctx context.Context) (identity string, isRecorded bool, err error) {
	if !m.Client.CanIdentifyStorage() {
		return "", false, nil
	}
	const maxIdentitySize = 256
	var recorded []byte
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		identity, err = m.Client.IdentifyStorage(ctx, m.GetPath("."))
		return err
	})
	if m.GetDirectory() != "" {
		recorded, _ = m.Client.ReadReplaceable(ctx, m.GetPath(probedStoragePath), 0, maxIdentitySize) // A failure costs a probe.
	}
	err = group.Wait()
	return identity, identity != "" && identity == string(recorded), err
}
