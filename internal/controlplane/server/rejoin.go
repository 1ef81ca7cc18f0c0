package server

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
)

const (
	startRetryInterval = 100 * time.Millisecond
	startLogInterval   = 5 * time.Second
	// maxUnfinishedStarts in a row suggest damage on which etcd panics without a log entry.
	maxUnfinishedStarts = 2
	// damageTimeout ends a process whose etcd has failed to start and that nobody admits. The cause may be transient, such as a
	// full disk, and only a new process can open the directory again.
	damageTimeout = 10 * time.Second
	// witnessInterval, twice over, bounds the age of a copy of a disk that positions do not reveal.
	witnessInterval = 250 * time.Millisecond
	// promotionTimeout bounds the time for which a learner's request delays the exchange of positions.
	promotionTimeout = 2 * time.Second
)

var (
	errTooFewAnswers = errors.New("too few of the other controllers answer to verify the data directory")
	errNotAdmitted   = errors.New("no majority of the controllers has admitted this one again")
)

// startMember starts etcd on the data directory if the other controllers confirm that
// it is current. Otherwise it starts an empty learner, which does not vote until it has caught up.
// journal/control-plane.md has the reasons.
func (p *peerPort) startMember(ctx context.Context, etcdConfig *embed.Config) (*etcdMember, error) {
	p.truncation = checkRaftLog(p.config, p.positions.load().AppliedIndex)
	lastIntactTime := time.Now()
	for logAt := time.Now().Add(startLogInterval); ; time.Sleep(startRetryInterval) {
		member, err := p.tryStartMember(ctx, *etcdConfig)
		if p.damage == nil {
			lastIntactTime = time.Now()
		}
		switch {
		case err == nil:
			if err := p.finishRestoration(ctx, member); err != nil {
				member.close()
				return nil, fmt.Errorf("record the restoration from this controller: %w", err)
			}
			p.member.Store(member)
			return member, nil
		case ctx.Err() != nil || len(p.config.Peers) == 1:
			return nil, err
		case time.Since(lastIntactTime) > damageTimeout:
			return nil, fmt.Errorf("%w; check the disk's space and errors, and start the controller again", err)
		case time.Now().After(logAt):
			p.config.Logger.Warn("waiting for the other controllers", "error", err)
			logAt = time.Now().Add(startLogInterval)
		}
	}
}

// witnessFormerMembers makes the others rejoin a sole survivor even if it has never seen their positions. An
// empty one would otherwise start as a founding member, under an ID that the restoration removes.
func witnessFormerMembers(config *Config, file *positionFile) error {
	if !config.IsSoleSurvivor || !hasEtcdLog(config) {
		return nil
	}
	return file.update(func(own *positions) {
		for name := range config.Peers {
			if name != config.Name {
				own.Witnessed[name] = max(own.Witnessed[name], 1)
			}
		}
	})
}

func hasEtcdLog(config *Config) bool {
	return wal.Exist(filepath.Join(getEtcdDirectory(config), "member", "wal"))
}

// finishRestoration precedes the rejoin of the other controllers.
func (p *peerPort) finishRestoration(ctx context.Context, member *etcdMember) error {
	if !p.positions.load().IsRestoring {
		return nil
	}
	if err := member.recordRestoration(ctx); err != nil {
		return err
	}
	return p.positions.update(func(own *positions) { own.IsRestoring = false })
}

