// Writes its old log anew, perhaps with a fresh panic at the end, and fails.
package main

import (
	"fmt"
	"os"
	"runtime/debug"
)

func main() {
	log, _ := os.ReadFile("/scenario/old.log")
	defer func() {
		if reason := recover(); reason != nil {
			log = fmt.Appendf(log, "panic: %v\n%s", reason, debug.Stack())
		}
		os.WriteFile("log", log, 0o666)
		os.Exit(1)
	}()
	if os.Args[1] == "fail" {
		panic("two leaders")
	}
}
