// fail MODE: fails in that way.
package main

import (
	"log"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync"
	"time"
)

type leader struct{}

func (leader) String() string { panic("two leaders") }

func main() {
	switch os.Args[1] {
	case "dump":
		debug.SetTraceback("all")
		for i := 0; i < 2000; i++ {
			go time.Sleep(time.Hour)
		}
		panic("two leaders")
	case "unlock":
		new(sync.Mutex).Unlock()
	case "recover":
		defer func() { log.Printf("recovered: %v", recover()) }()
		log.Print(os.Args[9])
	case "map":
		defer func() { log.Print(recover()) }()
		map[int]int(nil)[1] = 1
	case "convert":
		defer func() { log.Print(recover()) }()
		log.Print(interface{}(1).(string))
	case "format":
		log.Print(leader{})
	case "serve":
		listener, _ := net.Listen("tcp", ":80")
		go http.Serve(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("stale term") }))
		http.Get("http://127.0.0.1/")
	default:
		_, err := http.Get("http://127.0.0.1:9/")
		log.Fatal("fatal error: ", err)
	}
}
