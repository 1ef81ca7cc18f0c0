package transfer

import "context"

type observerKey struct{}

// WithDownloadObserver returns a context whose downloads call observe before and after the wait for each fetch,
// on their receiver's goroutine. An error of observe ends the download.
func WithDownloadObserver(ctx context.Context, observe func() error) context.Context {
	return context.WithValue(ctx, observerKey{}, observe)
}

func notifyObserver(ctx context.Context) error {
	if observe, isFound := ctx.Value(observerKey{}).(func() error); isFound {
		return observe()
	}
	return nil
}
