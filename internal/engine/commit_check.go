package engine

import "context"

type commitCheckKey struct{}

// WithCommitCheck returns a context whose writes call check after their lookups and reads, just before the submission.
// A write returns the error of check, and is not applied. Concurrent writes call check concurrently.
func WithCommitCheck(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, commitCheckKey{}, check)
}

func runCommitCheck(ctx context.Context) error {
	if check, found := ctx.Value(commitCheckKey{}).(func() error); found {
		return check()
	}
	return nil
}
