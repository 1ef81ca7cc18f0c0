package history

// NewGuardPredicate returns a function that reports whether a condition of o replaces the check of its base version for a path.
func (o *Operation) NewGuardPredicate() func(path string) bool {
	guarded := o.findGuardedPaths()
	return guarded.hasPath
}
