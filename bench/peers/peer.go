// One peer of scenario.yaml's network, in Go.
package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"math/rand"
	"net/http"
	"os"
	"strconv"
	"time"
)

type block struct {
	Number int
	Text   string
}

func makeBlock(number int) block {
	hash := sha256.Sum256([]byte(strconv.Itoa(number)))
	return block{number, string(bytes.Repeat([]byte(hex.EncodeToString(hash[:])), 64))}
}

func serve(writer http.ResponseWriter, request *http.Request) {
	number, _ := strconv.Atoi(request.URL.Path[1:])
	json.NewEncoder(writer).Encode(makeBlock(number))
}

func main() {
	peers, _ := strconv.Atoi(os.Args[1])
	rounds, _ := strconv.Atoi(os.Args[2])
	go func() { log.Fatal(http.ListenAndServe("0.0.0.0:8000", http.HandlerFunc(serve))) }()
	time.Sleep(10 * time.Second)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	random := rand.New(rand.NewSource(time.Now().UnixNano()))
	for round := 0; round < rounds; round++ {
		peer, number := int(float64(peers)*math.Pow(random.Float64(), 4)), random.Intn(1000000)
		response, err := client.Get(fmt.Sprintf("http://peer%d:8000/%d", peer, number))
		if err != nil {
			log.Fatal(err)
		}
		var got block
		if json.NewDecoder(response.Body).Decode(&got) != nil || got != makeBlock(number) {
			log.Fatal("a wrong block")
		}
		response.Body.Close()
		time.Sleep(250 * time.Millisecond)
	}
	fmt.Println("all blocks were right")
	select {}
}
