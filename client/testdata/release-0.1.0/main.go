// This program uses package client as release 0.1.0 documents it: main has the example of docs/go-client.md,
// and api.go has every name, field and signature for applications. Users have such programs, so never edit this one.
package main

import (
	"context"
	"io"
	"os"

	"github.com/picoleta/ostraka/client"
)

func main() {
	ctx, body, output := context.Background(), os.Stdin, os.Stdout

	config, err := client.LoadConfig(os.Getenv("OSTRAKA_CONFIG"))
	c, err := client.Open(ctx, config)
	defer c.Close()

	film := c.Allocation("film")
	_, err = film.Put(ctx, "shots/010.exr", body, client.PutOptions{})
	file, err := film.Open(ctx, "shots/010.exr")
	defer file.Close()
	_, err = io.Copy(output, file)

	if err != nil {
		os.Exit(1)
	}
}
