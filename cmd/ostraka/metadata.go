package main

import (
	"io/fs"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/tools/workingcopy"
)

const linkSuffix = posixattr.LinkSuffix

type fileMetadata = posixattr.Metadata

func makeMetadata(local *workingcopy.Local) fileMetadata {
	return fileMetadata{Mode: local.Mode, HasMode: true, ModTime: local.ModTime.GetTime()}
}

func decodeMetadata(info *client.FileInfo) fileMetadata {
	return posixattr.Decode(info.Path, info.Size, info.Attributes)
}

func isDirectoryMarker(info *client.FileInfo) bool {
	return posixattr.IsDirectoryMarker(info.Path, info.Size)
}

// getLocalName returns the name under which a download creates path.
func getLocalName(path string, metadata fileMetadata) string {
	return posixattr.GetLocalName(path, metadata.Mode&fs.ModeSymlink)
}
