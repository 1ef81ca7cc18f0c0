package storage

// GetUsableSpace is GetUsage without a call to the index. usableBytes is about the Used at which the store refuses saves.
func (s *Store) GetUsableSpace() (usage Usage, usableBytes int64) {
	s.sampleFreeSpaceIfDue()
	last := s.getLastDevice()
	usage = Usage{last.getCapacity(), s.getUsedBytes(), last.getAvailableBytes(), last.getFilesystemFreeBytes()}
	return usage, max(last.getUsedBytes()+usage.Available-2*last.getReserveSize(), 0)
}

// IsNearlyFull implements kv.Store. Its margin is half a reserve.
func (s *Store) IsNearlyFull() bool {
	d := s.getLastDevice()
	return d.getAvailableBytes()+d.forecast.totalBytes.Load() < d.getWorkspaceSize()+3*d.getReserveSize()/2
}

// GetIndexSpace returns the size of the index, and the capacity of its device.
func (s *Store) GetIndexSpace() (indexBytes, deviceBytes int64) {
	return s.main.indexSize.Load(), s.main.getCapacity()
}
