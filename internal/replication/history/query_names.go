package history

import "fmt"

var queryKindNames = [queryKindEnd]string{
	QueryFile: "file", QueryList: "list", QueryState: "state", QueryLog: "log", QueryVersionAtTime: "version-at-time",
	QueryUploads: "uploads", QueryParts: "parts", QueryLocks: "locks", QuerySnapshots: "snapshots", QueryDiff: "diff",
	QueryPathVersions: "path-versions", QueryCopy: "blob-copy",
}

func (k QueryKind) String() string {
	if k < queryKindEnd && queryKindNames[k] != "" {
		return queryKindNames[k]
	}
	return fmt.Sprintf("query kind %d", uint8(k))
}
