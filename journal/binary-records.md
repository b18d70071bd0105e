# Binary records as columns

## The problem

The same readings kept 3.8 bytes as JSON, 13 as Protocol Buffers and 55 as Avro. A binary value had no template, so its batch stayed as it was sent, and its key got no dictionary.

## The designs

| | | |
| --- | --- | --- |
| ask a schema registry | It is exact. But a broker would depend on an outside service to store a record, and bare Avro names no schema | lost, on paper |
| one more way to pack a column of texts | No reader changes. But recoding would not see the numbers, so the key would stay 8 bytes | lost, on paper |
| cut each value by itself, as the lexer of text does | Avro has no tags. The bytes of one `double` read as two to eight varints, so each value would have another template | lost, on paper |
| **guess the fields from 32 values, and try that on the rest** | | kept |

Values that are no text are gathered whole, as before, and cut when their block is finished. So the path of JSON has not changed.

- **Protocol Buffers** are read by their tags, which become the template. A message within a message is its size and then its fields.
- **Avro** is read from all samples in step. A field is a string if most have a length and then text. It is a floating-point number if most have a usual exponent in the same byte and varints would put them out of step. All else is a zigzag.
- **A floating-point number** is stored as its decimal digits, if dividing those gives the same bits.
- **A key** refers to the field that it repeats: in decimal, as eight bytes, as a string without its length, or after a header of its own.

No guess can change a record. A varint becomes a number only if it is the shortest, and a value that fits no template stays whole. Random bytes can pass for varints, so unless each template has found the key, the block is written both ways and the smaller one kept.

A block with the new kinds of cells has format 2, and is written from cluster version 3. A job's program of 0.3.0 may still run then, so a fetch says whether it can read those. If not, it gets ordinary batches.

## What it gains

750,786 jittered readings of 50,000 meters (seed 8123) were sent by librdkafka with lz4, in batches of 600, and read back with the same bytes. This is one copy of the settled log, with its dictionary.

| bytes a reading | JSON | Avro | with Confluent's header | Protocol Buffers | with the header |
| --- | --- | --- | --- | --- | --- |
| before | 3.76 | 33.5 | 54.7 | 14.0 | 34.6 |
| after | 3.77 | 3.75 | 3.75 | 3.76 | 3.76 |

On the data below, splitting took one to four times as long as keeping values whole, on a busy computer.

Other records were encoded by `fastavro` and Google's `protobuf`, with Confluent's header, in blocks of 600, and recoded with their dictionaries counted. The first six are the data sets of the Python package `vega_datasets`. The code was written before any of them was looked at.

| bytes a record | JSON | Avro: whole; at the first try; now | Protocol Buffers: the same |
| --- | --- | --- | --- |
| airports | 24.8 | 37.7; 31.8; 26.8 | 39.7; 31.9; 26.9 |
| cars | 13.6 | 27.9; 18.4; 18.4 | 28.1; 17.2; 17.2 |
| seattle-weather | 3.5 | 14.1; 4.5; 4.5 | 14.3; 4.3; 4.3 |
| sf-temps | 0.9 | 7.6; 0.9; 0.9 | 7.5; 0.9; 0.9 |
| stocks | 2.5 | 5.5; 2.2; 2.2 | 5.6; 2.2; 2.2 |
| us-employment | 30.0 | 64.2; 27.5; 27.5 | 81.8; 27.9; 27.9 |
| made-up orders, by UUID, with two optional fields | 6.6 | 35.4; 6.9; 6.9 | 35.8; 7.7; 6.9 |
| the same with eight | 10.2 | 37.1; 12.0; 12.0 | 36.8; 36.8; 12.3 |

"Whole" is one column of values under zstd, which is less than the batches that the log really kept for most of these. Two things were added after the first try, and so are tuned on this table.
Decimals got up to nine places, for the airports' coordinates. And messages that are nearly all different keep their common first fields as columns, and the rest as one.

## What is left

- Each set of optional fields, and each length of an array, is a template of its own. A column that may be absent would be better.
- A `fixed` of Avro has no length, so its random bytes pass for varints.
- A string that is the same in all records of a block, or a first record that is odd, can change the template from block to block.
