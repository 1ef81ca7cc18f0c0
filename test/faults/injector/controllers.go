package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/picoleta/ostraka/test/faults/record"
)

const (
	// rejoinMessage is what a controller logs once it has replaced its lost state.
	rejoinMessage = "votes again"
	// minImageAge is the time after which the other controllers know that an image is old.
	minImageAge = time.Second
)

// changeCatalogAfter calls saveState, then creates and deletes an allocation. The returned function reads both, and creates another.
func (i *injector) changeCatalogAfter(saveState func()) (observe func()) {
	var deleted, created record.Directory
	createAllocation := func(directory *record.Directory) {
		i.runStep(func(context.Context) (err error) {
			*directory, err = i.script.CreateAllocation()
			return err
		})
	}
	createAllocation(&deleted)
	saveState()
	createAllocation(&created)
	i.runStep(func(context.Context) error { return i.script.DeleteAllocation(deleted) })
	i.sleepBetween(minImageAge, 2*minImageAge)
	return func() {
		var later record.Directory
		createAllocation(&later)
		for _, directory := range []record.Directory{deleted, created, later} {
			i.runStep(func(context.Context) error { return i.script.ReadAllocation(directory) })
		}
	}
}

// restartUntilRejoined undoes kill, and supervises controllers as the operator's manual requires: one may exit before it rejoins.
func (i *injector) restartUntilRejoined(controllers []*process, kill *fault) {
	previousCounts := map[*process]int{}
	for _, controller := range controllers {
		previousCounts[controller] = controller.countInLog(rejoinMessage)
	}
	i.undoFaults(kill)
	i.retryStep(func(context.Context) error {
		return applyToAll(controllers, func(controller *process) error {
			if controller.countInLog(rejoinMessage) > previousCounts[controller] {
				return nil
			}
			if controller.checkRunning() != nil {
				err := controller.start()
				return errors.Join(fmt.Errorf("%s exited before it rejoined", controller.name), err)
			}
			return fmt.Errorf("%s does not log %q", controller.name, rejoinMessage)
		})
	})
}

// finishControllerRecovery ends the operator's procedure, whose last step is a healthy status.
func (i *injector) finishControllerRecovery() {
	i.waitUntilHealthy()
	i.healAllFaults()
	i.endDataLosses()
}

// loseOneControllerDisk gives a controller an old disk, and then one an empty disk.
func (i *injector) loseOneControllerDisk() {
	controllers := i.drawProcesses(i.controllers, 2, 2)
	observe := i.changeCatalogAfter(func() { i.copyDisks(controllers[0]) })
	for index, image := range []string{getImagePath(controllers[0]), ""} {
		kill := i.killProcess(controllers[index])
		i.replaceDisk(controllers[index], image)
		i.restartUntilRejoined(controllers[index:index+1], kill)
		i.finishControllerRecovery()
	}
	observe()
}

// loseTwoControllerDisks leaves a survivor with an old disk, from before a restart of half of the nodes.
func (i *injector) loseTwoControllerDisks() {
	controllers := shuffleElements(i.random, i.controllers)
	survivor, lost := controllers[0], controllers[1:]
	observe := i.changeCatalogAfter(func() {
		i.copyDisks(survivor)
		for _, node := range i.drawProcesses(i.nodes, record.MemberCount/2, record.MemberCount/2) {
			i.healFaults(i.killProcess(node))
		}
	})
	kill := i.killTogether(controllers)
	i.replaceDisk(survivor, getImagePath(survivor))
	for _, controller := range lost {
		i.replaceDisk(controller, "")
	}
	survivor.environment = []string{"OSTRAKA_SOLE_SURVIVOR=true"}
	i.restartUntilRejoined(lost, kill)
	i.runAction("start sole survivor", survivor.name, func(context.Context) error { return survivor.checkRunning() })
	survivor.environment = nil
	i.undoFaults(i.killProcess(survivor))
	i.finishControllerRecovery()
	observe()
}

// loseAllControllerDisks calls saveState, and later starts each controller with environment and the disk that getImage returns.
func (i *injector) loseAllControllerDisks(saveState func(), getImage func(*process) string, environment ...string) {
	observe := i.changeCatalogAfter(saveState)
	i.replaceControllerDisks(getImage, environment...)
	observe()
}

func (i *injector) replaceControllerDisks(getImage func(*process) string, environment ...string) {
	kill := i.killTogether(i.controllers)
	for _, controller := range i.controllers {
		i.replaceDisk(controller, getImage(controller))
		controller.environment = environment
	}
	i.sleepBetween(200*time.Millisecond, time.Second)
	i.undoFaults(kill)
	for _, controller := range i.controllers {
		controller.environment = nil
	}
	i.finishControllerRecovery()
}

func getNoImage(*process) string { return "" }

// restoreOldControllerDisks wipes a node after the images, so that they lack the epochs at which it joined its groups again.
func (i *injector) restoreOldControllerDisks() {
	i.loseAllControllerDisks(func() {
		i.copyDisks(i.controllers...)
		i.wipeNode()
	}, getImagePath)
}

func (i *injector) wipeAllControllers() { i.loseAllControllerDisks(func() {}, getNoImage) }

// loseControllersDuringDrain gives all controllers empty disks, or images from before the drain, while slots are changing hands.
func (i *injector) loseControllersDuringDrain() {
	getImage := getNoImage
	if i.random.IntN(2) == 0 {
		i.copyDisks(i.controllers...)
		getImage = getImagePath
	}
	i.replaceByDrain(func(predecessor, _ *process) {
		i.waitForHandover(predecessor)
		i.replaceControllerDisks(getImage)
		i.startDrain(predecessor)
	})
}

// restoreControllersFromBackup replaces a node after the backup, so that every group in the backup is out of date.
func (i *injector) restoreControllersFromBackup() {
	path := filepath.Join(i.config.Directory, "controllers.backup")
	backUp := func() {
		i.runCheckedAction("back up", path, func(context.Context) error {
			return runProgram(i.config.Binary, "--config", i.clientConfig, "cluster", "backup", path)
		})
		i.replaceByDrain(func(_, _ *process) {})
	}
	i.loseAllControllerDisks(backUp, getNoImage, "OSTRAKA_RESTORE_FROM="+path)
	i.runStep(func(context.Context) error { return os.Remove(path) })
}
