package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/picoleta/ostraka/internal/filesync/apply"
)

const (
	progressInterval = 200 * time.Millisecond
	progressBarWidth = 20
	// clearLine returns the cursor to the start of the line, and erases it.
	clearLine = "\r\x1b[K"
)

// progressBar counts a transfer, and draws it on standard error if that is a terminal.
type progressBar struct {
	output    io.Writer
	startTime time.Time
	// A total of 0 is unknown.
	fileCount, totalFileCount, byteCount, totalByteCount atomic.Int64

	mutex   sync.Mutex // guards output and the fields below
	timer   *time.Timer
	isDrawn bool
}

func startProgress(command *cobra.Command) *progressBar {
	p := &progressBar{output: command.ErrOrStderr(), startTime: time.Now()}
	if file, isFile := p.output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb" {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.timer = time.AfterFunc(progressInterval, func() { p.drawLine(int(file.Fd())) })
	}
	return p
}

// AddDone counts what is transferred, apart from the bytes that Write has counted.
func (p *progressBar) AddDone(fileCount, byteCount int64) {
	p.fileCount.Add(fileCount)
	p.byteCount.Add(byteCount)
}

// AddTotal counts what will be transferred.
func (p *progressBar) AddTotal(fileCount, byteCount int64) {
	p.totalFileCount.Add(fileCount)
	p.totalByteCount.Add(byteCount)
}

func (p *progressBar) drawLine(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		return
	}
	line := p.formatLine(time.Since(p.startTime))
	if width, _, err := term.GetSize(descriptor); err == nil && width > 0 {
		line = line[:min(len(line), width-1)] // A wrapped line could not be erased.
	}
	fmt.Fprint(p.output, clearLine+line)
	p.isDrawn = true
	p.timer.Reset(progressInterval)
}

func (p *progressBar) formatLine(elapsed time.Duration) string {
	fileCount, totalFileCount := p.fileCount.Load(), p.totalFileCount.Load()
	byteCount, totalByteCount := p.byteCount.Load(), p.totalByteCount.Load()
	rate := humanize.IBytes(uint64(float64(byteCount)/elapsed.Seconds())) + "/s"
	if totalFileCount+totalByteCount == 0 {
		return fmt.Sprintf("%s  %s", humanize.IBytes(uint64(byteCount)), rate)
	}
	fraction := min(float64(byteCount+fileCount*apply.FileOverheadBytes)/float64(totalByteCount+totalFileCount*apply.FileOverheadBytes), 1)
	line := fmt.Sprintf("[%-*s] %3.0f%%  %s of %s  %s", progressBarWidth, strings.Repeat("#", int(fraction*progressBarWidth)),
		100*fraction, humanize.IBytes(uint64(byteCount)), humanize.IBytes(uint64(totalByteCount)), rate)
	if totalFileCount > 0 {
		line += fmt.Sprintf("  %d of %d", fileCount, totalFileCount)
	}
	return line
}

// PrintMessage prints a line of its own.
func (p *progressBar) PrintMessage(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.eraseLine()
	fmt.Fprintln(p.output, "ostraka: "+escapeText(fmt.Sprintf(format, arguments...)))
}

func (p *progressBar) eraseLine() {
	if p.isDrawn {
		fmt.Fprint(p.output, clearLine)
	}
	p.isDrawn = false
}

func (p *progressBar) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timer = nil
	p.eraseLine()
}

// Write counts transferred bytes.
func (p *progressBar) Write(data []byte) (int, error) {
	p.byteCount.Add(int64(len(data)))
	return len(data), nil
}
