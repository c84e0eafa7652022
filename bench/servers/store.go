// Keeps what is PUT, and answers each GET with it.
package main

import (
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"sync"
)

func main() {
	var values sync.Map
	answer := func(response http.ResponseWriter, request *http.Request) {
		if request.Method == "PUT" {
			body, _ := io.ReadAll(request.Body)
			values.Store(request.URL.Path, body)
			return
		}
		value, _ := values.Load(request.URL.Path)
		response.Header().Set("Content-Length", strconv.Itoa(len(value.([]byte))))
		response.Write(value.([]byte))
	}
	log.Fatal(http.ListenAndServe(os.Args[1]+":"+os.Args[2], http.HandlerFunc(answer)))
}