func (p *peerPort) tryStartMember(ctx context.Context, etcdConfig embed.Config) (*etcdMember, error) {
	own, otherCount := p.positions.load(), len(p.config.Peers)-1
	allAnswers, failures := p.fetchPositions(ctx)
	p.majorityStartTerm = findMajorityStartTerm(allAnswers, len(p.config.Peers))
	emptyCount := 0
	for _, answer := range allAnswers {
		if answer.Position == 0 {
			emptyCount++
		}
	}
	answers, isEmpty := allAnswers, !hasEtcdLog(p.config)
	if !isEmpty {
		answers = selectGeneration(allAnswers, own.Generation)
	}
	witnessed := findWitnessedPosition(answers, p.config.Name)
	hasPeerWithState := len(allAnswers) > emptyCount
	if cause := cmp.Or(p.findLostState(own, witnessed, isEmpty, hasPeerWithState), p.checkVerdicts(ctx, own, answers)); cause != nil {
		return p.rejoin(ctx, etcdConfig, allAnswers, cause)
	}
	lacksMajority := len(answers) < (otherCount+1)/2
	if lacksMajority && len(answers) < len(allAnswers) {
		return p.rejoin(ctx, etcdConfig, allAnswers, errOtherGeneration)
	}
	isSoleSurvivor := (p.config.IsSoleSurvivor || own.IsRestoring) && !hasPeerWithState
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
		member, err := p.rejoin(ctx, etcdConfig, allAnswers, errors.New("etcd has crashed on the data directory repeatedly"))
		if !errors.Is(err, errNotAdmitted) {
			return member, err
		}
	}
	// The option does nothing while another controller has state, so it cannot split a working cluster.
	etcdConfig.ForceNewCluster = isSoleSurvivor && !isEmpty && emptyCount == otherCount
	member, err := p.startVoter(etcdConfig)
	if err != nil {
		return p.rejoin(ctx, etcdConfig, allAnswers, err)
	}
	return member, nil
}

// findLostState returns nil unless the data directory is known not to be current.
func (p *peerPort) findLostState(own positions, witnessed uint64, isEmpty, hasPeerWithState bool) error {
	switch {
	case own.IsLost:
		return errors.New("data directory is old")
	case isEmpty && max(witnessed, own.Position) > 0:
		return errors.New("data directory is empty")
	case own.IsRestoring && hasPeerWithState:
		// etcd may have removed the other members already, and would then run as a second cluster.
		return errors.New("a start as the sole survivor was interrupted, and another controller has state now")
	case own.Position < witnessed:
		return fmt.Errorf("data directory is old: its position is %d, and the controller had reached %d", own.Position, witnessed)
	default:
		return cmp.Or(p.truncation, p.damage)
	}
}

