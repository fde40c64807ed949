// A search service in a static Go program: it indexes documents, then answers queries while it
// replaces documents, so the collector marks the whole heap again and again.
package main

import (
	"fmt"
	"hash/crc32"
	"math/rand"
	"os"
	"runtime"
	"strconv"
	"strings"
)

const (
	shards         = 4
	wordsInAText   = 150
	vocabularySize = 50000
	tagsInAText    = 4
	resultsShown   = 3
)

type document struct {
	text string
	tags []string
}

type shard struct {
	random    *rand.Rand
	words     *rand.Zipf
	documents []*document
	index     map[string][]int32
}

func (s *shard) word() string {
	return strconv.FormatUint(s.words.Uint64()*2654435761%1000000007, 36)
}

func (s *shard) store(id int) {
	words := make([]string, wordsInAText)
	for i := range words {
		words[i] = s.word()
	}
	s.documents[id] = &document{strings.Join(words, " "), append([]string{}, words[:tagsInAText]...)}
	for _, tag := range s.documents[id].tags {
		s.index[tag] = append(s.index[tag], int32(id))
	}
}

// query reads the newest documents that carry a tag.
func (s *shard) query(digest uint32) uint32 {
	found := s.index[s.word()]
	for i := len(found) - 1; i >= 0 && i >= len(found)-resultsShown; i-- {
		for _, word := range strings.Fields(s.documents[found[i]].text)[:tagsInAText] {
			digest = crc32.Update(digest, crc32.IEEETable, []byte(word))
		}
	}
	return digest
}

func serve(seed int64, count int) (digest uint32) {
	random := rand.New(rand.NewSource(seed))
	s := shard{random, rand.NewZipf(random, 1.1, 8, vocabularySize), make([]*document, count),
		map[string][]int32{}}
	for id := range s.documents {
		s.store(id)
	}
	for i := 0; i < 2*count; i++ {
		digest = s.query(digest)
		if i%2 == 0 {
			s.store(random.Intn(count))
		}
	}
	for _, document := range s.documents {
		digest = crc32.Update(digest, crc32.IEEETable, []byte(document.text))
	}
	return digest
}

func number(argument string) int {
	value, err := strconv.Atoi(argument)
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	runtime.GOMAXPROCS(shards)
	seed, percent := number(os.Args[1]), number(os.Args[2])
	digests := make(chan uint32)
	for i := 0; i < shards; i++ {
		go func(i int) { digests <- serve(int64(seed*shards+i), 900*percent) }(i)
	}
	var digest uint32
	for i := 0; i < shards; i++ {
		digest ^= <-digests
	}
	fmt.Printf("%08x\n", digest)
}
