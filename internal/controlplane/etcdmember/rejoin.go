package etcdmember

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	startRetryInterval = 100 * time.Millisecond
	startLogInterval   = 5 * time.Second
	// maxUnfinishedStarts in a row suggest damage on which etcd panics without a log entry.
	maxUnfinishedStarts = 2
	// damageTimeout ends a process whose etcd has failed to start and that nobody admits. The cause may be transient, such as a
	// full disk, and only a new process can open the directory again.
	damageTimeout = 10 * time.Second
	// ExchangeInterval is half of the greatest age of a copy of a disk that positions do not reveal.
	ExchangeInterval = 250 * time.Millisecond
	// promotionTimeout bounds the time for which a learner's request delays the exchange of positions.
	promotionTimeout = 2 * time.Second
)

var (
	errTooFewAnswers = errors.New("too few of the other controllers answer to verify the data directory")
	errNotAdmitted   = errors.New("no majority of the controllers has admitted this one again")
)

// StartMember starts etcd on the data directory if the other controllers confirm that
// it is current. Otherwise it starts an empty learner, which does not vote until it has caught up.
// journal/control-plane.md has the reasons.
func (p *PeerPort) StartMember(ctx context.Context, etcdConfig *embed.Config) (*Member, error) {
	if err := p.inspectRaftLog(); err != nil {
		return nil, err
	}
	defer p.hasLostState.Store(false)
	lastIntactTime := time.Now()
	for logAt := time.Now().Add(startLogInterval); ; time.Sleep(startRetryInterval) {
		member, err := p.TryStartMember(ctx, *etcdConfig)
		if p.damage == nil {
			lastIntactTime = time.Now()
		}
		switch {
		case err == nil:
			if err := p.finishRestoration(ctx, member); err != nil {
				member.Close()
				return nil, fmt.Errorf("record the restoration from this controller: %w", err)
			}
			p.member.Store(member)
			return member, nil
		case ctx.Err() != nil || len(p.Config.Peers) == 1:
			return nil, err
		case time.Since(lastIntactTime) > damageTimeout:
			return nil, fmt.Errorf("%w; check the disk's space and errors, and start the controller again", err)
		case time.Now().After(logAt):
			p.Config.Logger.Warn("waiting for the other controllers", "error", err)
			logAt = time.Now().Add(startLogInterval)
		}
	}
}

// observeFormerMembers makes the others rejoin a sole survivor even if it has never seen their positions. An
// empty one would otherwise start as a founding member, under an ID that the restoration removes.
func observeFormerMembers(config *Config, file *PositionFile) error {
	if !config.IsSoleSurvivor || !HasEtcdLog(config) {
		return nil
	}
	return file.Update(func(own *Positions) {
		for name := range config.Peers {
			if name != config.Name {
				own.Observed[name] = max(own.Observed[name], 1)
			}
		}
	})
}

// HasEtcdLog reports whether the data directory has a Raft log.
func HasEtcdLog(config *Config) bool {
	return wal.Exist(filepath.Join(GetEtcdDirectory(config), "member", "wal"))
}

// finishRestoration precedes the rejoin of the other controllers.
func (p *PeerPort) finishRestoration(ctx context.Context, member *Member) error {
	if !p.Positions.Load().IsRestoring {
		return nil
	}
	if err := member.recordRestoration(ctx); err != nil {
		return err
	}
	return p.Positions.Update(func(own *Positions) { own.IsRestoring = false })
}

