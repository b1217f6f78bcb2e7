package bkv

// ReleasePacks stores what a lazy clone has downloaded, so that other processes can read it and gc can evict it, and
// closes the packs that gc has deleted. A program that keeps a Repository open while it is idle calls it periodically.
func (r *Repository) ReleasePacks() error {
	if err := r.store.Flush(); err != nil {
		return err
	}
	_, err := r.core.ReadHeadRef() // It reads the manifest again, which names the deleted packs.
	return err
}
