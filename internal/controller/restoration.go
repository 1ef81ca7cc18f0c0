package controller

import (
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/control"
)

const (
	// restoredSerialGap and restoredIDGap exceed what the lost controllers can have issued beyond a survivor's state.
	restoredSerialGap = 1 << 32
	restoredIDGap     = 100_000
)

// restoration is one use of Config.IsSoleSurvivor. The changes between its two serials are lost.
type restoration struct {
	SurvivingSerial uint64 `json:"surviving_serial"`
	NextSerial      uint64 `json:"next_serial"`
}

// skipLostValues keeps a survivor from issuing a serial or an ID again. The time separates two restorations of one image.
func (h *header) skipLostValues(now time.Time) {
	skip := func(serial uint64) uint64 { return max(serial+restoredSerialGap, uint64(max(now.UnixMicro(), 0))) }
	h.Restorations = append(h.Restorations, restoration{SurvivingSerial: h.ChangeSerial, NextSerial: skip(h.ChangeSerial)})
	h.ChangeSerial, h.LastSerial = skip(h.ChangeSerial), skip(h.LastSerial)
	h.LastNodeID += restoredIDGap
	h.LastGatewayID += restoredIDGap
}

// includesChange reports whether the state has every change up to serial.
func (h *header) includesChange(serial uint64) bool {
	return serial <= h.ChangeSerial && !slices.ContainsFunc(h.Restorations, func(r restoration) bool { return r.SurvivingSerial < serial && serial < r.NextSerial })
}

// wasRestoredAfter reports whether a client at serial has its revision from before a restoration, which reuses revisions.
func (h *header) wasRestoredAfter(serial uint64) bool {
	return len(h.Restorations) > 0 && serial < h.Restorations[len(h.Restorations)-1].NextSerial
}

// recordRestoration runs while the member is alone in its cluster, and before it serves any request.
func (m *etcdMember) recordRestoration(ctx context.Context) error {
	select {
	case <-m.etcd.Server.ReadyNotify():
	case <-ctx.Done():
		return ctx.Err()
	}
	response, err := m.client.Get(ctx, headerKey)
	if err != nil || len(response.Kvs) == 0 {
		return err
	}
	restored, err := decodeHeader(response.Kvs[0].Value)
	if err != nil {
		return err
	}
	restored.skipLostValues(time.Now())
	_, err = m.client.Put(ctx, headerKey, encodeRecord(restored))
	return err
}

// checkNoChangeIsLost stops a node that has seen a later state than the controllers have. With an earlier map it
// could erase groups that it has joined, vote in groups that it has left, and honour revoked keys.
func (c *controller) checkNoChangeIsLost(ctx context.Context, from caller, serial uint64) error {
	if from.kind != nodes || c.acceptsLostChanges {
		return nil
	}
	return c.mirror.verify(ctx, func(s *state) error {
		if s.header.includesChange(serial) {
			return nil
		}
		return control.NewError(control.ErrSuperseded,
			"the controllers lack changes that %s has seen. Restore them from a later copy, or accept the loss with `ostraka controller --accept-lost-changes`", from.Peer)
	})
}
