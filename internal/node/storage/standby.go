package storage

// One compactor serves both devices, because a migration spends the space of both. While the bulk device hangs or fails,
// a standby compactor serves the main one alone. journal/standby-compactor.md has the reasons.

// isStandbyNeeded is false while the main device has space, because the standby copies large fragments into packs that do not migrate.
func (s *Store) isStandbyNeeded() bool {
	policy := s.choosePolicy(s.main)
	return policy != busyPolicy && policy != quietPolicy && (s.bulk.queue.isBackgroundStalled() || s.GetCompactionError() != nil)
}
