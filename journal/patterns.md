# What a broker spends on a reading

## The profile

In the standard run on a quiet computer, brokers took 290 ns a reading. The aim was 150. On a busy computer, whose cores never sleep, the same load took 219:

| | ns |
| --- | --- |
| walking through records, checking them, and cutting them into cells | 76 |
| lz4 | 29 |
| packing the columns | 15 |
| checksums | 3 |
| the kernel, of which copying is 4 | 39 |
| tasks, requests, fetches and allocation, with no function over 2 | 57 |

Each of two leaders woke 92 times a second: 40 times for requests, and the rest for five flushes and their fetches. The three idle brokers took 5 ns together. We take the quiet computer's 70 ns more to be the price of waking a core that sleeps, but have not shown that.

## What was tried

Only the first row is both large and ours to change. The figures are for validating and storing lz4 batches of 625 readings, in a loop, with all builds taking turns on one core. All wrote the same bytes.

| | ns, three runs | |
| --- | --- | --- |
| before | 154, 161, 154 | |
| Reading a value where it lies, with no copy and no check of bounds, and 16 digits at a time ("Read values of integers where they lie, sixteen digits at a time") | 150, 159, 151 | taken out |
| **Patterns** (`columns/src/patterns.rs`) | 137, 139, 136 | kept |
| Patterns, and fewer checks for varints of one or two bytes | 1 to 2 less | never committed |

With batches of 1,250, on a quieter core, patterns gave 81 for 88. With batches of 3 they gave 152 for 160.

A pattern has a range for each byte of a value, so one that fits needs no lexer. It is found by a hash of where the value has digits, but a wrong hash can only cost time.

**We had guessed that the copy and the checks of bounds were the cost, and that half of the first row would go.** But each token's place depended on the one before, and that chain set the pace.
With it gone, no instruction stands out: a record's five varints and its checks are about as much work as its value.

## What is left

The aim is missed. At 4 million readings a second, brokers took 242 to 272 ns, against 268 to 334 before, in runs on different computers. Decompressing and splitting alone take 80 to 137 ns, by how busy the core's other thread is. The rest is paid for each request, flush and fetch, so fewer and larger ones are the way on, at the price of later acknowledgements.
