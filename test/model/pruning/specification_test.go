package pruning

import (
	"maps"
	"slices"
	"strings"
)

// identity is one file through its overwrites and renames.
type identity struct {
	// path is empty after a deletion, or once the file of replacement was renamed onto this one.
	path        string
	replacement *identity
}

// file is one version. Its content is its size, which each write chooses anew.
type file struct {
	identity *identity
	content  int64
	version  uint64
}

// earlierVersion names the file that version superseded at path.
type earlierVersion struct {
	path    string
	version uint64
}

type rename struct {
	source, target string
	version        uint64
}

// specification holds what the batches mean.
type specification struct {
	version uint64
	current map[string]file
	earlier map[earlierVersion]file
	renames []rename
	// isUnconfirmed has the content with fewer than 8 holders.
	isUnconfirmed map[int64]bool
}

func (s *specification) removeFile(path string) (removed file, isFound bool) {
	if removed, isFound = s.current[path]; isFound && removed.version < s.version {
		s.earlier[earlierVersion{path, s.version}] = removed
	}
	delete(s.current, path)
	return removed, isFound
}

func (s *specification) writeFile(path string, content int64) {
	previous, isFound := s.removeFile(path)
	if !isFound {
		previous.identity = &identity{path: path}
	}
	s.current[path] = file{previous.identity, content, s.version}
}

func (s *specification) deleteFile(path string) {
	if removed, isFound := s.removeFile(path); isFound {
		removed.identity.path = ""
	}
}

// renameFiles moves all matching files at once.
func (s *specification) renameFiles(source, target string, isPrefix bool) {
	moved := map[string]file{}
	for _, path := range slices.Sorted(maps.Keys(s.current)) {
		if suffix, hasPrefix := strings.CutPrefix(path, source); hasPrefix && (isPrefix || suffix == "") {
			moved[target+suffix], _ = s.removeFile(path)
			s.renames = append(s.renames, rename{path, target + suffix, s.version})
		}
	}
	for path, renamed := range moved {
		if replaced, isFound := s.removeFile(path); isFound {
			*replaced.identity = identity{replacement: renamed.identity}
		}
		renamed.identity.path = path
		s.current[path] = file{renamed.identity, renamed.content, s.version}
	}
}

// findProtectedVersions returns those that must stay: their path's file, or the one that they have become, has other unconfirmed content.
func (s *specification) findProtectedVersions() map[earlierVersion]bool {
	isProtected := map[earlierVersion]bool{}
	for name, earlier := range s.earlier {
		latest := earlier.identity
		for latest.replacement != nil {
			latest = latest.replacement
		}
		for _, path := range []string{name.path, latest.path} {
			if successor := s.current[path]; s.isUnconfirmed[successor.content] && successor.content != earlier.content {
				isProtected[name] = true
			}
		}
	}
	return isProtected
}

// mayStay reports whether an unconfirmed file is at the version's path, or at one that later renames lead to.
func (s *specification) mayStay(name earlierVersion) bool {
	isReached := map[string]bool{name.path: true}
	for _, later := range s.renames {
		if later.version >= name.version && isReached[later.source] {
			isReached[later.target] = true
		}
	}
	for path := range isReached {
		if s.isUnconfirmed[s.current[path].content] {
			return true
		}
	}
	return false
}
