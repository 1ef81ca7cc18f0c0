//go:build linux

// Command emulator mounts ext4 on emulated devices, and unmounts them when its standard input closes. It needs root.
//
// Each device is a loop device on an image in memory, which the command serves through FUSE. So the page cache, readahead,
// direct I/O and the journal are the kernel's. DIRECTORY/hdd-N has the timing of a hard disk, and DIRECTORY/flash-N only
// counts. DIRECTORY/images/counters maps those names to harddisk.Counters, as JSON.
// The input lines "hang NAME" and "resume NAME" stop and continue a device. From "accelerate NAME" until "resume NAME", it only counts.
// The command prints "ready" at the start and after each.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func main() {
	hardDiskCount := flag.Int("hard-disks", 10, "number of hard disks")
	flashCount := flag.Int("flash", 0, "number of flash devices")
	size := flag.Int("size", 64<<30, "bytes of each device; only the blocks in use take memory")
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("usage: emulator [flags] DIRECTORY")
	}
	// A signal would end the server of the images before their filesystems.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	images := map[string]*image{}
	for prefix, count := range map[string]int{"hdd-": *hardDiskCount, "flash-": *flashCount} {
		for index := range count {
			created, err := newImage(*size, prefix == "hdd-")
			if err != nil {
				log.Fatal(err)
			}
			images[fmt.Sprint(prefix, index)] = created
		}
	}
	if err := serveDevices(flag.Arg(0), images); err != nil {
		log.Fatal(err)
	}
}

func serveDevices(directory string, images map[string]*image) error {
	imageDirectory, root := filepath.Join(directory, "images"), &fs.Inode{}
	if err := os.MkdirAll(imageDirectory, 0o700); err != nil {
		return err
	}
	server, err := fs.Mount(imageDirectory, root, &fs.Options{
		OnAdd: func(ctx context.Context) {
			for name, served := range images {
				root.AddChild(name, root.NewPersistentInode(ctx, served, fs.StableAttr{}), false)
			}
			root.AddChild("counters", root.NewPersistentInode(ctx, &counterFile{images: images}, fs.StableAttr{}), false)
		},
		MountOptions: fuse.MountOptions{
			DirectMount: true, DisableSplice: true, MaxWrite: 1 << 20, MaxBackground: 4096, ExtraCapabilities: fuse.CAP_ASYNC_DIO,
		},
	})
	if err != nil {
		return fmt.Errorf("mount %s: %w", imageDirectory, err)
	}
	var mounts errgroup.Group
	for name := range images {
		mounts.Go(func() error { return mountImage(filepath.Join(imageDirectory, name), filepath.Join(directory, name)) })
	}
	if err = mounts.Wait(); err == nil {
		err = runCommands(images)
	}
	// Each lazy unmount completes when its last file is closed, and then releases its loop device and its image.
	for name := range images {
		err = errors.Join(err, unix.Unmount(filepath.Join(directory, name), unix.MNT_DETACH))
	}
	err = errors.Join(err, unix.Unmount(imageDirectory, unix.MNT_DETACH))
	server.Wait()
	return err
}

// runCommands resumes all devices at the end of the input.
func runCommands(images map[string]*image) error {
	defer func() {
		for _, served := range images {
			served.setHung(false)
		}
	}()
	input := bufio.NewScanner(os.Stdin)
	for fmt.Println("ready"); input.Scan(); fmt.Println("ready") {
		verb, name, _ := strings.Cut(input.Text(), " ")
		if images[name] == nil || (verb != "hang" && verb != "accelerate" && verb != "resume") {
			return fmt.Errorf("command is %q, expected hang, accelerate or resume, and the name of a device", input.Text())
		}
		images[name].setHung(verb == "hang")
		images[name].isAccelerated.Store(verb == "accelerate")
	}
	return input.Err()
}

func runProgram(arguments ...string) (string, error) {
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%v: %w: %s", arguments, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

func mountImage(imagePath, mountPoint string) error {
	device, err := runProgram("losetup", "--find", "--show", "--direct-io=on", "--sector-size=4096", imagePath)
	if err != nil {
		return err
	}
	for name, value := range map[string]string{"scheduler": "none", "max_sectors_kb": "1024", "read_ahead_kb": "128"} {
		err = errors.Join(err, os.WriteFile(filepath.Join("/sys/block", filepath.Base(device), "queue", name), []byte(value), 0))
	}
	if err == nil {
		_, err = runProgram("mkfs.ext4", "-q", "-m0", "-T", "largefile", "-N", "65536", "-J", "size=32",
			"-E", "assume_storage_prezeroed=1,nodiscard", device)
	}
	if err == nil {
		_, err = runProgram("mount", "-o", "noatime,discard,no_prefetch_block_bitmaps,X-mount.mkdir", device, mountPoint)
	}
	// The kernel defers this while the device is mounted.
	_, detachErr := runProgram("losetup", "--detach", device)
	return errors.Join(err, detachErr)
}
