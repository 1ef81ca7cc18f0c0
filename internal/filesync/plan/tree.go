package plan

import (
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
)

// typeSet holds the file types that one side has under one name. An allocation can have several.
type typeSet uint8

var typeBits = map[fs.FileMode]typeSet{0: 1, fs.ModeSymlink: 2, fs.ModeDir: 4}

// PlanTree sets the Action of each file. files must include what the destination has at or below each name of the source.
func (p Policy) PlanTree(files []*File) {
	for _, f := range files {
		f.Action = p.DecideFile(f)
	}
	for name, group := range p.findTypeChanges(files) {
		p.planTypeChange(name, group)
	}
	if p.IsUpload && !p.Force {
		keepDeletedDirectories(files)
	}
}

// keepDeletedDirectories stores no marker for a directory that has only recorded files which are gone from the allocation.
// It has no Base of its own if it was stored without a marker. A directory precedes its content in files.
func keepDeletedDirectories(files []*File) {
	hasBaseBelow, hasStoredBelow := map[string]bool{}, map[string]bool{}
	for _, f := range slices.Backward(files) {
		isNewDirectory := f.Type.IsDir() && f.Action == Transfer && f.Stored == nil && f.Base == nil && f.Name != ""
		if isNewDirectory && hasBaseBelow[f.Name] && !hasStoredBelow[f.Name] {
			f.Action = Keep
		}
		parent := GetParentName(f.Name)
		hasBaseBelow[parent] = hasBaseBelow[parent] || hasBaseBelow[f.Name] || f.Base != nil
		hasStoredBelow[parent] = hasStoredBelow[parent] || hasStoredBelow[f.Name] || f.Stored != nil || f.Action == Transfer
	}
}

// PlanIfAbsent is PlanTree for an upload in which each stored name is a conflict, whatever its type.
// A directory on both sides is none, and does not change.
func (p Policy) PlanIfAbsent(files []*File) {
	p.PlanTree(files) // It sets ReplacedName.
	for _, f := range files {
		f.Action = Ignore
		switch {
		case f.Local == nil:
		case f.Stored == nil && f.ReplacedName == "":
			f.Action = Transfer
		case f.Stored == nil || !f.Type.IsDir():
			f.Action = Conflict
		}
	}
}

// IterateParents yields the names of the directories above name, outermost first, without the top directory.
func IterateParents(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range len(name) {
			if name[index] == '/' && !yield(name[:index]) {
				return
			}
		}
	}
}

// GetParentName returns the name of the directory that contains name, which is empty for the top directory.
func GetParentName(name string) string {
	parent, _ := path.Split(name)
	return strings.TrimSuffix(parent, "/")
}

// findTypeChanges returns each name that has a type at the destination which it lacks at the source, with the files at or below it.
func (p Policy) findTypeChanges(files []*File) map[string][]*File {
	// Only a file that exists at the destination alone can have such a type, and most commands meet none.
	surplusTypes := map[string]typeSet{}
	for _, f := range files {
		if hasSource, hasDestination := p.findSides(f); hasDestination && !hasSource {
			addTypes(surplusTypes, f)
		}
	}
	if len(surplusTypes) == 0 {
		return nil
	}
	sourceTypes := map[string]typeSet{}
	for _, f := range files {
		if hasSource, _ := p.findSides(f); hasSource {
			addTypes(sourceTypes, f)
		}
	}
	hasTypeChange := func(name string) bool { return sourceTypes[name] != 0 && surplusTypes[name]&^sourceTypes[name] != 0 }
	groups := map[string][]*File{}
	for _, f := range files {
		names := append(slices.Collect(IterateParents(f.Name)), f.Name)
		if index := slices.IndexFunc(names, hasTypeChange); index >= 0 {
			groups[names[index]] = append(groups[names[index]], f)
		}
	}
	return groups
}

func addTypes(types map[string]typeSet, f *File) {
	types[f.Name] |= typeBits[f.Type]
	for parent := range IterateParents(f.Name) {
		types[parent] |= typeBits[fs.ModeDir]
	}
}

// planTypeChange replaces the destination's files in group with the source's, or leaves all of them.
func (p Policy) planTypeChange(name string, group []*File) {
	decision := p.decideTypeChange(group)
	for _, f := range group {
		f.ReplacedName = name
		hasSource, hasDestination := p.findSides(f)
		// No history could restore such a file, so even Force leaves it, and with it the directory.
		isUnrecordedContent := !p.IsUpload && f.Base == nil && f.Name != name && !f.Type.IsDir()
		switch {
		case hasSource && hasDestination:
		case hasSource:
			f.Action = decision
		case hasDestination && decision == Transfer && !isUnrecordedContent:
			f.Action = Delete
		default:
			f.Action = Ignore
		}
		if hasSource && decision != Transfer && decision != Keep {
			f.Action = decision
		}
	}
}

func (p Policy) decideTypeChange(group []*File) Action {
	var isSourceEdited, isDestinationEdited, isPartlyReplaced, hasBase, hasDirectory bool
	for _, f := range group {
		hasSource, hasDestination := p.findSides(f)
		source, destination := p.classifySides(f)
		switch {
		case hasSource:
			isSourceEdited = isSourceEdited || source == edited
			isPartlyReplaced = isPartlyReplaced || hasDestination
		case hasDestination && !f.Type.IsDir():
			isDestinationEdited = isDestinationEdited || destination == edited || f.IsMigrated
		}
		hasBase = hasBase || f.Base != nil
		hasDirectory = hasDirectory || f.Type.IsDir() || f.Name != group[0].Name
	}
	isDestinationEdited = isDestinationEdited || p.hasUnrecordedDirectory(group)
	// An interrupted command can leave both types. The next one completes the replacement.
	isReplacementNeeded := isSourceEdited || isPartlyReplaced
	switch {
	case p.Force, isReplacementNeeded && !isDestinationEdited:
		return Transfer
	case !isSourceEdited:
		return Keep
	case hasDirectory && !hasBase:
		return Blocked
	default:
		return Conflict
	}
}

// hasUnrecordedDirectory reports whether only the destination has a directory without a Base at or below it.
func (p Policy) hasUnrecordedDirectory(group []*File) bool {
	hasBaseBelow := map[string]bool{}
	for _, f := range group {
		for parent := range IterateParents(f.Name) {
			hasBaseBelow[parent] = hasBaseBelow[parent] || f.Base != nil
		}
	}
	return slices.ContainsFunc(group, func(f *File) bool {
		hasSource, _ := p.findSides(f)
		return !hasSource && f.Type.IsDir() && f.Base == nil && !hasBaseBelow[f.Name]
	})
}
