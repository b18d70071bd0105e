#!/usr/bin/env python3
"""Promise: P114 (a topic that is made again has none of its former groups' offsets), P28. kafka-go is not among the clients that clients.md lists.
Steps: no fault. A member of a group (kafka-go 0.4.51) fetches 60 records, and commits them when it flushes, as a batching archiver does. In between, the topic is deleted and made again.
It flushes 10 s later and stops. The new topic gets 100 records, of which its successor reads 40. In the control it flushes before the deletion.
Cause: the member joins again in the background after ILLEGAL_GENERATION, which clears `positions_in`. It sends no leader's epoch, so nothing else stops the commit."""
from lib_log import *
READER = """package main
import ("context"; "fmt"; "os"; "strings"; "github.com/segmentio/kafka-go")
func main() {
    reader := kafka.NewReader(kafka.ReaderConfig{Brokers: strings.Split(os.Args[1], ","), GroupID: "app", Topic: "orders"})
    var last kafka.Message
    for range 60 { last, _ = reader.FetchMessage(context.Background()) }
    fmt.Println("read"); fmt.Scanln()
    fmt.Println(reader.CommitMessages(context.Background(), last)); reader.Close()
}"""
for name, text in [("main.go", READER), ("go.mod", "module reader\ngo 1.23\nrequire github.com/segmentio/kafka-go v0.4.51\n")]:
    open(f"{TMP}/{name}", "w").write(text)
subprocess.run(["go", "build", "-mod=mod", "-o", "reader", "."], cwd=TMP, check=True)
c = log_cluster(); a = admin(c.kafka); create(a, "orders")
fill = lambda n: subprocess.run(["kcat", "-b", c.kafka, "-P", "-t", "orders"], input="r\n" * n, text=True, check=True)
fill(60)
p = subprocess.Popen([f"{TMP}/reader", c.kafka], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True); atexit.register(p.kill)
p.stdout.readline()
if CONTROL: print("commit:", p.communicate("\n")[0])
a.delete_topics(["orders"])["orders"].result(60); create(a, "orders"); time.sleep(10)
if not CONTROL: print("commit:", p.communicate("\n")[0])
fill(100)
k = consumer(c.kafka, "app"); k.subscribe(["orders"]); got = len(k.consume(100, 20))
verdict(got != 100, f"the group got {got} of the new topic's 100 records")
