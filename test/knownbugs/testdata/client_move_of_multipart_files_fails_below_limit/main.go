// This program creates 30,000 files of os.Args[1] parts under film/clips. They share one blob, to save disk space.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"

	"github.com/picoleta/ostraka/client"
)

func main() {
	const fileCount, batchSize = 30_000, 250
	ctx := context.Background()
	film := openClient(ctx).Allocation("film")
	requireSuccess(film.PutBytes(ctx, "part", make([]byte, client.MinPartSize), client.PutOptions{}))
	upload := requireSuccess(film.CreateUpload(ctx, "clip", nil))
	var parts []client.PartInfo
	for index := range requireSuccess(strconv.Atoi(os.Args[1])) {
		parts = append(parts, requireSuccess(upload.CopyPart(ctx, index+1, film, "part", client.CopyPartOptions{})))
	}
	requireSuccess(upload.Complete(ctx, parts, client.CompleteOptions{}))
	for start := 0; start < fileCount; start += batchSize {
		batch := film.NewBatch()
		for index := range batchSize {
			batch.Copy("clip", fmt.Sprintf("clips/%05d", start+index), client.CopyOptions{})
		}
		requireSuccess(batch.Commit(ctx))
	}
}

func requireSuccess[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func openClient(ctx context.Context) *client.Client {
	return requireSuccess(client.Open(ctx, requireSuccess(client.LoadConfig(os.Getenv("OSTRAKA_CONFIG")))))
}