// TryStartMember is one attempt of StartMember.
func (p *PeerPort) TryStartMember(ctx context.Context, etcdConfig embed.Config) (*Member, error) {
	own, otherCount := p.Positions.Load(), len(p.Config.Peers)-1
	allAnswers, failures := p.fetchPositions(ctx)
	p.majorityStartTerm = findMajorityStartTerm(allAnswers, len(p.Config.Peers))
	emptyCount := 0
	for _, answer := range allAnswers {
		if answer.Position == 0 {
			emptyCount++
		}
	}
	answers, isEmpty := allAnswers, !HasEtcdLog(p.Config)
	if !isEmpty {
		answers = selectGeneration(allAnswers, own.Generation)
	}
	observed := findObservedPosition(answers, p.Config.Name)
	hasPeerWithState := len(allAnswers) > emptyCount
	lostState := cmp.Or(p.findLostState(own, observed, isEmpty, hasPeerWithState), p.checkVerdicts(ctx, own, answers))
	p.hasLostState.Store(lostState != nil)
	if cause := cmp.Or(lostState, p.checkTornLog(own, allAnswers)); cause != nil {
		return p.Rejoin(ctx, etcdConfig, allAnswers, cause)
	}
	lacksMajority := len(answers) < (otherCount+1)/2
	if lacksMajority && len(answers) < len(allAnswers) {
		return p.Rejoin(ctx, etcdConfig, allAnswers, errOtherGeneration)
	}
	isSoleSurvivor := (p.Config.IsSoleSurvivor || own.IsRestoring) && !hasPeerWithState
	// Two empty controllers must not form a new cluster while the one with the data is down.
	if lacksMajority || ((isEmpty || isSoleSurvivor) && len(allAnswers) < otherCount) {
		return nil, fmt.Errorf("%w: %w", errTooFewAnswers, errors.Join(failures...))
	}
	if isEmpty {
		if err := p.agreeOnBackup(answers); err != nil {
			return nil, err
		}
		if err := p.agreeOnGeneration(answers); err != nil {
			return nil, err
		}
	}
	if own.UnfinishedStarts >= maxUnfinishedStarts && otherCount > 0 {
		member, err := p.Rejoin(ctx, etcdConfig, allAnswers, errors.New("etcd has crashed on the data directory repeatedly"))
		if !errors.Is(err, errNotAdmitted) {
			return member, err
		}
	}
	// The option does nothing while another controller has state, so it cannot split a working cluster.
	etcdConfig.ForceNewCluster = isSoleSurvivor && !isEmpty && emptyCount == otherCount
	member, err := p.StartVoter(etcdConfig)
	if err != nil {
		return p.Rejoin(ctx, etcdConfig, allAnswers, err)
	}
	return member, nil
}

// findLostState returns nil unless the data directory is known not to be current.
func (p *PeerPort) findLostState(own Positions, observed uint64, isEmpty, hasPeerWithState bool) error {
	switch {
	case own.IsLost:
		return errors.New("data directory is old")
	case isEmpty && max(observed, own.Position) > 0:
		return errors.New("data directory is empty")
	case own.IsRestoring && hasPeerWithState:
		// etcd may have removed the other members already, and would then run as a second cluster.
		return errors.New("a start as the sole survivor was interrupted, and another controller has state now")
	case own.Position < observed:
		return fmt.Errorf("data directory is old: its position is %d, and the controller had reached %d", own.Position, observed)
	default:
		return cmp.Or(p.truncation, p.damage)
	}
}

// checkVerdicts returns nil unless the running controllers would refuse this one's member.
func (p *PeerPort) checkVerdicts(ctx context.Context, own Positions, answers map[string]Positions) error {
	for _, answer := range answers {
		if answer.Reply.IsRemoved {
			return errors.New("an unfinished rejoin has removed this controller's member")
		}
	}
	if p.checkDivergence(ctx, own, answers) != nil || p.isDisputed.Load() {
		return errDiverged
	}
	return nil
}

// StartVoter starts etcd on the data directory as it is.
func (p *PeerPort) StartVoter(etcdConfig embed.Config) (*Member, error) {
	err := p.Positions.Update(func(own *Positions) {
		own.UnfinishedStarts++
		own.IsRestoring = etcdConfig.ForceNewCluster
		if own.IsRestoring {
			// etcd drops the entries above the stored commit index.
			own.Generation, own.SyncedIndex, own.logIdentity = rand.Text(), 0, logIdentity{}
		}
		// A founder derives etcd's cluster ID from the token, and etcd refuses the messages of another cluster.
		etcdConfig.InitialClusterToken += own.Generation
	})
	if err != nil {
		return nil, err
	}
	member, err := startEtcd(&etcdConfig, p.Config, p.Positions)
	// A failed start can keep a lock in the log's directory, on which the next member of this process would block.
	if errors.Is(err, ErrDamaged) || (err != nil && HasEtcdLog(p.Config)) {
		p.damage = err
	}
	return member, err
}

// Rejoin changes nothing on the disk until the other controllers have made this one a learner.
func (p *PeerPort) Rejoin(ctx context.Context, etcdConfig embed.Config, answers map[string]Positions, cause error) (*Member, error) {
	if len(p.Config.Peers) == 1 {
		return nil, cause
	}
	// A full filesystem may be the only cause, and would fail the learner after its state is discarded.
	if err := checkFreeSpace(p.Config, MinFreeBytesForNewLog); err != nil {
		return nil, fmt.Errorf("%w, and %w: %w", cause, errNotAdmitted, err)
	}
	admission, err := p.RequestRejoin(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w, and %w: %w", cause, errNotAdmitted, err)
	}
	p.Config.Logger.Warn("rejoining the other controllers with an empty state", "cause", cause)
	observed := findObservedPosition(selectGeneration(answers, admission.Generation), p.Config.Name)
	if err := p.DiscardState(etcdConfig.Dir, admission.Generation, observed); err != nil {
		return nil, err
	}
	// etcd requires exactly the present members, and another controller may have yet to rejoin.
	members := slices.DeleteFunc(strings.Split(etcdConfig.InitialCluster, ","), func(member string) bool {
		_, peerURL, _ := strings.Cut(member, "=")
		return !slices.Contains(admission.PeerURLs, peerURL)
	})
	etcdConfig.InitialCluster, etcdConfig.ClusterState, etcdConfig.ForceNewCluster = strings.Join(members,
		","), embed.ClusterStateFlagExisting, false
	p.damage, p.truncation = nil, nil
	return startEtcd(&etcdConfig, p.Config, p.Positions)
}