// checkVerdicts returns nil unless the running controllers would refuse this one's member.
func (p *peerPort) checkVerdicts(ctx context.Context, own positions, answers map[string]positions) error {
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

func (p *peerPort) startVoter(etcdConfig embed.Config) (*etcdMember, error) {
	err := p.positions.update(func(own *positions) {
		own.UnfinishedStarts++
		own.IsRestoring = etcdConfig.ForceNewCluster
		if own.IsRestoring {
			// etcd drops the entries above the stored commit index.
			own.Generation, own.AppliedIndex, own.logIdentity = rand.Text(), 0, logIdentity{}
		}
		// A founder derives etcd's cluster ID from the token, and etcd refuses the messages of another cluster.
		etcdConfig.InitialClusterToken += own.Generation
	})
	if err != nil {
		return nil, err
	}
	member, err := startEtcd(&etcdConfig, p.config, p.positions)
	// A failed start can keep a lock in the log's directory, on which the next member of this process would block.
	if errors.Is(err, errDamaged) || (err != nil && hasEtcdLog(p.config)) {
		p.damage = err
	}
	return member, err
}

// rejoin changes nothing on the disk until the other controllers have made this one a learner.
func (p *peerPort) rejoin(ctx context.Context, etcdConfig embed.Config, answers map[string]positions, cause error) (*etcdMember, error) {
	if len(p.config.Peers) == 1 {
		return nil, cause
	}
	// A full filesystem may be the only cause, and would fail the learner after its state is discarded.
	if err := checkFreeSpace(p.config); err != nil {
		return nil, fmt.Errorf("%w, and %w: %w", cause, errNotAdmitted, err)
	}
	admission, err := p.requestRejoin(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w, and %w: %w", cause, errNotAdmitted, err)
	}
	p.config.Logger.Warn("rejoining the other controllers with an empty state", "cause", cause)
	witnessed := findWitnessedPosition(selectGeneration(answers, admission.Generation), p.config.Name)
	if err := p.discardState(etcdConfig.Dir, admission.Generation, witnessed); err != nil {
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
	return startEtcd(&etcdConfig, p.config, p.positions)
}

// discardState keeps the last discarded directory for inspection. The new position makes every earlier copy old.
func (p *peerPort) discardState(directory, generation string, witnessed uint64) error {
	// The directory of an unfinished rejoin has nothing that the others lack.
	obsolete := directory + ".unusable"
	if p.positions.load().IsRejoining {
		obsolete = directory
	}
	if err := os.RemoveAll(obsolete); err != nil {
		return err
	}
	if err := os.Rename(directory, directory+".unusable"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return p.positions.update(func(own *positions) {
		if own.Generation != generation {
			own.Generation, own.Position, own.Witnessed = generation, 0, map[string]uint64{}
		}
		own.Position, own.IsLost, own.IsRestoring = max(own.Position, witnessed)+1, false, false
		// What a diverged controller has witnessed would make the others look old.
		clear(own.Witnessed)
		own.IsRejoining, own.AppliedIndex, own.logIdentity = true, 0, logIdentity{}
	})
}

// exchangePositions stores this controller's position and those of the others. It also completes a rejoin.
func (p *peerPort) exchangePositions(ctx context.Context) error {
	for len(p.config.Peers) > 1 {
		peerAddresses(p.config.Peers).correctRunningMembers(p.member.Load())
		own := p.positions.load()
		allAnswers, _ := p.fetchPositions(ctx)
		answers := selectGeneration(allAnswers, own.Generation)
		if otherGenerationCount := len(allAnswers) - len(answers); otherGenerationCount > len(p.config.Peers)/2 {
			return fmt.Errorf("%w; start it again, and it rejoins", errOtherGeneration)
		}
		if err := cmp.Or(p.storePositions(answers), p.checkDivergence(ctx, own, answers), p.advanceRejoin(ctx)); err != nil {
			return err
		}
		if !wait.Sleep(ctx, witnessInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (p *peerPort) storePositions(answers map[string]positions) error {
	server, history := p.member.Load().etcd.Server, readState(p.mirror.Load(), (*state).getPosition)
	return p.positions.update(func(own *positions) {
		own.AppliedIndex, own.MemberID, own.UnfinishedStarts = max(own.AppliedIndex, server.AppliedIndex()), uint64(server.MemberID()), 0
		own.Position = max(own.Position, own.AppliedIndex)
		if own.IsRejoining {
			// A witness may not have answered before the state was discarded.
			own.Position = max(own.Position, findWitnessedPosition(answers, p.config.Name))
		}
		if history.Revision != 0 {
			own.History = history
		}
		for name, answer := range answers {
			own.Witnessed[name] = max(own.Witnessed[name], answer.Position)
		}
	})
}

// advanceRejoin asks for a learner's promotion, and records it.
func (p *peerPort) advanceRejoin(ctx context.Context) error {
	member := p.member.Load()
	server := member.etcd.Server
	if self := server.Cluster().Member(server.MemberID()); self != nil && self.IsLearner {
		// etcd refuses until the learner has caught up. After a lost reply, it repeats the request until promotionContext ends,
		// and returns an error although the promotion is committed.
		promotionContext, cancel := context.WithTimeout(ctx, promotionTimeout)
		defer cancel()
		_, _ = server.PromoteMember(promotionContext, uint64(self.ID))
	}
	if !member.isVoter() || !p.positions.load().IsRejoining {
		return nil
	}
	p.config.Logger.Info("controller has caught up, and votes again")
	return p.positions.update(func(own *positions) { own.IsRejoining = false })
}
