package store

// ConfirmManifest makes the current state durable, if the process that wrote it was killed before its sync.
func (s *Store) ConfirmManifest() error {
	current, err := s.refreshManifest()
	if err != nil || current.confirmed {
		return err
	}
	return s.Flush()
}