// DiscardState keeps the last discarded directory for inspection. The new position makes every earlier copy old.
func (p *PeerPort) DiscardState(directory, generation string, observed uint64) error {
	// The directory of an unfinished rejoin has nothing that the others lack.
	obsolete := directory + ".unusable"
	if p.Positions.Load().IsRejoining {
		obsolete = directory
	}
	if err := os.RemoveAll(obsolete); err != nil {
		return err
	}
	if err := os.Rename(directory, directory+".unusable"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return p.Positions.Update(func(own *Positions) {
		if own.Generation != generation {
			own.Generation, own.Position, own.Observed = generation, 0, map[string]uint64{}
		}
		own.Position, own.IsLost, own.IsRestoring = max(own.Position, observed)+1, false, false
		// What a diverged controller has recorded would make the others look old.
		clear(own.Observed)
		own.IsRejoining, own.HasTornLog, own.SyncedIndex, own.logIdentity = true, false, 0, logIdentity{}
	})
}

// exchangePositions stores this controller's position and those of the others. It also completes a rejoin.
func (p *PeerPort) exchangePositions(ctx context.Context) error {
	for len(p.Config.Peers) > 1 {
		peerAddresses(p.Config.Peers).correctRunningMembers(p.member.Load())
		own := p.Positions.Load()
		allAnswers, _ := p.fetchPositions(ctx)
		answers := selectGeneration(allAnswers, own.Generation)
		if otherGenerationCount := len(allAnswers) - len(answers); otherGenerationCount > len(p.Config.Peers)/2 {
			return fmt.Errorf("%w; start it again, and it rejoins", errOtherGeneration)
		}
		if err := cmp.Or(p.storePositions(ctx, answers), p.checkDivergence(ctx, own, answers), p.advanceRejoin(ctx)); err != nil {
			return err
		}
		if !wait.Sleep(ctx, ExchangeInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (p *PeerPort) storePositions(ctx context.Context, answers map[string]Positions) error {
	syncedIndex := p.member.Load().findSyncedIndex(ctx)
	server, history := p.member.Load().Etcd.Server, ReadState(p.mirror.Load(), (*state.State).GetPosition)
	return p.Positions.Update(func(own *Positions) {
		own.SyncedIndex, own.MemberID, own.UnfinishedStarts = max(own.SyncedIndex, syncedIndex), uint64(server.MemberID()), 0
		own.Position, own.HasTornLog = max(own.Position, server.AppliedIndex()), own.HasTornLog && syncedIndex == 0
		if own.IsRejoining {
			// Another controller may not have answered before the state was discarded.
			own.Position = max(own.Position, findObservedPosition(answers, p.Config.Name))
		}
		if history.Revision != 0 {
			own.History = history
		}
		for name, answer := range answers {
			own.Observed[name] = max(own.Observed[name], answer.Position)
		}
	})
}

// advanceRejoin asks for a learner's promotion, and records it.
func (p *PeerPort) advanceRejoin(ctx context.Context) error {
	member := p.member.Load()
	server := member.Etcd.Server
	if self := server.Cluster().Member(server.MemberID()); self != nil && self.IsLearner {
		// etcd refuses until the learner has caught up. After a lost reply, it repeats the request until promotionContext ends,
		// and returns an error although the promotion is committed.
		promotionContext, cancel := context.WithTimeout(ctx, promotionTimeout)
		defer cancel()
		_, _ = server.PromoteMember(promotionContext, uint64(self.ID))
	}
	if !member.IsVoter() || !p.Positions.Load().IsRejoining {
		return nil
	}
	p.Config.Logger.Info("controller has caught up, and votes again")
	return p.Positions.Update(func(own *Positions) { own.IsRejoining = false })
}

// findMajorityStartTerm returns the term since which the answers show a majority of the controllers to have run, or 0.
// The state cannot have gone back since then, so a controller that starts beside them needs no new verification.
func findMajorityStartTerm(answers map[string]Positions, controllerCount int) uint64 {
	var terms []uint64
	for _, answer := range answers {
		if answer.Reply.StartTerm != 0 {
			terms = append(terms, answer.Reply.StartTerm)
		}
	}
	if len(terms) <= controllerCount/2 {
		return 0
	}
	slices.Sort(terms)
	return terms[controllerCount/2]
}
