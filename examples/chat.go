// A chat room through Shardroot's gateway, on the standard library alone. It posts each line of its
// input exactly once, and prints every message of the room in order, through any failover.
//
//	go run chat.go GATEWAY[,GATEWAY...] WORKSPACE ROOM USER
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"
)

type object = map[string]any

// A result, a line of a feed, or an operation in one.
type line struct {
	Error, Message, Root, Cursor, Op, Key, Value string
	Appended                                     []string
	Ops                                          []line
}

var gateways []string

// Saves a commit once. Every try has the same key, so it may go to any gateway.
func commit(request object) (line, error) {
	body, _ := json.Marshal(request)
	client, key, began := http.Client{Timeout: 40 * time.Second}, rand.Text(), time.Now()
	// A key lasts for ten minutes.
	for try := 0; time.Since(began) < 5*time.Minute; try++ {
		post, _ := http.NewRequest("POST", gateway(try)+"/v1/apply", bytes.NewReader(body))
		post.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": {key}}
		var result line
		response, err := client.Do(post)
		if err == nil {
			err = json.NewDecoder(response.Body).Decode(&result)
			response.Body.Close()
		}
		if err == nil && response.StatusCode == http.StatusOK && result.Root != "" {
			return result, nil
		}
		// Any other answer is unknown, also a load balancer's own.
		isFinal := slices.Contains([]string{"invalid", "conflict", "refused"}, result.Error)
		if err == nil && (isFinal || response.StatusCode == http.StatusForbidden) {
			return result, fmt.Errorf("%s: %s", result.Error, result.Message)
		}
		time.Sleep(200 * time.Millisecond)
	}
	return line{}, fmt.Errorf("no gateway could say whether it is saved")
}

// Gives each of a lane's keys, and then each put. Those since the last cursor come again after a break.
func follow(group, lane string, each func(key, value string)) {
	query := url.Values{"group": {group}, "lane": {lane}, "snapshot": {"true"}}
	for try := 0; ; try++ {
		// A feed is never silent for long, unless its connection is dead.
		ctx, hangUp := context.WithCancel(context.Background())
		silence := time.AfterFunc(40*time.Second, hangUp)
		get, _ := http.NewRequestWithContext(ctx, "GET", gateway(try)+"/v1/watch?"+query.Encode(), nil)
		if response, err := http.DefaultClient.Do(get); err == nil {
			for lines := json.NewDecoder(response.Body); ; silence.Reset(40 * time.Second) {
				var it line
				if lines.Decode(&it) != nil {
					break
				} else if strings.HasPrefix(it.Message, "too_old") {
					query.Del("from")
				} else if it.Error == "invalid" {
					log.Fatal(it.Message)
				} else if it.Cursor != "" {
					query.Set("from", it.Cursor)
				} else if it.Key != "" {
					each(it.Key, it.Value)
				}
				for _, op := range it.Ops {
					if op.Op == "put" {
						each(op.Key, op.Value)
					}
				}
			}
			response.Body.Close()
		}
		hangUp()
		time.Sleep(200 * time.Millisecond)
	}
}

func gateway(try int) string { return "http://" + gateways[try%len(gateways)] }

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: chat GATEWAY[,GATEWAY...] WORKSPACE ROOM USER")
	}
	gateways = strings.Split(os.Args[1], ",")
	workspace, room, user := os.Args[2], "c/"+os.Args[3], os.Args[4]

	messages, posted := make(chan line), make(chan string)
	go follow(workspace, room, func(key, value string) { messages <- line{Key: key, Value: value} })
	go func() {
		last, input := "", bufio.NewScanner(os.Stdin)
		for input.Scan() {
			saved, err := commit(object{"group": workspace, "ops": []object{
				{"op": "append", "lane": room, "prefix": "m/", "value": user + ": " + input.Text()},
				{"op": "add", "lane": "u/" + user, "key": "posts", "by": 1},
			}})
			if err != nil {
				log.Fatal(err)
			}
			last = saved.Appended[0]
		}
		if input.Err() != nil {
			log.Fatal(input.Err())
		}
		posted <- last
	}()

	// It ends once its input has, and it has shown its own last message.
	for shown, last := "", "~"; shown < last; {
		select {
		case last = <-posted:
		case it := <-messages:
			// Appended keys rise, so one that is not higher has been shown.
			if strings.HasPrefix(it.Key, "m/") && it.Key > shown {
				shown = it.Key
				fmt.Println(it.Value)
			}
		}
	}
}
