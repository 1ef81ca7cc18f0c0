package record

// HistoryReport is what a client saw of one version, through a watch or in a snapshot.
type HistoryReport struct {
	Allocation string `json:"allocation"`
	Version    uint64 `json:"version"`

	// A watch of Prefix has Changes at Version, and no event between that and After.
	Prefix  string          `json:"prefix,omitempty"`
	After   uint64          `json:"after,omitempty"`
	Changes []WatchedChange `json:"changes,omitempty"`

	// Snapshot is empty for a watch. RequestedAt precedes its creation.
	Snapshot    string `json:"snapshot,omitempty"`
	RequestedAt int64  `json:"requested_at,omitempty"`
	// FileVersions has each path of one directory, with 0 for an absent file.
	FileVersions map[string]uint64 `json:"file_versions,omitempty"`

	// Failure describes an error that no fault justifies, or content that differs from its ETag.
	Failure string `json:"failure,omitempty"`
}

// WatchedChange is one event.
type WatchedChange struct {
	Kind   Kind   `json:"kind"`
	Path   string `json:"path"`
	Source string `json:"source,omitempty"`
}
