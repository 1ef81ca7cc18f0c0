// Package edits keeps the unsaved changes of a mount's files, and says what the save of each may replace.
// It also has what follows a save that fails: the local copy, the name of a conflict copy, and the attempts with an unknown outcome.
package edits
