// Sends its log to a file. Then it races, or a handler panics, or it copies another program's reports.
package main

import (
	"log"
	"net/http"
	"os"
	"strings"
	"time"
)

var count int

func main() {
	file, _ := os.Create("log")
	log.SetOutput(file)
	switch os.Args[1] {
	case "race":
		go func() { count++ }()
		count++
	case "panic":
		http.HandleFunc("/", func(http.ResponseWriter, *http.Request) { panic("two leaders") })
		go http.ListenAndServe(":80", nil)
		time.Sleep(time.Second)
		http.Get("http://127.0.0.1/")
	case "lines":
		old, _ := os.ReadFile("/scenario/old.log")
		for _, line := range strings.SplitAfter(string(old), "\n") {
			file.WriteString(line)
		}
	default:
		old, _ := os.ReadFile("/scenario/old.log")
		log.Fatal(string(old))
	}
	time.Sleep(99 * time.Second)
}
