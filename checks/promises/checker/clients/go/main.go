// Sends records to the topic `marks` with a Go client, at its default settings.
//
//	producer sarama|sarama-idempotent|franz-go BROKERS
//
// Each line of input is a record's number and partition. Each line of output is a record's number, its offset, and any error.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
)

type record struct {
	number     int64
	partition  int32
	key, value string
	timestamp  time.Time
}

var unanswered sync.WaitGroup

func answer(number, offset int64, err error) {
	said := ""
	if err != nil {
		said = strings.Join(strings.Fields(err.Error()), " ")
	}
	fmt.Println(number, offset, said)
	unanswered.Done()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func withSarama(brokers []string, idempotent bool) func(record) {
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	config.Producer.Partitioner = sarama.NewManualPartitioner
	if idempotent {
		// sarama refuses to be idempotent without the other two.
		config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
	}
	producer := must(sarama.NewAsyncProducer(brokers, config))
	go func() {
		for {
			select {
			case sent := <-producer.Successes():
				answer(sent.Metadata.(int64), sent.Offset, nil)
			case failed := <-producer.Errors():
				answer(failed.Msg.Metadata.(int64), -1, failed.Err)
			}
		}
	}()
	return func(it record) {
		producer.Input() <- &sarama.ProducerMessage{Topic: "marks", Partition: it.partition, Timestamp: it.timestamp,
			Key: sarama.StringEncoder(it.key), Value: sarama.StringEncoder(it.value), Metadata: it.number}
	}
}

func withFranz(brokers []string) func(record) {
	client := must(kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.RecordPartitioner(kgo.ManualPartitioner())))
	return func(it record) {
		sent := &kgo.Record{Topic: "marks", Partition: it.partition, Timestamp: it.timestamp, Key: []byte(it.key), Value: []byte(it.value)}
		client.Produce(context.Background(), sent, func(sent *kgo.Record, err error) { answer(it.number, sent.Offset, err) })
	}
}

func main() {
	name, brokers := os.Args[1], strings.Split(os.Args[2], ",")
	var send func(record)
	if name == "franz-go" {
		send = withFranz(brokers)
	} else {
		send = withSarama(brokers, name == "sarama-idempotent")
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var it record
		must(fmt.Sscan(lines.Text(), &it.number, &it.partition))
		it.key, it.timestamp = strconv.FormatInt(it.number, 10), time.UnixMilli(it.number+1)
		it.value = name + "-" + it.key
		unanswered.Add(1)
		send(it)
	}
	unanswered.Wait()
}
