package history

// FindCheckedTargets returns the paths without a condition at which the operation puts, copies or renames a file.
func (o *Operation) FindCheckedTargets() map[string]bool {
	targets, guarded := map[string]bool{}, o.findGuardedPaths()
	for index := range o.Changes {
		change := &o.Changes[index]
		storesFile := change.Kind == ChangePut || change.Kind == ChangeCopy || change.Kind == ChangeRename
		if storesFile && !guarded.hasPath(change.Path) {
			targets[change.Path] = true
		}
	}
	return targets
}

// ListChangedPaths returns the paths that the batch has certainly changed. The log does not name those under a prefix.
func (e *LogEntry) ListChangedPaths() (paths []string) {
	for index, result := range e.Results {
		if result.Status != StatusOK || result.Duplicate || result.FileCount == 0 {
			continue
		}
		changes := e.Batch.Operations[index].Changes
		for changeIndex := range changes {
			change := &changes[changeIndex]
			if change.Kind.writesFiles() && !change.Kind.IsPrefix() && (!change.IgnoreAbsent || len(changes) == 1) {
				paths = append(paths, change.Path)
			}
			if change.Kind == ChangeRename {
				paths = append(paths, change.Source)
			}
		}
	}
	return paths
}
