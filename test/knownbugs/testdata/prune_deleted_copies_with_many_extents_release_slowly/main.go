// This program stores and deletes files with many extents at temporary paths of the allocation os.Args[1].
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/picoleta/ostraka/client"
)

func main() {
	const extentCount, pathCount, versionCount = 10_000, 3, 40
	ctx := context.Background()
	film := requireSuccess(client.Open(ctx, requireSuccess(client.LoadConfig(os.Getenv("OSTRAKA_CONFIG"))))).Allocation(os.Args[1])
	requireSuccess(film.PutBytes(ctx, "image", []byte("x"), client.PutOptions{}))
	edit := requireSuccess(film.Edit(ctx, "image"))
	for index := range extentCount {
		requireSuccess(edit.WriteAt(make([]byte, 100), int64(index)<<20))
	}
	requireSuccess(edit.Commit(client.Condition{}))
	for index := range pathCount {
		path := fmt.Sprint("tmp", index)
		for range versionCount {
			requireSuccess(film.Copy(ctx, "image", path, client.CopyOptions{}))
			requireSuccess(film.Delete(ctx, path, client.DeleteOptions{}))
		}
		requireSuccess(film.PutBytes(ctx, path, make([]byte, 5_000_000), client.PutOptions{}))
		requireSuccess(film.Delete(ctx, path, client.DeleteOptions{}))
	}
}

func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
