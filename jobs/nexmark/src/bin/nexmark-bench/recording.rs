//! A folder of events, which Weir, Flink and the oracle all read.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use weir_clients::block_on;
use weir_kafka::{Client, Producer, ProducerSettings};
use weir_nexmark::TOPIC;
use weir_nexmark::generator::Workload;
use weir_runtime::Address;

pub fn write(folder: &Path, workload: Workload) -> Result<()> {
    in_parallel(workload.partitions, |number| {
        let mut lines = BufWriter::new(GzEncoder::new(File::create(file(folder, number))?, Compression::new(2)));
        workload.partition(number).try_for_each(|record| writeln!(lines, "{record}"))?;
        lines.into_inner()?.finish()?;
        Ok(())
    })?;
    Ok(())
}

pub fn partitions(folder: &Path) -> u32 {
    (0..).take_while(|&number| file(folder, number).exists()).count() as u32
}

/// Appends it all to the log, and gives the number of records.
pub fn send(folder: &Path, brokers: &[Address]) -> Result<u64> {
    let counts = in_parallel(partitions(folder), |number| {
        block_on(async |host| {
            let client = Client::new(&host, brokers.to_vec());
            let producer = Producer::new(&client, ProducerSettings::default(), &[TOPIC], |_| {}).await?;
            let topic = producer.topic(TOPIC).expect("the producer was made for it");
            let mut count = 0;
            for line in BufReader::new(GzDecoder::new(File::open(file(folder, number))?)).split(b'\n') {
                producer.send_to(topic, number as i32, host.wall_clock_ms(), None, Some(&line?), 0).await;
                count += 1;
            }
            producer.flush().await?;
            Ok(count)
        })
    })?;
    Ok(counts.into_iter().sum())
}

fn file(folder: &Path, partition: u32) -> PathBuf {
    folder.join(format!("events-{partition}.json.gz"))
}

fn in_parallel<T: Send>(partitions: u32, work: impl Fn(u32) -> Result<T> + Sync + Copy + Send) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..partitions).map(|number| scope.spawn(move || work(number))).collect();
        threads.into_iter().map(|thread| thread.join().map_err(|_| anyhow!("a thread panicked"))?).collect()
    })
}
