package plan

import "slices"

// Entry is what the record has about one File. The zero value means nothing.
type Entry struct {
	Base *Base
	// Earlier has the other contents that Base had. It outlives Base, so that a backup undoes no deletion.
	Earlier []EarlierBase
	// IsFetched means that Base includes a change from elsewhere, which arrived in the directory that holds the file.
	IsFetched bool
	// IsMigrated means that Base comes from an earlier release, whose record could outlive its directory. It authorizes no deletion.
	IsMigrated bool
	Doubt      Doubt
	Intent     Intent
}

// EarlierBase is content that a file had on both sides.
type EarlierBase struct {
	Size    int64
	ModTime Timestamp
	Digest  Digest
	// PrecedesFetch means that a return to this content would revert a change from elsewhere.
	PrecedesFetch bool
}

// Doubt is the reason why the local file may not derive from its Base. Both sides then count as edited.
type Doubt uint8

// The values of Doubt, which are stored.
const (
	NoDoubt Doubt = iota
	// EarlierContent means that the file had the content of an EarlierBase.
	EarlierContent
	// InBackup means that the file differed, or was absent, in a directory that was restored from a backup.
	InBackup
	// Interrupted means that a command may have transferred the file without recording the result.
	Interrupted
	// Merged means that another copy of the working copy was merged into this one, so the file may be an edit of an earlier Base.
	Merged
)

// Intent is saved before a transfer begins, and removed with its result. The zero value means none.
type Intent struct {
	IsUpload, IsDownload bool
	// Destination identifies the state that the transfer replaces. For an upload to an absent path, the second element
	// is one more than a version of the allocation that precedes it. An earlier release has left that 0.
	Destination [2]uint64
}

// GetCreationBase returns the version that precedes an upload with File.IsRepeatedCreation.
func (i *Intent) GetCreationBase() uint64 { return i.Destination[1] - 1 }

// SetCreationBase follows BeginTransfer of an upload to an absent path. It keeps the version of an interrupted one.
func (f *File) SetCreationBase(version uint64) {
	if !f.IsRepeatedCreation {
		f.Intent.Destination[1] = version + 1
	}
}

func (f *File) makeIntent(isUpload bool) Intent {
	intent := Intent{IsUpload: isUpload, IsDownload: !isUpload}
	if isUpload && f.Stored != nil {
		intent.Destination[0] = f.Stored.Version
	} else if !isUpload && f.Local != nil {
		intent.Destination = [2]uint64{f.Local.Inode, uint64(f.Local.ChangeTime)}
	}
	return intent
}

// BeginTransfer sets the Intent of f.
func (f *File) BeginTransfer(isUpload bool) {
	if isUpload && classifyStored(f) != edited && f.equalsBase() {
		return // It stores only a new time, so the Base stays true.
	}
	if !isUpload || !f.IsRepeatedCreation {
		f.Intent = f.makeIntent(isUpload)
	}
	// An upload that resolves a conflict can have merged the stored change.
	f.IsFetched = f.IsFetched || (f.Stored != nil && classifyStored(f) == edited)
}

// ResolveIntent handles the Intent of a killed command. If its destination is unchanged, the transfer has not happened.
// That of an upload stays, because its write can still be committed.
func (f *File) ResolveIntent() {
	if f.Intent == (Intent{}) {
		return
	}
	f.IsRepeatedCreation = f.Intent.IsUpload && f.Stored == nil && f.Intent.Destination[0] == 0 && f.Intent.Destination[1] != 0
	if !f.IsRepeatedCreation && f.Intent != f.makeIntent(f.Intent.IsUpload) {
		f.Doubt, f.Intent = Interrupted, Intent{}
	} else if f.Intent.IsDownload {
		f.Intent = Intent{}
	}
}

func (f *File) makeBase() *Base {
	base := &Base{Local: *f.Local, Version: f.Stored.Version, ContentID: f.Stored.getContentID(), StoredMode: f.Stored.Mode}
	if base.Local.Digest == (Digest{}) && f.Base != nil && f.Local.HasSameStat(&f.Base.Local) {
		base.Local.Digest = f.Base.Local.Digest
	}
	return base
}

// SetBase records that both sides have the same content. Unless isUpload, a difference from the previous Base comes from elsewhere.
func (f *File) SetBase(isUpload bool) {
	base, previous := f.makeBase(), f.Base
	hasNewContent := previous == nil || previous.Local.Digest != base.Local.Digest
	if hasNewContent {
		f.archiveBase(!isUpload)
		f.AllowContent(base.Local.Digest)
	}
	isFetched := f.IsFetched || (!isUpload && (hasNewContent || previous.StoredMode != base.StoredMode))
	f.Entry = Entry{Base: base, Earlier: f.Earlier, IsFetched: isFetched}
}

// DeleteBase records that the file is gone. After isUpload, its last content may return as a new file.
func (f *File) DeleteBase(isUpload bool) {
	f.archiveBase(!isUpload)
	f.Entry = Entry{Earlier: slices.DeleteFunc(f.Earlier, func(earlier EarlierBase) bool {
		return !earlier.PrecedesFetch || earlier.Size == 0 // All lock files have the same content.
	})}
}

func (e *Entry) archiveBase(isFetch bool) {
	if e.Base != nil && e.Base.Local.Digest != (Digest{}) {
		e.Earlier = append(e.Earlier, EarlierBase{Size: e.Base.Local.Size, ModTime: e.Base.Local.ModTime, Digest: e.Base.Local.Digest})
	}
	for index := range e.Earlier {
		e.Earlier[index].PrecedesFetch = e.Earlier[index].PrecedesFetch || isFetch
	}
}

// HasStoredContent reports whether the file had the content with digest on both sides at some time.
func (e *Entry) HasStoredContent(digest Digest) bool {
	isEarlier := slices.ContainsFunc(e.Earlier, func(earlier EarlierBase) bool { return earlier.Digest == digest })
	return isEarlier || (e.Base != nil && e.Base.Local.Digest == digest)
}

// AllowContent makes a local file with digest an edit, although an EarlierBase has that content.
func (e *Entry) AllowContent(digest Digest) {
	e.Earlier = slices.DeleteFunc(e.Earlier, func(earlier EarlierBase) bool { return earlier.Digest == digest })
}
