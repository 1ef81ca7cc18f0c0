package coordinator

import (
	"errors"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// errStripeAbsent ends a fetch with StripeRequest.endsIfAbsent.
var errStripeAbsent = errors.New("too few members have the stripe")

func (f *stripeFetch) isAbsent() bool {
	return f.errors.FindFailed(nil).Count() > cluster.MemberCount-cluster.DataCount && f.errors.FindFailed(kv.ErrFragmentAbsent) != 0 &&
		!f.request.Range.IsCompleteWith(0)
}

// FetchFileStripe is FetchStripe for a blob in a file of owner. If that has relocated the blob, the range becomes that of its copy.
func FetchFileStripe(env *wire.Environment, owner cluster.AllocationID, request StripeRequest, done func(error)) {
	first, content := request, request.Range
	first.endsIfAbsent = true
	FetchStripe(env, first, func(err error) {
		if !errors.Is(err, errStripeAbsent) {
			done(err)
			return
		}
		options := ReadOptions{Query: history.Query{Kind: history.QueryCopy, Blob: content.Blob}}
		NewCoordinator(env, owner, Options{}).Read(options, func(result *ReadResult, err error) {
			switch {
			case err != nil || result.Answer.File == nil || result.Answer.File.Extents[0].Blob.ID == content.Blob:
				FetchStripe(env, request, done)
			default:
				relocated := result.Answer.File.Extents[0].Blob
				content.ReleaseBuffers()
				request.Allocation, content.Blob = relocated.GetAllocation(owner), relocated.ID
				FetchFileStripe(env, owner, request, done)
			}
		})
	})
}
