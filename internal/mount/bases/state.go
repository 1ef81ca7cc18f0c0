//go:build linux

package bases

// state is how a process has come by its base.
type state uint8

const (
	// stateHint means that the process has only created, moved or begun to change the file. Its stamp is no base.
	stateHint state = iota
	// stateWritten means that the process has saved the path, and has not read it.
	stateWritten
	// stateRedirected is stateWritten for a shell that has redirected a command's output. A shell reads through its children.
	stateRedirected
	// stateMoved is stateWritten after a rename, whose source the process may still replace. The file is then a backup.
	stateMoved
	// stateRead means that the process has read the path. Its later saves keep this state.
	stateRead
)

// event is what has happened to a path, as one process is concerned.
type event uint8

const (
	eventRead event = iota
	eventSave
	// eventCreation stores an empty file, which gives no base, but advances one.
	eventCreation
	// eventRename puts a file at the path that the process has seen at its source, and eventBlindRename one that it has not.
	eventRename
	eventBlindRename
	// eventRedirection says that the last save was a shell's redirection.
	eventRedirection
	// eventChildRead is a descendant's read of another version.
	eventChildRead
	// eventSourceReplaced is the process's replacement of the source of its rename.
	eventSourceReplaced
	// eventDirectoryRename moves the path's directory away, or another one in its place.
	eventDirectoryRename
)

// transitions has the state after each event. One without an entry stays.
var transitions = [...]map[state]state{
	eventRead:            {stateHint: stateRead, stateWritten: stateRead, stateRedirected: stateRead, stateMoved: stateRead},
	eventSave:            {stateHint: stateWritten, stateRedirected: stateWritten, stateMoved: stateWritten},
	eventCreation:        {stateRedirected: stateWritten, stateMoved: stateWritten, stateRead: stateWritten},
	eventRename:          {stateHint: stateMoved, stateWritten: stateMoved, stateRedirected: stateMoved},
	eventBlindRename:     {stateWritten: stateMoved, stateRedirected: stateMoved},
	eventRedirection:     {stateWritten: stateRedirected},
	eventChildRead:       {stateRedirected: stateHint},
	eventSourceReplaced:  {stateMoved: stateHint},
	eventDirectoryRename: {stateMoved: stateWritten},
}

// applyEvent makes the only changes of b.state. After a rename, the caller sets b.move if the state is stateMoved.
func (b *base) applyEvent(e event) {
	if next, isChanged := transitions[e][b.state]; isChanged {
		b.state, b.move = next, nil
	}
}

func (b *base) isHint() bool { return b.state == stateHint }

func (b *base) hasRead() bool { return b.state == stateRead }
