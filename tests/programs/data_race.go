// Two goroutines share a variable with no call between its uses. The argument says how. The exit
// status is 1 if that has gone wrong.
package main

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
)

const turns = 20000

var counter int
var tickets, oversold atomic.Int64

//go:noinline
func increment() { counter++ }

// Every access is atomic, and only the pair of them isn't.
//
//go:noinline
func checkThenAct() {
	if tickets.Load() == 0 {
		if tickets.Add(1) > 1 {
			oversold.Add(1)
		}
		tickets.Add(-1)
	}
}

func main() {
	action, expected := increment, 2*turns
	if os.Args[1] != "increment" {
		action, expected = checkThenAct, 0
	}
	rounds, _ := strconv.Atoi(os.Args[2])
	for round := 0; round < rounds; round++ {
		var both sync.WaitGroup
		counter = 0
		for side := 0; side < 2; side++ {
			both.Add(1)
			go func() {
				defer both.Done()
				for turn := 0; turn < turns; turn++ {
					action()
				}
			}()
		}
		both.Wait()
		if counter != expected || oversold.Load() > 0 {
			fmt.Println("a race!")
			os.Exit(1)
		}
	}
}
