package state

import (
	"strings"
	"testing"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

func TestFormatOfAHandover(t *testing.T) {
	members := strings.Repeat(`,{"node":1,"join_epoch":2,"handover_epoch":3}`, 10)[1:]
	requireRoundTrip[cluster.Group](t, `{"id":1,"epoch":4,"members":[`+members+`],"incoming":{"node":5,"slot":6},"stop_epoch":4}`)
}
