// Pairs of different bugs of one kind: `pairs KIND a|b`.
package main

import (
	"encoding/json"
	"log"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"time"
)

var page, peer *int
var hits, balance int

func readPage()    { *page = 1 }
func callPeer()    { *peer = 1 }
func countHit()    { hits++ }
func transfer()    { balance++ }
func must()        { panic("bad state") }
func closeStream() { must() }
func dropIndex()   { must() }
func awaitPage()   { <-make(chan int) }
func awaitPeer()   { <-make(chan int) }

func pick[T any](a, b T) T {
	if os.Args[2] == "a" {
		return a
	}
	return b
}

func recovering(handle func(any), job func()) {
	defer func() { handle(recover()) }()
	job()
}

func main() {
	job := pick(readPage, callPeer)
	switch os.Args[1] {
	case "nil":
		job()
	case "helper":
		pick(closeStream, dropIndex)()
	case "closure":
		first, second := func() { *page = 1 }, func() { *peer = 1 }
		for _, job := range pick([]func(){first}, []func(){first, second}) {
			recovering(func(r any) { log.Printf("%v\n%s", r, debug.Stack()) }, job)
		}
	case "again":
		recovering(func(r any) { panic(r) }, job)
	case "logged":
		recovering(func(r any) { log.Print(r); log.Print(string(debug.Stack())) }, job)
	case "json":
		recovering(func(r any) {
			json.NewEncoder(os.Stderr).Encode(map[string]string{"error": r.(error).Error(), "stack": string(debug.Stack())})
		}, job)
	case "stackless":
		recovering(func(r any) { log.Printf("%s failed: %v", pick("compaction", "election"), r) }, job)
	case "handler":
		listener, _ := net.Listen("tcp", "127.0.0.1:8080")
		go http.Serve(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { job() }))
		http.Get("http://127.0.0.1:8080/")
	case "fatal":
		log.Print(pick("the lease has run out", "a record is missing"))
		debug.PrintStack()
		os.Exit(255)
	case "deadlock":
		go pick(awaitPage, awaitPeer)()
		select {}
	case "race":
		go pick(countHit, transfer)()
		go pick(countHit, transfer)()
		time.Sleep(2 * time.Second)
	}
}
