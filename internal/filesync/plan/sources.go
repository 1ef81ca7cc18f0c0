package plan

import "path"

// sourceKey includes the extension, because a renamed file keeps its content type.
type sourceKey struct {
	size      int64
	extension string
	digest    Digest
}

func (f *File) isRenameSource() bool {
	return f.IsDeletion() && f.Type.IsRegular() && f.ReplacedName == "" && classifyStored(f) != edited && f.Base.Local.Size > 0
}

func (f *File) isRenameTarget() bool {
	return f.Action == Transfer && f.Type.IsRegular() && f.ReplacedName == "" && f.Stored == nil
}

// mayRename is false if source would raise the base version of a repeated creation, and so hide a deletion of f.
func (f *File) mayRename(source *File) bool {
	return !f.IsRepeatedCreation || source.Stored.Version <= f.Intent.GetCreationBase()
}

// FindRenameCandidates returns the files of a planned upload whose Local.Digest FindSources needs.
func FindRenameCandidates(files []*File) (candidates []*File) {
	isDeleted := map[sourceKey]bool{}
	for _, f := range files {
		if f.isRenameSource() {
			isDeleted[sourceKey{size: f.Base.Local.Size, extension: path.Ext(f.Name)}] = true
		}
	}
	for _, f := range files {
		if f.isRenameTarget() && isDeleted[sourceKey{size: f.Local.Size, extension: path.Ext(f.Name)}] {
			candidates = append(candidates, f)
		}
	}
	return candidates
}

// FindSources sets the Source of each upload whose content is stored already, under its own name or under one that the plan deletes.
func FindSources(files []*File) {
	deleted := map[sourceKey][]*File{}
	for _, f := range files {
		if f.isRenameSource() && f.Base.Local.Digest != (Digest{}) {
			key := sourceKey{f.Base.Local.Size, path.Ext(f.Name), f.Base.Local.Digest}
			deleted[key] = append(deleted[key], f)
		}
	}
	for _, f := range files {
		if f.isRenameTarget() {
			if key := (sourceKey{f.Local.Size, path.Ext(f.Name), f.Local.Digest}); len(deleted[key]) > 0 && f.mayRename(deleted[key][0]) {
				f.Source, deleted[key] = deleted[key][0], deleted[key][1:]
			}
		} else if f.isOwnSource() {
			f.Source = f
		}
	}
}

func (f *File) isOwnSource() bool {
	return f.Action == Transfer && f.Type.IsRegular() && classifyStored(f) != edited && f.hasBaseDigest()
}

// KeepsStoredContent reports whether a planned upload sends no content for f, because its own path has the same.
func (f *File) KeepsStoredContent() bool {
	return (f.Action == Adopt && !f.Type.IsDir()) || f.isOwnSource()
}
