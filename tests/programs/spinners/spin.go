// Counts until a timer says stop, after so many milliseconds.
package main

import (
	"fmt"
	"os"
	"time"
)

func main() {
	wait, _ := time.ParseDuration(os.Args[1] + "ms")
	done := make(chan struct{})
	time.AfterFunc(wait, func() { close(done) })
	for turns := 0; ; turns++ {
		select {
		case <-done:
			fmt.Println("done")
			fmt.Fprintln(os.Stderr, turns)
			return
		default:
		}
	}
}
