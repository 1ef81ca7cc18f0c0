// This program stores 32 batches of empty files with long, incompressible names in the allocation film.
package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"log"
	"os"
	"strings"

	"github.com/picoleta/ostraka/client"
)

const (
	batchCount    = 32
	batchSize     = 500
	nameByteCount = 450
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	ctx := context.Background()
	config, err := client.LoadConfig(os.Getenv("OSTRAKA_CONFIG"))
	checkError(err)
	connection, err := client.Open(ctx, config)
	checkError(err)
	defer connection.Close()
	name := make([]byte, nameByteCount)
	for range batchCount {
		batch := connection.Allocation("film").NewBatch()
		for range batchSize {
			rand.Read(name)
			checkError(batch.Put(ctx, base64.RawURLEncoding.EncodeToString(name), strings.NewReader(""), client.PutOptions{}))
		}
		_, err := batch.Commit(ctx)
		checkError(err)
	}
}
