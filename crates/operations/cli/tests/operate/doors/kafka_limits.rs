//! What strangers and users can take of a broker.

use std::pin::pin;
use std::time::Duration;

use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ApiVersionsRequest, ProduceRequest};
use tokio::io::AsyncReadExt;
use tokio::time::timeout;
use weir_clients::block_on;

use super::wire::{Wire, fetch};
use super::{PATIENCE, Secured};
use crate::command::succeed;

#[test]
fn strangers_get_little_room_and_little_time() {
    let cluster = Secured::start(0);
    block_on(async |_| {
        let large = ApiVersionsRequest::default().with_client_software_name("x".repeat(5000).into());
        assert!(Wire::stranger(&cluster).await.call(3, &large).await.is_err());
        assert!(Wire::user(&cluster, "reader").await.call(3, &large).await.is_ok());

        let mut chatterer = Wire::stranger(&cluster).await;
        for count in 1..=5 {
            assert_eq!(chatterer.is_served().await, count <= 4);
        }

        let (mut user, mut crowd) = (Wire::user(&cluster, "reader").await, Vec::new());
        for _ in 0..1030 {
            crowd.push(Wire::stranger(&cluster).await);
        }
        assert!(crowd[1029].is_served().await && !crowd[0].is_served().await);
        assert!(Wire::user(&cluster, "producer").await.is_served().await);
        assert!(timeout(PATIENCE, crowd[1029].0.read_u8()).await.unwrap().is_err(), "a silent stranger is sent away");
        assert!(user.is_served().await);
    });
}

#[test]
fn no_user_can_take_all_connections() {
    let cluster = Secured::start(0);
    block_on(async |_| {
        let mut crowd = Vec::new();
        for _ in 0..4001 {
            crowd.push(Wire::user(&cluster, "reader").await);
        }
        assert!(crowd[3999].is_served().await && !crowd[4000].is_served().await);
        assert!(Wire::user(&cluster, "producer").await.is_served().await);
    });
}

#[test]
fn no_user_can_take_all_memory() {
    let cluster = Secured::start(0);
    block_on(async |_| {
        let (mut late, mut hoarders) = (Wire::user(&cluster, "reader").await, Vec::new());
        for _ in 0..8 {
            let mut wire = Wire::user(&cluster, "reader").await;
            // More than sockets hold, so the broker has begun to read it.
            wire.send_raw(&[&(32u32 << 20).to_be_bytes(), &vec![0; 31 << 20][..]].concat()).await.unwrap();
            hoarders.push(wire);
        }
        let mut waiting = pin!(late.is_served());
        let mut producer = Wire::user(&cluster, "producer").await;
        assert_eq!(timeout(Duration::from_millis(500), &mut waiting).await.ok(), None, "it was served, or sent away");
        for _ in 0..16 {
            assert_eq!(producer.produce(&vec![7; 1_000_000]).await.unwrap(), 0);
        }
        drop(hoarders);
        assert!(waiting.await);

        // The user's 512 MiB hold 33 answers of 16 MB. Each one more closes a connection.
        let mut unread = Vec::new();
        for _ in 0..36 {
            let mut wire = Wire::user(&cluster, "reader").await;
            wire.send(11, &fetch()).await.unwrap();
            unread.push((wire.0.read_u32().await.unwrap(), wire));
        }
        let mut whole = 0;
        for (length, wire) in &mut unread {
            whole += usize::from(wire.0.read_exact(&mut vec![0; *length as usize]).await.is_ok());
        }
        assert_eq!(whole, 33);
        assert!(Wire::user(&cluster, "admin").await.call(11, &fetch()).await.is_ok());

        // Each of these takes six bytes to send, and hundreds to decode and refuse.
        for (entries, is_answered) in [(50_000, true), (200_000, false)] {
            let topic = TopicProduceData::default().with_partition_data(vec![PartitionProduceData::default(); entries]);
            let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]);
            assert_eq!(producer.call(9, &request).await.is_ok(), is_answered, "{entries} entries");
        }
    });
}

#[test]
fn nor_can_many_users_together() {
    let cluster = Secured::start(0);
    block_on(async |_| {
        let mut producer = Wire::user(&cluster, "producer").await;
        for _ in 0..16 {
            assert_eq!(producer.produce(&vec![7; 1_000_000]).await.unwrap(), 0);
        }
        // The 1 GiB of all users hold 67 answers of 16 MB.
        let mut unread = Vec::new();
        for (user, answers) in [("modest", 1), ("one", 25), ("two", 25), ("three", 25)] {
            let password = succeed(cluster.0.dir(), &format!("user add {user} --rights read"));
            for _ in 0..answers {
                let mut wire = Wire::stranger(&cluster).await;
                wire.log_in(user, password.trim()).await.unwrap();
                wire.send(11, &fetch()).await.unwrap();
                unread.push((wire.0.read_u32().await.unwrap(), wire));
            }
        }
        let mut are_whole = Vec::new();
        for (length, wire) in &mut unread {
            are_whole.push(wire.0.read_exact(&mut vec![0; *length as usize]).await.is_ok());
        }
        assert_eq!((are_whole[0], are_whole.iter().filter(|is_whole| **is_whole).count()), (true, 67));
    });
}
