// A server that sorts lists of numbers, and a client that checks the answers.
package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"sort"
)

const port = ":8080"

func answer(response http.ResponseWriter, request *http.Request) {
	var list []int
	must(json.NewDecoder(request.Body).Decode(&list))
	sort.Ints(list)
	must(json.NewEncoder(response).Encode(list))
}

func comesBackSorted(host string, length int) bool {
	list := rand.Perm(length)
	body, err := json.Marshal(list)
	must(err)
	response, err := http.Post("http://"+host+port, "application/json", bytes.NewReader(body))
	must(err)
	defer response.Body.Close()
	must(json.NewDecoder(response.Body).Decode(&list))
	return len(list) == length && sort.IntsAreSorted(list)
}

func ask(host string) {
	const lists = 40
	results := make(chan bool)
	for index := 1; index <= lists; index++ {
		go func(length int) { results <- comesBackSorted(host, length) }(500 * index)
	}
	sorted := 0
	for index := 0; index < lists; index++ {
		if <-results {
			sorted++
		}
	}
	fmt.Println(sorted, "lists came back sorted")
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	if os.Args[1] == "serve" {
		must(http.ListenAndServe(port, http.HandlerFunc(answer)))
	} else {
		ask(os.Args[2])
	}
}
