package engine

// GetClusterID returns a string that differs between clusters.
func (e *Engine) GetClusterID() string { return e.credentials.GetClusterID() }
