package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"strings"

	"github.com/picoleta/ostraka/client"
)

// openAllocation connects to the cluster that OSTRAKA_CONFIG names, and creates the allocation "film" if necessary.
func openAllocation(ctx context.Context) (*client.Client, *client.Allocation) {
	config, err := client.LoadConfig(os.Getenv("OSTRAKA_CONFIG"))
	if err != nil {
		log.Panic(err)
	}
	c, err := client.Open(ctx, config)
	if err != nil {
		log.Panic(err)
	}
	if _, err := c.CreateAllocation(ctx, "film"); err != nil && !errors.Is(err, client.ErrAllocationExists) {
		log.Panic(err)
	}
	return c, c.Allocation("film")
}

func Example() {
	ctx := context.Background()
	c, film := openAllocation(ctx)
	defer c.Close()

	if _, err := film.Put(ctx, "shots/010.txt", strings.NewReader("first take\n"), client.PutOptions{}); err != nil {
		log.Panic(err)
	}
	file, err := film.Open(ctx, "shots/010.txt")
	if err != nil {
		log.Panic(err)
	}
	defer file.Close()
	if _, err := io.Copy(os.Stdout, file); err != nil {
		log.Panic(err)
	}
}

// A read-modify-write loop loses no concurrent update.
func ExampleCondition() {
	ctx := context.Background()
	c, film := openAllocation(ctx)
	defer c.Close()

	for {
		notes, info, err := film.Get(ctx, "notes.txt")
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			log.Panic(err)
		}
		condition := client.Condition{IfAbsent: err != nil, IfVersion: info.Version}
		result, err := film.PutBytes(ctx, "notes.txt", append(notes, "approved\n"...), client.PutOptions{Condition: condition})
		if errors.Is(err, client.ErrConditionFailed) {
			continue
		}
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(result.Size, "bytes")
		return
	}
}

func ExampleAllocation_Restore() {
	ctx := context.Background()
	c, film := openAllocation(ctx)
	defer c.Close()

	version, err := film.GetVersion(ctx)
	if err != nil {
		log.Panic(err)
	}
	if _, err := film.DeletePrefix(ctx, "shots/"); err != nil {
		log.Panic(err)
	}
	content, _, err := film.AtVersion(version).Get(ctx, "shots/010.txt")
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("deleted: %s", content)
	if _, err := film.Restore(ctx, "shots/010.txt", version); err != nil {
		log.Panic(err)
	}
}

// Readers see all frames of the render, or none.
func ExampleBatch() {
	ctx := context.Background()
	c, film := openAllocation(ctx)
	defer c.Close()

	batch := film.NewBatch()
	defer batch.Abort()
	for frame := range 2 {
		if err := batch.Put(ctx, fmt.Sprintf("render/%04d.exr", frame), strings.NewReader("pixels"), client.PutOptions{}); err != nil {
			log.Panic(err)
		}
	}
	batch.Delete("render/in-progress", client.DeleteOptions{IgnoreMissing: true})
	if _, err := batch.Commit(ctx); err != nil {
		log.Panic(err)
	}
}

func ExampleAllocation_List() {
	ctx := context.Background()
	c, film := openAllocation(ctx)
	defer c.Close()

	for entry, err := range film.List(ctx, client.ListOptions{Delimiter: "/"}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(entry.Path)
	}
}

func ExampleAllocation_FS() {
	ctx := context.Background()
	c, film := openAllocation(ctx)
	defer c.Close()

	frames, err := fs.Glob(film.FS(ctx), "render/*.exr")
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(frames)
}
