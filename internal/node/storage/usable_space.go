package storage

// GetUsableSpace is GetUsage without a call to the index. usableBytes is about the Used at which the store refuses saves.
func (s *Store) GetUsableSpace() (usage Usage, usableBytes int64) {
	s.sampleFreeSpaceIfDue()
	last := s.getLastDevice()
	usage = Usage{last.getCapacity(), s.getUsedBytes(), last.getAvailableBytes(), last.getFilesystemFreeBytes()}
	return usage, max(last.getUsedBytes()+usage.Available-2*last.getReserveSize(), 0)
}

// IsNearlyFull reports whether less than half a reserve of new data fits before space is low. It is as cheap as GetSpaceLevel.
func (s *Store) IsNearlyFull() bool {
	d := s.getLastDevice()
	return d.forecast.totalBytes.Load()+d.getAvailableBytes()-d.getWorkspaceSize() < d.getReserveSize()*3/2
}
