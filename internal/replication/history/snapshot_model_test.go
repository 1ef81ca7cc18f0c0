package history

import "slices"

type modelSnapshot struct {
	name string
	// deletionVersion is 0 while the snapshot exists.
	version, deletionVersion uint64
}

func (m *model) listPinnedVersions() (versions []uint64) {
	for _, snapshot := range m.snapshots {
		if snapshot.deletionVersion == 0 || snapshot.deletionVersion > m.horizon {
			versions = append(versions, snapshot.version)
		}
	}
	return versions
}

func (m *model) listReadableVersions() []map[string]File {
	readable := slices.Clone(m.versions[m.horizon:])
	for _, version := range m.listPinnedVersions() {
		readable = append(readable, m.versions[version])
	}
	return readable
}

func (m *model) changeSnapshot(change Change) Status {
	index := slices.IndexFunc(m.snapshots, func(s modelSnapshot) bool { return s.name == change.Snapshot.Name && s.deletionVersion == 0 })
	if change.Version == CurrentVersion {
		change.Version = m.getBatchVersion() - 1
	}
	switch {
	case change.Kind == ChangeDeleteSnapshot && index < 0:
		return StatusNoSuchSnapshot
	case change.Kind == ChangeDeleteSnapshot:
		m.snapshots[index].deletionVersion = m.getBatchVersion()
	case m.checkVersion(change.Version) != StatusOK:
		return m.checkVersion(change.Version)
	case index >= 0:
		return StatusSnapshotExists
	default:
		m.snapshots = append(m.snapshots, modelSnapshot{name: change.Snapshot.Name, version: change.Version})
	}
	return StatusOK
}

// addSnapshotUse sometimes makes change create or delete a snapshot, or read the version of one.
func (g *generator) addSnapshotUse(change *Change, state *State) {
	if g.drawOneIn(4) {
		change.Kind = chooseElement(g, ChangeCreateSnapshot, ChangeCreateSnapshot, ChangeDeleteSnapshot, ChangeCopyVersion, ChangePrune)
		change.Snapshot = &Snapshot{Name: chooseElement(g, "a", "a", "a", "ab", "ab", "c", "d")}
	}
	if change.Kind != ChangePrune && g.drawOneIn(2) {
		change.Version = chooseElement(g, g.snapshotVersions[max(0, len(g.snapshotVersions)-12):]...)
	}
	if change.Kind == ChangeCreateSnapshot {
		change.Version = chooseElement(g, change.Version, CurrentVersion)
		g.snapshotVersions = append(g.snapshotVersions, min(change.Version, state.Head.Version))
	}
}
